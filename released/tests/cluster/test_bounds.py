"""Every port and every route keeps to the bounds that docs/reference/limits-and-timeouts.md lists for it."""

import json
import re
import socket
import ssl
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from cluster import TIMEOUT_S, eventually
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from test_http_overload import is_closed
from test_strangers import listening_offsets, strangers_socket

TABLE = (Path(__file__).parents[2] / "docs/reference/limits-and-timeouts.md").read_text()
PORTS = {int(offset): guard for offset, guard in re.findall(r"^\| (\d+),.*? \| (\w+) \|", TABLE, re.MULTILINE)}
ROUTES = re.findall(r"^\| `(GET|POST) (\S+)` \| (\w+) \|", TABLE, re.MULTILINE)
PAGE_FILES = {("GET", path) for path in ("/", "/map.js", "/map.css", "/openapi.json")}
EXTREMES = [-1, 0, 1, 2**31 - 1, 2**31, 2**63 - 1, 2**64, "%ff"]


@pytest.fixture
def cluster(machines, tmp_path):
    """Machine 0 has every role. None of them may be started again during the test."""
    scenario = steady_fire(ticks=1_000_000, radius=20).write(tmp_path)
    made = machines(scenario, 3, tick_ms=50, coordinators=machine_name(0), open_metrics=True)
    made.start(0, 1, 2)
    made.await_tick(0)

    def roles():
        listed = json.loads((made.data(0) / "processes.json").read_text())
        return {process["pid"] for process in listed if process["role"] != "etcd"}

    before = roles()
    yield made
    made.await_tick(made.await_tick(0)["tick"] + 5)
    assert roles() >= before


def ports_with(*guards):
    return [offset for offset, guard in PORTS.items() if guard in guards]


def connect(offset):
    link = strangers_socket()
    link.settimeout(TIMEOUT_S)
    link.connect((machine_name(0), BASE_PORT + offset))
    return link


def trusting():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


@contextmanager
def closed_before_its_time(offset):
    """Yields a connection, which must be closed while an older and silent one is still open."""
    with connect(offset) as silent, connect(offset) as link:
        with suppress(OSError):
            yield link
        eventually(f"port {offset} to close the connection", lambda: is_closed(link))
        assert not is_closed(silent), f"port {offset} waited for its deadline"


def serves_metrics(offset):
    with connect(offset) as link:
        link.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        return link.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"


def status_for(request):
    with trusting().wrap_socket(socket.create_connection((machine_name(0), BASE_PORT), TIMEOUT_S)) as link:
        with suppress(OSError):
            link.sendall(request.encode())
        return int(link.recv(12)[9:])


def test_every_port_is_listed_and_keeps_a_stranger_within_bounds(cluster, tmp_path):
    eventually("every listed port", lambda: listening_offsets(machine_name(0)) >= set(PORTS))
    assert listening_offsets(machine_name(0)) == set(PORTS)
    assert set(PORTS.values()) == {"https", "members", "metrics"}

    for offset in ports_with("metrics"):
        with closed_before_its_time(offset) as link:
            link.sendall(b"GET /metrics HTTP/1.1\r\nHost: xy\r\na" + b":\r\na" * 8192)
        eventually(f"the metrics at port {offset}", lambda: serves_metrics(offset))

    for offset in ports_with("https", "members"):
        with closed_before_its_time(offset) as link:
            link.sendall(b"\x16\x03\x01\x00\x04\x01" + (131000).to_bytes(3, "big"))
        costly = trusting()
        costly.set_ecdh_curve("secp521r1")
        with pytest.raises(OSError), connect(offset) as link:
            costly.wrap_socket(link).close()

    # Even a chain that begins with a member's certificate is not read to its end.
    chain, long_winded = tmp_path / "chain.pem", trusting()
    member, authority = ((cluster.credentials / f"{name}.pem").read_text() for name in ("member", "authority"))
    chain.write_text(member + 30 * authority)
    long_winded.load_cert_chain(chain, cluster.credentials / "member.key")
    for offset in ports_with("members"):
        with closed_before_its_time(offset) as link, long_winded.wrap_socket(link.dup()):
            pass

    for offset in ports_with("https"):
        with closed_before_its_time(offset) as link, trusting().wrap_socket(link.dup()) as secure:
            secure.sendall(b"GET / HTTP/1.1\r\nHost: xy\r\na")
            for _ in range(64):
                secure.sendall(b":\r\na" * 1024)
        # Each record takes 23 bytes, and the head is never too long.
        with closed_before_its_time(offset) as link, trusting().wrap_socket(link.dup()) as secure:
            for byte in b"GET /" + b"a" * 4000:
                secure.sendall(bytes([byte]))


def test_every_route_is_listed_and_refuses_what_is_beyond_its_bounds(cluster):
    described = cluster.gateway.get("/openapi.json").json()["paths"]
    routes = {(method.upper(), path) for path in described for method in described[path] if method != "parameters"}
    assert {(method, path) for method, path, _ in ROUTES} == routes | PAGE_FILES

    reader, operator = (f"Authorization: Bearer {cluster.token(kind)}\r\n" for kind in ("read", "operator"))
    chunked = "Transfer-Encoding: chunked\r\n\r\n"
    for method, path, guard in ROUTES:
        target = re.sub(r"\{\w+\}", "0", path)
        line = f"{method} {target} HTTP/1.1\r\n"
        head = line + (operator if guard == "operate" else reader)
        many_parameters = "&".join(f"p{n}" for n in range(65))
        cases = [
            (head + "a: " + "a" * 16384 + "\r\n\r\n", 431),
            (head + "a:\r\n" * 128 + "\r\n", 431),
            (head.replace(target, f"{target}?{many_parameters}", 1) + "\r\n", 400),
            (head + "Content-Length: 262145\r\n\r\n", 413),
            (head + chunked + "40001\r\n", 413),
            (head + chunked + "0\r\na: " + "a" * 70000 + "\r\n\r\n", 413),
            (head + chunked + "0\r\n" + "a" * 70000 + ": a\r\n\r\n", 413),
        ]
        if path == "/readyz":
            eventually("readiness", lambda: status_for(line + "\r\n") == 200)
        else:
            cases.append((line + "\r\n", 200 if guard == "open" else 401))
        if guard == "operate":
            cases.append((line + reader + "\r\n", 403))
        assert [status_for(request) for request, _ in cases] == [status for _, status in cases], line

    for value in EXTREMES:
        for target in (
            f"/v1/cells?x={value}&y={value}&width={value}&height={value}&step={value}&reduce=max",
            f"/v1/cells?x=0&y=0&width={value}&height={value}&step={value}",
            f"/v1/tiles/all/{value}/{value}/{value}.png",
            f"/v1/table?epoch={value}",
            f"/v1/moves?limit={value}",
            f"/v1/trace?tick={value}",
        ):
            assert status_for(f"GET {target} HTTP/1.1\r\n{reader}\r\n") in (200, 400, 404, 503), target
