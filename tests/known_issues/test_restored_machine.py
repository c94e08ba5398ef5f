"""A machine that is restored together with its memory cannot tell that its etcd disk is old."""

import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import eventually
from harness.gateway import UNREACHABLE
from machines import machine_name


def says_within(machines, seconds, holds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(*UNREACHABLE):
            if holds(machines.gateway.request("GET", "/v1/status").json()):
                return True
        time.sleep(0.1)
    return False


@pytest.mark.xfail(strict=False, reason="the old member and the one that lagged make a quorum, and outvote the newest")
def test_the_run_resumes_once_the_newest_disk_is_back(three_machines, tmp_path):
    cluster = three_machines
    cluster.start(0, 1, 2)
    eventually("stamps", lambda: all((cluster.data(number) / "etcd/stamp").exists() for number in range(3)))
    cluster.await_tick(20, "saved_tick")
    cluster.crash()
    shutil.copytree(cluster.data(0), tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.tmp"))
    memory = {path: path.read_bytes() for path in Path("/dev/shm").glob(f"tickgrid-*-{machine_name(0)}")}

    cluster.start(0, 1, 2)
    tick = cluster.await_status("it runs", lambda status: status["state"] == "running" and status["tick"])["tick"]
    cluster.await_tick(tick + 20, "saved_tick")
    cluster.kill(2)
    tick = cluster.await_tick(tick + 300, "saved_tick")["tick"]
    cluster.crash()

    shutil.rmtree(cluster.data(0))
    (tmp_path / "snapshot").rename(cluster.data(0))
    for path, contents in memory.items():
        path.write_bytes(contents)
    cluster.start(0, 2)
    says_within(cluster, 15, lambda status: status.get("leader") is not None)
    cluster.start(1)
    assert says_within(
        cluster, 40, lambda status: (status.get("saved_tick") or 0) > tick + 20
    ), cluster.gateway.status()
