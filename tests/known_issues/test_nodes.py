"""Nodes that do not learn that the run is over."""

from contextlib import ExitStack

import pytest
from cluster import TINY
from machines import Machines, machine_name


@pytest.mark.xfail(strict=False, reason="without a gateway, only a machine's roles can tell its node of the end")
def test_a_node_that_runs_only_etcd_exits_without_a_gateway(tmp_path):
    with ExitStack() as stack:
        bare = {"no_workers": machine_name(1), "no_store": machine_name(1), "coordinators": machine_name(2)}
        machines = Machines(TINY, 5, tmp_path, tick_ms=20, threads=1, **bare)
        stack.callback(machines.forget_disks)
        stack.callback(machines.crash)
        machines.start(*range(5))
        machines.await_tick(10)
        machines.kill(0)
        machines.await_exit(2, 3, 4)
        assert machines.nodes[1].wait(5) == 0
