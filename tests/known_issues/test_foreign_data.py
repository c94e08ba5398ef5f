"""Data of another run that has the same name, and is still mistaken for the run's own."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from cluster import eventually
from harness.gateway import UNREACHABLE, Gateway
from hotspot import steady_fire
from machines import BASE_PORT, Machines, machine_name

ETCD_CLIENT_PORT = 4


@pytest.fixture
def cluster(tmp_path):
    machines = Machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tmp_path, tick_ms=20, insecure=True)
    yield machines
    machines.crash()
    machines.forget_disks()


def run_until_saved(cluster, tick, etcd_writes=0):
    cluster.start(0, 1, 2)
    cluster.await_tick(tick)
    etcd = Gateway(f"http://{machine_name(0)}:{BASE_PORT + ETCD_CLIENT_PORT}")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: etcd.request("POST", "/v3/kv/put", '{"key": "eA=="}'), range(etcd_writes)))
    saved = int(cluster.order("save").split()[-1])
    eventually("stamps", lambda: all((cluster.data(number) / "etcd/stamp").exists() for number in range(3)))
    cluster.crash()
    cluster.forget_disks()
    return saved


def comes_to_show(cluster, holds, patience_s=15):
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline:
        with suppress(*UNREACHABLE):
            if holds(cluster.gateway.request("GET", "/v1/status").json()):
                return True
        time.sleep(0.1)
    return False


@pytest.mark.xfail(strict=False, reason="etcd's members compare their logs without asking which run each belongs to")
def test_an_etcd_disk_of_an_earlier_run_does_not_outvote_those_of_this_one(cluster, tmp_path):
    run_until_saved(cluster, 20)
    run_until_saved(cluster, 20, etcd_writes=8000)
    earlier = (cluster.data(2) / "etcd").rename(tmp_path / "earlier")
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    saved = run_until_saved(cluster, 20)
    shutil.rmtree(cluster.data(2) / "etcd")
    earlier.rename(cluster.data(2) / "etcd")
    cluster.start(0, 1, 2)
    assert comes_to_show(cluster, lambda status: (status["saved_tick"] or 0) >= saved)


@pytest.mark.xfail(strict=False, reason="a second run of one name looks like the first after the loss of its stores")
def test_a_run_with_empty_stores_does_not_take_over_a_log_of_its_name(cluster):
    run_until_saved(cluster, 20)
    for number in range(3):
        shutil.rmtree(cluster.data(number) / "store")
    cluster.start(0, 1, 2)
    assert not comes_to_show(cluster, lambda status: status["state"] == "running")
