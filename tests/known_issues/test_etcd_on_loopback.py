"""Another user of the machine can flood the ports of a local run's etcd, which nothing guards on loopback."""

import socket
import time

import pytest
from cluster import TINY
from test_http_overload import is_closed


@pytest.mark.xfail(strict=False, reason="under `up` etcd listens on loopback, where it has no bound on strangers")
def test_a_local_runs_etcd_does_not_wait_for_a_long_hello(start):
    cluster = start(TINY.read_text(), 1, tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    host, _, port = cluster.processes("etcd")[0]["address"].rpartition(":")
    with socket.create_connection((host, int(port)), 60) as link:
        link.sendall(b"\x16\x03\x01\x00\x04\x01" + (60000).to_bytes(3, "big"))
        time.sleep(3)
        assert is_closed(link)
