"""Only the owner of a local run can reach its etcd."""

import json
import os
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack, suppress

import pytest
from cluster import TIMEOUT_S, TINY, eventually, tickgrid
from harness.gateway import UNREACHABLE, Gateway
from local_etcd import OwnersClient
from test_http_overload import is_closed
from test_etcd_members import Etcd, call, encode

# Begins one handshake after another, and finishes none.
FLOOD = """
import collections, contextlib, socket, ssl, sys
hello, held = ssl.MemoryBIO(), collections.deque(maxlen=900)
with contextlib.suppress(ssl.SSLError):
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="etcd").do_handshake()
hello = hello.read()
while True:
    with contextlib.suppress(OSError):
        held.append(socket.create_connection((sys.argv[1], int(sys.argv[2])), 0.05))
        held[-1].send(hello)
"""
EVERY_KEY = json.dumps({"key": encode("\0"), "range_end": encode("\0")})
WEB_PAGE = {"Origin": "http://page.example", "Content-Type": "text/plain"}
NOBODY = 65534


class Anonymous(Gateway):
    def tls(self):
        return ssl._create_unverified_context()


def is_served(client, path):
    client.timeout_s = 30
    with suppress(*UNREACHABLE):
        return client.request("POST", f"/v3/kv/{path}", EVERY_KEY, WEB_PAGE).status == 200
    return False


@pytest.fixture
def etcd(up):
    before = os.umask(0)  # the owner's habits must not matter
    try:
        etcd = Etcd(up(TINY, 1, tick_ms=0, ticks=5, stay=True))
    finally:
        os.umask(before)
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    return etcd


def test_no_port_serves_a_client_without_the_runs_own_certificate(etcd, tmp_path):
    assert tickgrid("init", TINY, "--dir", tmp_path / "other", "--machines", "a,b,c").returncode == 0
    for member in etcd.members():
        eventually("the owner to be served", lambda: is_served(OwnersClient(member), "range"))
        strangers = [
            Gateway(f"http://{member['address']}"),
            Gateway(f"http://{member['metrics']}"),
            Anonymous(f"https://{member['address']}"),
            OwnersClient(member, credentials=tmp_path / "other" / "credentials"),
        ]
        for stranger in strangers:
            assert not is_served(stranger, "range") and not is_served(stranger, "deleterange")
        assert eventually("a read", lambda: call(member, "kv/range", key=encode("/tickgrid/head")))["kvs"]
    etcd.assert_nothing_lost()


def test_it_listens_on_no_port_itself(etcd):
    def addresses_of(pid):
        listening = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout.splitlines()
        return {line.split()[3] for line in listening if f"pid={pid}," in line}

    for member in etcd.members():
        assert not addresses_of(member["pid"])
        # The kernel's list can skip a socket while others come and go.
        eventually("its ports", lambda: addresses_of(etcd.cluster.up.pid) >= {member["address"], member["metrics"]})


def test_a_stranger_is_not_waited_for_with_a_long_hello(etcd):
    host, _, port = etcd.all_members()[0]["address"].rpartition(":")
    with socket.create_connection((host, int(port)), TIMEOUT_S) as link:
        link.sendall(b"\x16\x03\x01\x00\x04\x01" + (60000).to_bytes(3, "big"))
        time.sleep(3)  # any handshake is given up after 10 s
        assert is_closed(link)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_another_user_reaches_neither_its_peers_nor_its_files(etcd):
    """The other user starts inside the run's folder, so the permissions of the folders above it protect nothing."""

    def succeeds(code, path, user):
        command = ["/usr/bin/python3", "-c", f"import socket, sys; {code}", path.relative_to(etcd.cluster.run_dir)]
        return subprocess.run(command, cwd=etcd.cluster.run_dir, user=user, capture_output=True).returncode == 0

    connect, read = "socket.socket(socket.AF_UNIX).connect(sys.argv[1])", "open(sys.argv[1])"
    folder = etcd.cluster.run_dir / "etcd"
    assert not succeeds(read, etcd.cluster.run_dir / "processes.json", NOBODY)
    # etcd's own folder protects it even if the run's is opened.
    etcd.cluster.run_dir.chmod(0o755)
    assert succeeds(read, etcd.cluster.run_dir / "processes.json", NOBODY)
    attempts = [
        (connect, folder / f"peer-{member}{use}:0") for member in range(3) for use in ("", "-clients", "-metrics")
    ]
    attempts += [(read, folder / "credentials" / "member.key"), (read, folder / "0" / "member" / "snap" / "db")]
    for code, path in attempts:
        assert succeeds(code, path, 0) and not succeeds(code, path, NOBODY), path


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_a_flood_of_the_followers_ports_does_not_stop_the_leader(etcd):
    with ExitStack() as stack:
        for follower in etcd.leader_last()[:-1]:
            command = ["/usr/bin/python3", "-c", FLOOD, *follower["address"].split(":")]
            flood = stack.enter_context(subprocess.Popen(command, user=NOBODY, cwd="/"))
            stack.callback(flood.kill)
        time.sleep(10)  # until the guard has had enough, and then for as long as a leader is given
    assert "gets its writes to too few members" not in etcd.cluster.complaints()
