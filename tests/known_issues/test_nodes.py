"""Nodes that do not learn that the run is over."""

from contextlib import ExitStack

import pytest
from cluster import TINY
from machines import Machines


@pytest.mark.xfail(strict=False, reason="a node learns of the end only from a gateway")
def test_nodes_exit_at_the_last_tick_without_a_gateway(tmp_path):
    with ExitStack() as stack:
        machines = Machines(TINY, 5, tmp_path, tick_ms=100, threads=1)
        stack.callback(machines.forget_disks)
        stack.callback(machines.crash)
        machines.start(*range(5))
        machines.await_tick(10)
        machines.kill(0)
        for node in machines.nodes.values():
            assert node.wait(60) == 0
