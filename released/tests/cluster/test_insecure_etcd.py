"""Without TLS, a guard listens for etcd, and bounds what a stranger's connections cost."""

import os
import resource
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, suppress

import pytest
from cluster import TINY, eventually
from harness.local import listed_processes
from machines import Machines
from test_http_overload import is_closed
from test_other_users import NOBODY, SQUATTER, states_of


@pytest.fixture
def first_machine(tmp_path):
    """Its node, and its member of etcd."""
    with ExitStack() as stack:
        machines = Machines(TINY, 3, tmp_path, ticks=5, threads=1, insecure=True)
        stack.callback(machines.forget_disks)
        stack.callback(machines.crash)
        machines.start(0, 1, 2, stay=True)
        (member,) = eventually("etcd", lambda: listed_processes(machines.data(0), "etcd"))
        eventually("its port", lambda: is_listening(member))
        yield machines.nodes[0], member


def endpoint_of(member):
    host, _, port = member["address"].rpartition(":")
    return host, int(port)


def is_listening(member):
    with suppress(OSError), socket.create_connection(endpoint_of(member), 60) as link:
        link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return link.recv(4) == b"HTTP"
    return False


def test_a_strangers_endless_request_is_not_waited_for(first_call_on_processors, first_machine):
    _, member = first_machine
    with socket.create_connection(endpoint_of(member), 60) as link:
        link.sendall(b"GET / HTTP/1.1\r\nHost: " + b"a" * 60000)
        time.sleep(3)
        assert is_closed(link)


def test_a_flood_of_connections_ends_only_its_own(first_machine):
    _, member = first_machine
    with ExitStack() as stack:

        def connect(source):
            return stack.enter_context(socket.create_connection(endpoint_of(member), 60, (source, 0)))

        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        client = connect("127.0.9.1")
        oldest = connect("127.0.9.2")
        for _ in range(1100):
            connect("127.0.9.2")
        eventually("the guard to hang up", lambda: is_closed(oldest))
        assert not is_closed(client)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_no_other_user_can_take_the_port_of_a_dead_member(first_machine):
    node, member = first_machine
    node.send_signal(signal.SIGSTOP)
    eventually("the node to be paused", lambda: states_of(node.pid) == {"T"})
    os.kill(member["pid"], signal.SIGKILL)
    eventually("the member to die", lambda: states_of(member["pid"]) <= {"Z"})
    command = ["/usr/bin/python3", "-c", SQUATTER, member["address"]]
    assert subprocess.run(command, user=NOBODY, cwd="/", timeout=60).returncode != 0
