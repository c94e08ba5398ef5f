"""Clients without a token, and careless ones with a token, lock nobody out of a gateway and do not exhaust its memory."""

import re
import select
import socket
import subprocess
from contextlib import ExitStack, suppress
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

from cluster import TIMEOUT_S, TINY, eventually, tickgrid
from harness.gateway import UNREACHABLE, Gateway
from harness.local import TICKGRID, private_address
from harness.usage import MIB, status_bytes
from hotspot import steady_fire

MOST_CONNECTIONS = 4096
MORE_THAN_FIT = MOST_CONNECTIONS + 400


@pytest.fixture
def operator(tmp_path, dead_address):
    """A client with the token of an HTTPS gateway that has no run behind it."""
    address = private_address()
    host = address.split(":")[0]
    assert tickgrid("init", TINY, "--dir", tmp_path / "cluster", "--machines", f"{host},b,c").returncode == 0
    folder = next(tmp_path.rglob("operator.token")).parent
    token = (folder / "operator.token").read_text().strip()
    options = ["--id", "0", "--credentials", folder, "--coordinators", dead_address, "--http", address]
    with subprocess.Popen([TICKGRID, "gateway", TINY, *options]) as process:
        try:
            gateway = Gateway(f"https://{address}", str(folder / "authority.pem"), token, TIMEOUT_S)
            gateway.status()
            yield gateway
        finally:
            process.terminate()
    assert process.returncode == 0


@pytest.fixture
def burning(up, tmp_path):
    cluster = up(steady_fire(ticks=1_000_000, radius=400).write(tmp_path), 2, worker_memory="512MiB")
    cluster.await_tick(1)
    return cluster


def connect(gateway, source="127.0.0.1"):
    url, link = urlsplit(gateway.url), socket.socket()
    link.settimeout(TIMEOUT_S)
    # Linux's IP_BIND_ADDRESS_NO_PORT. Without it, thousands of ports that other tests are about to listen on would be taken.
    link.setsockopt(socket.IPPROTO_IP, 24, 1)
    link.bind((source, 0))
    link.connect((url.hostname, url.port))
    return link


def secured(gateway, source="127.0.0.1"):
    return gateway.tls().wrap_socket(connect(gateway, source), server_hostname="localhost")


def ask(link, target):
    link.sendall(f"GET {target} HTTP/1.1\r\n\r\n".encode())
    return link


def status_of(link):
    return int(link.recv(12, socket.MSG_WAITALL)[9:])


def is_closed(link):
    watch = select.poll()
    watch.register(link, select.POLLRDHUP)
    return bool(watch.poll(0))


def metric(gateway, name):
    return float(re.search(rf"^{name} (\S+)", gateway.get("/metrics").body.decode(), re.MULTILINE)[1])


@pytest.mark.parametrize("addresses", [1, MORE_THAN_FIT])
def test_stalled_handshakes_lock_nobody_out(operator, sockets, addresses):
    established = operator.connect()

    def status_on_the_established_connection():
        established.request("GET", "/v1/status", headers=operator.credentials())
        with established.getresponse() as response:
            response.read()
            return response.status

    assert status_on_the_established_connection() == 200
    for number in range(MORE_THAN_FIT):
        high, low = divmod(number % addresses, 250)
        with suppress(ConnectionError):
            sockets.enter_context(connect(operator, f"127.66.{high}.{low + 1}")).sendall(b"\x16\x03\x01\x02\x00\x01")
        if number % 500 == 0:
            assert operator.request("GET", "/v1/status").status == 200
    assert operator.request("GET", "/v1/status").status == 200
    assert status_on_the_established_connection() == 200


@pytest.mark.sanitized
def test_a_connection_without_a_token_gets_one_answer_and_no_time_to_linger(operator):
    for target, status in [("/v1/status", b"401"), ("/", b"200"), ("/%zz", b"400")]:
        with ask(secured(operator), target) as link:
            head = link.recv(4096)
            assert head[9:12] == status and b"Connection: close" in head
    with secured(operator) as link:
        link.sendall(b"POST /v1/inputs HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9999\r\n\r\n")
        assert link.recv(4096)[9:12] == b"401"
    assert replace(operator, token="wrong").request("POST", "/v1/inputs", " " * 200_000).status == 401

    with connect(operator) as silent, secured(operator) as slow:

        def both_are_closed():
            with suppress(*UNREACHABLE):
                slow.sendall(b"X: y\r\n")
            return is_closed(silent) and is_closed(slow)

        slow.sendall(b"GET /v1/status HTTP/1.1\r\n")
        eventually("the time for a first request to pass", both_are_closed)


