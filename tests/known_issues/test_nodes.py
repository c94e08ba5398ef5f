"""Nodes that do not end as they should."""

import shutil
import signal
from contextlib import ExitStack

import pytest
from cluster import TINY
from machines import Machines
from test_endings import signal_machine


@pytest.mark.xfail(
    shows=r"nodes\[4\].wait", strict=False, reason="once the others have gone, nothing tells the end from an outage"
)
def test_a_node_with_a_folder_of_its_own_exits_though_it_was_frozen_at_the_end(tmp_path):
    with ExitStack() as stack:
        machines = Machines(TINY, 5, tmp_path, tick_ms=100, ticks=60, threads=1)
        stack.callback(machines.forget_disks)
        stack.callback(machines.crash)
        own = shutil.copytree(machines.cluster, tmp_path / "copy")
        machines.start(*range(4))
        machines.cluster = own
        machines.start(4)
        machines.await_tick(10)
        signal_machine(machines, 4, signal.SIGSTOP)
        machines.await_exit(0, 1, 2, 3)
        signal_machine(machines, 4, signal.SIGCONT)
        assert machines.nodes[4].wait(10) == 0
