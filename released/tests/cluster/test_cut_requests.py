"""A client takes a refusal to be final, so a request that has not all arrived must get none."""

import socket

from cluster import TIMEOUT_S, TINY


def test_an_input_that_is_cut_short_gets_no_verdict(up):
    cluster = up(TINY, 1, stay=True)
    cluster.await_tick(0)
    host, port = (cluster.run_dir / "gateway.url").read_text().strip().strip("/").split("//")[1].split(":")
    with socket.create_connection((host, int(port)), TIMEOUT_S) as link:
        link.sendall(f"POST /v1/inputs HTTP/1.1\r\nHost: {host}:{port}\r\nContent-Length: 100\r\n\r\n{{".encode())
        link.shutdown(socket.SHUT_WR)
        assert link.recv(1000) == b""
