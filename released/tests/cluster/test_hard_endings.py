"""Nodes end well without a gateway, and on slow disks."""

import os
import re
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import pytest
import test_endings
from harness.local import listed_processes
from hotspot import steady_fire
from machines import Machines, machine_name
from test_etcd_slow_disk import SYNCS


def test_a_signal_to_every_node_saves_without_a_gateway_though_the_workers_were_leaving_already(tmp_path: Path) -> None:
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


def test_a_signal_to_every_node_saves_without_a_gateway_though_the_stores_freeze_for_a_while(tmp_path: Path) -> None:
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


def test_heads_stay_for_the_save_though_each_sync_takes_a_quarter_of_a_second(
    machines: Callable[..., Machines], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow_etcd = tmp_path / "etcd"
    slow_etcd.write_text(f"#!/bin/sh\n{SYNCS.format(250_000)}\n")
    slow_etcd.chmod(0o755)
    monkeypatch.setenv("TICKGRID_ETCD", str(slow_etcd))
    endless = steady_fire(ticks=1_000_000).write(tmp_path)
    test_endings.test_heads_stay_for_the_save_when_every_process_gets_sigterm(
        partial(machines, gateways=machine_name(0)), endless
    )
