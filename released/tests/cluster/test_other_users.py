"""Another user of the machine can neither join a local run nor use its gateway."""

import os
import signal
import socket
import subprocess
from contextlib import suppress

import pytest
from cluster import TICKGRID, TIMEOUT_S, TINY, eventually

NOBODY = 65534
# Sends its second argument to the address in its first, and prints the answer's status unless it is to hang up.
CLIENT = """
import socket, sys
host, port = sys.argv[1].split(":")
with socket.create_connection((host, int(port))) as link:
    link.sendall(sys.argv[2].encode())
    if len(sys.argv) == 3:
        print(link.recv(512).split()[1].decode())
"""
SQUATTER = """
import socket, sys
host, port = sys.argv[1].split(":")
socket.create_server((host, int(port)), reuse_port=True)
"""


def states_of(pid):
    states = set()
    for thread in os.listdir(f"/proc/{pid}/task") if os.path.exists(f"/proc/{pid}") else []:
        with suppress(OSError), open(f"/proc/{pid}/task/{thread}/stat") as stat:
            states.add(stat.read().rpartition(")")[2].split()[0])
    return states


def ask(cluster, user, line, *more):
    request = f"{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
    command = ["/usr/bin/python3", "-c", CLIENT, cluster.gateway.url.removeprefix("http://"), request, *more]
    done = subprocess.run(command, user=user, cwd="/", capture_output=True, text=True, timeout=TIMEOUT_S, check=True)
    return done.stdout.strip()


def test_no_link_answers_a_hello_without_the_runs_certificate(up):
    cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    members = [process for process in cluster.processes() if process["role"] != "etcd"]
    assert {member["role"] for member in members} == {"coordinator", "store", "gateway", "worker"}
    for member in members:
        host, port = member["address"].split(":")
        with socket.create_connection((host, int(port)), TIMEOUT_S) as link, suppress(ConnectionError):
            link.sendall(b"tickgrid 0\n")
            assert not link.recv(512).startswith(b"tickgrid"), member["role"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_the_gateway_serves_no_other_user(up):
    cluster = up(TINY, 1, tick_ms=1000, stay=True)
    cluster.await_state("running")
    for line in ["POST /v1/stop", "POST /v1/pause", "POST /v1/inputs", "GET /v1/status", "GET /v1/ticks"]:
        assert ask(cluster, NOBODY, line) == "403", line

    # The kernel calls a socket root's once it has been closed.
    gateway = cluster.processes("gateway")[0]["pid"]
    os.kill(gateway, signal.SIGSTOP)
    ask(cluster, NOBODY, "POST /v1/stop", "and hang up")
    os.kill(gateway, signal.SIGCONT)
    assert ask(cluster, 0, "POST /v1/save") == "200"
    cluster.await_tick(cluster.await_tick(0)["tick"] + 2)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_no_other_user_can_listen_in_the_place_of_a_dead_gateway(up):
    cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    gateway = cluster.processes("gateway")[0]["pid"]
    cluster.up.send_signal(signal.SIGSTOP)
    try:
        eventually("up to be paused", lambda: states_of(cluster.up.pid) == {"T"})
        os.kill(gateway, signal.SIGKILL)
        eventually("the gateway to die", lambda: states_of(gateway) <= {"Z"})
        command = ["/usr/bin/python3", "-c", SQUATTER, cluster.gateway.url.removeprefix("http://")]
        squatter = subprocess.run(command, user=NOBODY, cwd="/", capture_output=True, text=True, timeout=TIMEOUT_S)
    finally:
        cluster.up.send_signal(signal.SIGCONT)
    assert "Address already in use" in squatter.stderr
    cluster.await_state("finished")


def test_what_a_run_writes_by_itself_is_closed_to_other_users(tmp_path):
    run, snapshots = tmp_path / "run", tmp_path / "snapshots"
    command = [
        TICKGRID,
        "up",
        TINY,
        "--dir",
        run,
        "--snapshots",
        snapshots,
        "--workers",
        "1",
        "--ticks",
        "5",
        "--listen",
        "127.0.0.1:0",
    ]
    subprocess.run(command, umask=0o022, check=True, timeout=TIMEOUT_S)
    for folder in run / "logs", run / "scenario-copy", snapshots / "final":
        assert folder.stat().st_mode & 0o077 == 0, folder
