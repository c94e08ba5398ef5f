"""Nodes that do not end as they should."""

import os
import re
import signal
import time
from contextlib import ExitStack, suppress

import pytest
from cluster import TINY
from harness.local import listed_processes
from hotspot import steady_fire
from machines import Machines, machine_name
from test_endings import signal_machine


@pytest.mark.xfail(strict=False, reason="once the others have gone, nothing tells the end from an outage")
def test_a_node_whose_machine_was_frozen_at_the_end_exits(tmp_path):
    with ExitStack() as stack:
        machines = Machines(TINY, 5, tmp_path, tick_ms=100, ticks=60, threads=1)
        stack.callback(machines.forget_disks)
        stack.callback(machines.crash)
        machines.start(*range(5))
        machines.await_tick(10)
        signal_machine(machines, 4, signal.SIGSTOP)
        machines.await_exit(0, 1, 2, 3)
        signal_machine(machines, 4, signal.SIGCONT)
        assert machines.nodes[4].wait(10) == 0


@pytest.mark.xfail(strict=False, reason="the leader saves only when the last worker begins to leave")
def test_a_signal_to_every_node_saves_without_a_gateway_though_the_workers_were_leaving_already(tmp_path):
    with ExitStack() as stack:
        scenario = steady_fire(ticks=1_000_000).write(tmp_path)
        idle = ",".join(map(machine_name, range(3)))
        options = {"no_workers": idle, "coordinators": machine_name(1), "checkpoint_every": 3600}
        machines = Machines(scenario, 4, tmp_path, tick_ms=20, threads=1, **options)
        stack.callback(machines.forget_disks)
        stack.callback(machines.crash)
        machines.start(*range(4))
        machines.await_tick(10)
        (worker,) = [each for each in listed_processes(machines.data(3)) if each["role"] == "worker"]
        os.kill(worker["pid"], signal.SIGTERM)
        seen = machines.await_tick(10, "saved_tick")["saved_tick"] + 150
        machines.await_tick(seen)
        machines.kill(0)
        for node in machines.nodes.values():
            node.terminate()
        machines.await_exit()
        assert int(re.search(r"saved through tick (\d+)", machines.said(3))[1]) >= seen


@pytest.mark.xfail(strict=False, reason="a node that hears neither a gateway nor the leader waits for only 10 s")
def test_a_signal_to_every_node_saves_without_a_gateway_though_the_stores_freeze_for_a_while(tmp_path):
    def signal_stores(what):
        for process in stores:
            with suppress(ProcessLookupError):
                os.kill(process["pid"], what)

    with ExitStack() as stack:
        scenario = steady_fire(ticks=1_000_000).write(tmp_path)
        options = {"no_workers": machine_name(0), "checkpoint_every": 3600}
        machines = Machines(scenario, 5, tmp_path, tick_ms=20, threads=1, **options)
        stack.callback(machines.forget_disks)
        stack.callback(machines.crash)
        machines.start(*range(5))
        machines.await_workers(4)
        machines.await_tick(20)
        machines.kill(0)
        stores = [each for number in machines.nodes for each in listed_processes(machines.data(number), "store")]
        signal_stores(signal.SIGSTOP)
        for node in machines.nodes.values():
            node.terminate()
        time.sleep(14)
        signal_stores(signal.SIGCONT)
        assert [node.wait(90) for node in machines.nodes.values()] == [0] * 4
