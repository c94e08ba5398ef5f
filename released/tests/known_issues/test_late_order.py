"""An order that takes effect after its client has given up."""

import socket
from urllib.parse import urlsplit

import pytest
from cluster import TIMEOUT_S, TINY


@pytest.mark.xfail(
    shows="'pause' == 'run'",
    strict=False,
    reason="nothing in a request says how old it is, or which orders its client knew of",
)
def test_a_pause_that_is_held_up_on_its_way_does_not_undo_a_later_resume(start):
    cluster = start(TINY.read_text(), 1, tick_ms=1000)
    cluster.await_tick(0)
    url = urlsplit(cluster.gateway.url)
    with socket.create_connection((url.hostname, url.port), TIMEOUT_S) as proxy:
        cluster.gateway.post("/v1/resume")
        proxy.sendall(f"POST /v1/pause HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 0\r\n\r\n".encode())
        proxy.recv(1)
    assert cluster.gateway.status()["intent"] == "run"
