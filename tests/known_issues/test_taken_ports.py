"""Another user of the machine can keep a member of etcd from starting again."""

import os
import signal
import subprocess
from contextlib import ExitStack

import pytest
from cluster import TINY, Cluster, eventually
from test_other_users import NOBODY, SQUATTER, states_of


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.xfail(strict=False, reason="etcd cannot share its ports with a supervisor that keeps them")
def test_no_other_user_can_take_the_port_of_a_dead_member(tmp_path):
    with ExitStack() as stack:
        cluster = Cluster(TINY, 1, tmp_path, tick_ms=0, ticks=5, stay=True)
        stack.callback(cluster.crash)
        cluster.await_state("finished")
        member = cluster.processes("etcd")[0]
        cluster.up.send_signal(signal.SIGSTOP)
        eventually("up to be paused", lambda: states_of(cluster.up.pid) == {"T"})
        os.kill(member["pid"], signal.SIGKILL)
        eventually("the member to die", lambda: states_of(member["pid"]) <= {"Z"})
        command = ["/usr/bin/python3", "-c", SQUATTER, member["address"]]
        assert subprocess.run(command, user=NOBODY, cwd="/", timeout=60).returncode != 0
