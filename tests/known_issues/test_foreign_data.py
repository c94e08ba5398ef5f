"""Data of another run that has the same name, and is still mistaken for the run's own."""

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


@pytest.mark.xfail(strict=False, reason="the node refuses a store's folder that names nobody, and the others await it")
def test_one_store_that_has_lost_both_owner_files_does_not_keep_the_run_from_resuming(cluster):
    run_until_saved(cluster, 20)
    for path in (cluster.data(2) / "store").glob("owner*"):
        path.write_text("rot")
    cluster.start(0, 1, 2)
    assert comes_to_show(cluster, lambda status: status["state"] == "running")