@pytest.mark.sanitized
def test_a_query_ends_with_its_client(burning):
    gateway, waiting = burning.gateway, "tickgrid_gateway_waiting_queries"
    target = "/v1/cells?x=0&y=0&width=1&height=1&min_tick=999999"
    with ask(connect(gateway), target) as earlier:
        with ExitStack() as abandoned:
            eventually("the first query", lambda: metric(gateway, waiting) == 1)
            for _ in range(100):
                abandoned.enter_context(ask(connect(gateway), target))
            eventually("the other queries", lambda: metric(gateway, waiting) == 101)
        # Had they waited for their time limit, the earlier query would have reached its own first.
        eventually("the abandoned queries to end", lambda: metric(gateway, waiting) <= 1)
        assert not select.select([earlier], [], [], 0)[0]


def test_an_address_with_many_maps_waiting_does_not_take_all_the_turns(up, tmp_path, sockets):
    cluster = up(steady_fire(ticks=1_000_000, radius=100).write(tmp_path), 2)
    cluster.await_tick(0)
    gateway = cluster.gateway
    target = f"/v1/cells?y={(1 << 20) - 500}&width=4000&height=1000&step=64&reduce=max&x="
    for n in range(1000):
        sockets.enter_context(ask(connect(gateway, "127.0.0.66"), f"{target}{(1 << 20) - 2000 + n}"))
    eventually("the maps to queue up", lambda: metric(gateway, "tickgrid_gateway_waiting_queries") > 800)
    assert gateway.request("GET", f"{target}{(1 << 20) - 500}").status == 200
    assert metric(gateway, "tickgrid_gateway_waiting_queries") > 400


@pytest.mark.parametrize("target", ["/v1/status", "/v1/ticks?from=999999"])
def test_a_reader_that_leaks_connections_loses_its_own(burning, sockets, target):
    gateway = burning.gateway
    other = sockets.enter_context(ask(connect(gateway, "127.0.0.2"), target))
    leaked = []
    # Only those whose order matters go singly. Thousands of round trips could outlast an idle connection's two minutes.
    for count in [1] * 400 + [64] * (MOST_CONNECTIONS // 64):
        leaked += [sockets.enter_context(ask(connect(gateway), target)) for _ in range(count)]
        assert set(map(status_of, leaked[-count:])) == {200}
    assert gateway.request("GET", "/v1/cells?x=0&y=0&width=1&height=1").status == 200
    eventually("the oldest to be closed", lambda: all(map(is_closed, leaked[:400])))
    assert not is_closed(other) and not is_closed(leaked[-1])


def test_unread_answers_of_all_routes_share_one_bound(burning, sockets):
    gateway = burning.gateway
    for _ in range(64):
        gateway.post("/v1/inputs", {"spot": {"rounds": 1, "keys": [[t, 999, 999, 0, 0] for t in range(3200)]}})
    log = gateway.get("/v1/inputs").body
    assert len(log) > 3 * MIB

    # All at once. Each waits for the leader, so one after another they could outlast the 30 s that an answer is kept.
    unread = [sockets.enter_context(ask(connect(gateway, "127.0.0.66"), "/v1/inputs")) for _ in range(400)]
    assert set(map(status_of, unread)) == {200, 503}
    assert 512 * MIB < metric(gateway, "tickgrid_gateway_response_bytes") <= 1024 * MIB
    window = f"/v1/cells?x={(1 << 20) - 500}&y={(1 << 20) - 500}&width=1000&height=1000&format=npy"
    refusal = sockets.enter_context(ask(connect(gateway, "127.0.0.66"), window)).makefile("rb")
    assert refusal.readline().startswith(b"HTTP/1.1 503")
    assert gateway.request("GET", window).status == 200
    assert gateway.request("GET", "/v1/inputs").body == log
    assert status_bytes(burning.processes("gateway")[0]["pid"], "VmHWM") < 256 * MIB

    sockets.close()
    eventually("the room to come back", lambda: metric(gateway, "tickgrid_gateway_response_bytes") < MIB)
