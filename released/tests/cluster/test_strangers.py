"""A stranger without credentials keeps no member of a TLS cluster out of any port."""

import json
import shutil
import socket
import ssl
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

import pytest
from cluster import TIMEOUT_S, assert_published, eventually
from harness import golden
from harness.gateway import Gateway
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from test_http_overload import MORE_THAN_FIT, MOST_CONNECTIONS, is_closed

ETCD_CLIENT, ETCD_PEER, ETCD_BEACON = 4, 5, 6


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=20).write(tmp_path)


def strangers_socket():
    link = socket.socket()
    link.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT, which leaves other tests their ports
    link.bind(("127.0.0.66", 0))
    return link


def client_hello():
    sent = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="any").do_handshake()
    return sent.read()


@contextmanager
def flood_of_handshakes(addresses):
    """Yields a list that grows with each round of connections."""
    hello, done, rounds = client_hello(), threading.Event(), []

    def flood():
        while not done.is_set():
            with ExitStack() as links:
                for address in addresses * 20:
                    link = links.enter_context(strangers_socket())
                    link.setblocking(False)
                    link.connect_ex(address)
                    with suppress(OSError):
                        link.send(hello)
                time.sleep(0.01)
            rounds.append(None)

    thread = threading.Thread(target=flood)
    thread.start()
    try:
        yield rounds
    finally:
        done.set()
        thread.join()


def listening_offsets(host):
    listing = subprocess.check_output(["ss", "-Hltn", "src", host], text=True)
    return {int(line.split()[3].rpartition(":")[2]) - BASE_PORT for line in listing.splitlines()}


def test_etcd_itself_is_out_of_the_reach_of_the_machines_other_users(machines, endless):
    cluster = machines(endless, 3, tick_ms=20)
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    metrics = Gateway(f"http://{machine_name(0)}:{BASE_PORT + 1004}")
    eventually("etcd's metrics", lambda: b"etcd_server_has_leader 1" in metrics.get("/metrics").body)
    [etcd] = [each for each in json.loads((cluster.data(0) / "processes.json").read_text()) if each["role"] == "etcd"]
    assert f"pid={etcd['pid']}," not in subprocess.check_output(["ss", "-Hltnp"], text=True)
    assert (cluster.data(0) / "sockets.tmp").stat().st_mode & 0o077 == 0


def test_a_member_whose_sockets_are_deleted_makes_them_again(machines, endless):
    cluster = machines(endless, 3, tick_ms=20)
    cluster.start(0, 1, 2)
    eventually("it to serve", (cluster.data(0) / "etcd/stamp").exists)
    sockets = cluster.data(0) / "sockets.tmp"
    shutil.rmtree(sockets.rename(sockets.with_name("deleted")))
    eventually("its sockets", lambda: (sockets / "clients:0").exists() and (sockets / "peers:0").exists())


def test_a_flood_of_handshakes_does_not_keep_the_machines_from_comparing_their_disks(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    saved = cluster.await_tick(10, "saved_tick")["saved_tick"]
    cluster.crash()
    cluster.forget_disks()
    cluster.start(0, 1)
    with flood_of_handshakes([(machine_name(number), BASE_PORT + ETCD_BEACON) for number in (0, 1)]) as rounds:
        eventually("the flood to be under way", lambda: len(rounds) > 300)
        cluster.start(2)
        assert_published(cluster.stream(saved + 50), golden.reference(endless, "--ticks", saved + 51))


def test_every_port_bounds_a_strangers_connections(machines, endless, sockets):
    cluster = machines(endless, 3, tick_ms=20, coordinators=machine_name(0))
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    offsets = listening_offsets(machine_name(0))
    assert offsets >= {0, 1, 2, 3, ETCD_CLIENT, ETCD_PEER, ETCD_BEACON, 10, 1004, 1010}
    for offset in sorted(offsets):
        with sockets:
            links = [sockets.enter_context(strangers_socket()) for _ in range(MORE_THAN_FIT)]
            for link in links:
                link.settimeout(TIMEOUT_S)
                link.connect((machine_name(0), BASE_PORT + offset))
            eventually(
                f"the port at offset {offset} to close some",
                lambda: sum(not is_closed(link) for link in links) <= MOST_CONNECTIONS,
            )
    cluster.await_tick(cluster.await_tick(0)["tick"] + 20)
