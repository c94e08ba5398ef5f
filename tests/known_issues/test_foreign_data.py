"""Data of another run that has the same name, and is still mistaken for the run's own."""

import shutil
import time
from contextlib import suppress

import pytest
from cluster import eventually
from harness.gateway import UNREACHABLE
from hotspot import steady_fire
from machines import Machines


@pytest.fixture
def cluster(tmp_path):
    machines = Machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tmp_path, tick_ms=20, insecure=True)
    yield machines
    machines.crash()
    machines.forget_disks()


def run_until_saved(cluster, tick):
    cluster.start(0, 1, 2)
    cluster.await_tick(tick)
    cluster.order("save")
    eventually("stamps", lambda: all((cluster.data(number) / "etcd/stamp").exists() for number in range(3)))
    cluster.crash()
    cluster.forget_disks()


def comes_to_show(cluster, holds, patience_s=15):
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline:
        with suppress(*UNREACHABLE):
            if holds(cluster.gateway.request("GET", "/v1/status").json()):
                return True
        time.sleep(0.1)
    return False


@pytest.mark.xfail(strict=False, reason="a second run of one name looks like the first after the loss of its stores")
def test_a_run_with_empty_stores_does_not_take_over_a_log_of_its_name(cluster):
    run_until_saved(cluster, 20)
    for number in range(3):
        shutil.rmtree(cluster.data(number) / "store")
    cluster.start(0, 1, 2)
    assert not comes_to_show(cluster, lambda status: status["state"] == "running")
