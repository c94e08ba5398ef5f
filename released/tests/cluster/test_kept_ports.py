"""No other user of the machine can keep a role from starting again."""

import os
import signal
import subprocess
from contextlib import ExitStack

import pytest
from cluster import TINY, Cluster, eventually
from harness.local import listed_processes
from test_other_users import NOBODY, SQUATTER, states_of


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.parametrize("role", ["worker", "etcd"])
def test_no_other_user_can_take_the_port_of_a_dead_process(tmp_path, role):
    with ExitStack() as stack:
        cluster = Cluster(TINY, 1, tmp_path, tick_ms=0, ticks=5, stay=True)
        stack.callback(cluster.crash)
        cluster.await_state("finished")
        process = cluster.processes(role)[0]
        cluster.up.send_signal(signal.SIGSTOP)
        eventually("up to be paused", lambda: states_of(cluster.up.pid) == {"T"})
        os.kill(process["pid"], signal.SIGKILL)
        eventually("the process to die", lambda: states_of(process["pid"]) <= {"Z"})
        command = ["/usr/bin/python3", "-c", SQUATTER, process["address"]]
        assert subprocess.run(command, user=NOBODY, cwd="/", timeout=60).returncode != 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_no_other_user_can_take_a_port_of_any_role_of_a_node(machines):
    cluster = machines(TINY, 3, ticks=5, threads=1)
    cluster.start(0, 1, 2, stay=True)
    cluster.await_tick(0)
    addresses = [cluster.address]
    for number in (0, 1):
        cluster.nodes[number].send_signal(signal.SIGSTOP)
        eventually("the node to be paused", lambda: states_of(cluster.nodes[number].pid) == {"T"})
        for role in listed_processes(cluster.data(number)):
            os.kill(role["pid"], signal.SIGKILL)
            eventually("the role to die", lambda: states_of(role["pid"]) <= {"Z"})
            addresses += [role["address"], role["metrics"]]
    for address in addresses:
        command = ["/usr/bin/python3", "-c", SQUATTER, address]
        refusal = subprocess.run(command, user=NOBODY, cwd="/", timeout=60, capture_output=True, text=True).stderr
        assert "Address already in use" in refusal, address
