"""A user of one of etcd's machines can flood etcd's own ports, which nothing guards on loopback."""

import socket
import time
from contextlib import ExitStack

import pytest
from hotspot import steady_fire
from machines import BASE_PORT, Machines, machine_name
from test_http_overload import is_closed

ETCD_OWN_CLIENT = 7


@pytest.mark.xfail(strict=False, reason="etcd listens on loopback, where it has no bound on strangers")
def test_etcds_own_port_does_not_wait_for_a_long_hello(tmp_path):
    with ExitStack() as stack:
        cluster = Machines(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 3, tmp_path, tick_ms=50)
        stack.callback(cluster.forget_disks)
        stack.callback(cluster.crash)
        cluster.start(0, 1, 2)
        cluster.await_tick(0)
        link = stack.enter_context(socket.create_connection((machine_name(0), BASE_PORT + ETCD_OWN_CLIENT), 60))
        link.sendall(b"\x16\x03\x01\x00\x04\x01" + (60000).to_bytes(3, "big"))
        time.sleep(3)
        assert is_closed(link)
