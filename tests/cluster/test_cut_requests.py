"""A client takes a refusal to be final, so a request that has not all arrived must get none."""

import socket
import time
from dataclasses import replace

import pytest
from cluster import TIMEOUT_S, TINY
from fires import CALM, write_scenario


def test_an_input_that_is_cut_short_gets_no_verdict(up):
    cluster = up(TINY, 1, stay=True)
    cluster.await_tick(0)
    host, port = (cluster.run_dir / "gateway.url").read_text().strip().strip("/").split("//")[1].split(":")
    with socket.create_connection((host, int(port)), TIMEOUT_S) as link:
        link.sendall(f"POST /v1/inputs HTTP/1.1\r\nHost: {host}:{port}\r\nContent-Length: 100\r\n\r\n{{".encode())
        link.shutdown(socket.SHUT_WR)
        assert link.recv(1000) == b""


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_client_that_sends_a_large_body_before_it_reads_gets_its_401(machines, tmp_path, is_slow):
    def pieces():
        for _ in range(32):
            yield bytes(2**20)
            time.sleep(0.05 * is_slow)

    landscape = dict(generate="uniform", fuel=102, side_m=3000)
    cluster = machines(write_scenario(tmp_path, 10, landscape=landscape, weather=CALM, tick_s=1), 3)
    cluster.start(0)
    cluster.gateway.get("/healthz")
    stranger = replace(cluster.gateway, token=None)
    assert stranger.request("POST", "/v1/inputs", pieces(), {"Content-Length": 32 * 2**20}).status == 401
