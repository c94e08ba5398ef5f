"""Workers come and go without a rollback, and never outgrow their memory."""

import os
import re
import signal

import pytest

from cluster import CUTOVERS, assert_complete, assert_undisturbed, eventually
from harness import golden
from harness.local import victim
from harness.usage import MIB, status_bytes
from hotspot import Hotspot, spot, steady_fire

# Workers may use 2.5 times their live state and 48 MiB more, so seven of these must hold 134 MiB.
WORKER_MEMORY_MIB = 96


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=400).write(tmp_path)


@pytest.fixture
def swelling(tmp_path):
    """Grows to 16 million cells: 122 MiB, too much for two workers that must also copy it to save it."""
    growth = spot((0, 1 << 20, 1 << 20, 300, 0), (200, 1 << 20, 1 << 20, 2250, 0))
    return Hotspot([growth], ticks=240, ember_rate=1000, ember_reach=200).write(tmp_path)


def await_all_loaded(cluster, count):
    def loaded(status):
        return len(status["workers"]) == count and all(worker["cells"] for worker in status["workers"])

    cluster.await_status(f"{count} workers with cells", loaded)
    eventually(f"{count} worker processes", lambda: len(cluster.processes("worker")) == count)


def assert_undisturbed_so_far(cluster, scenario):
    records = cluster.stream(cluster.await_tick(0)["tick"] + 20)
    assert_undisturbed(records, golden.reference(scenario, "--ticks", len(records)))


def assert_within_memory(cluster):
    for worker in cluster.processes("worker"):
        assert status_bytes(worker["pid"], "VmHWM") <= WORKER_MEMORY_MIB * MIB


@pytest.mark.sanitized
@pytest.mark.parametrize("cutover", CUTOVERS)
def test_scaling_up_and_down(up, endless, cutover):
    cluster = up(endless, 2, tick_ms=20, cutover=cutover, checkpoint_every=1)
    await_all_loaded(cluster, 2)
    for workers in (5, 1, 3):
        cluster.scale(workers)
        await_all_loaded(cluster, workers)
    assert_undisturbed_so_far(cluster, endless)


@pytest.mark.parametrize("how", ["SIGTERM", "request"])
def test_a_drained_worker_leaves_for_good(up, endless, how):
    cluster = up(endless, 3, tick_ms=20, checkpoint_every=1)
    await_all_loaded(cluster, 3)
    leaver = victim(cluster, "worker")
    if how == "SIGTERM":
        os.kill(leaver["pid"], signal.SIGTERM)
    else:
        cluster.gateway.post(f"/v1/workers/{leaver['id']}/drain")
    await_all_loaded(cluster, 2)
    assert_undisturbed_so_far(cluster, endless)
    assert leaver["id"] not in [worker["id"] for worker in cluster.processes("worker")]


def test_an_operator_can_ask_for_a_move(up, endless):
    cluster = up(endless, 3, tick_ms=20)
    await_all_loaded(cluster, 3)
    epoch = cluster.gateway.status()["epoch"]
    cluster.gateway.post("/v1/repartition")
    cluster.await_status("a new epoch", lambda status: status["epoch"] > epoch)
    assert_undisturbed_so_far(cluster, endless)


def test_workers_stay_within_their_memory(up, reference, swelling):
    cluster = up(swelling, 7, tick_ms=0, worker_memory=f"{WORKER_MEMORY_MIB}MiB", checkpoint_every=1, stay=True)
    assert_complete(cluster.stream(239), reference(swelling))
    cluster.await_state("finished")
    assert_within_memory(cluster)


def test_a_full_cluster_saves_and_halts_until_workers_join(up, reference, swelling):
    cluster = up(swelling, 2, tick_ms=20, worker_memory=f"{WORKER_MEMORY_MIB}MiB", checkpoint_every=0, stay=True)

    def full(status):
        return status["state"] == "halted" and status["saved_tick"] and re.search(r"\d+.* workers?", status["reason"])

    halted = cluster.await_status("a halt that says how many workers it needs", full)
    assert halted["saved_tick"] < 239
    first_workers = cluster.processes("worker")
    assert_within_memory(cluster)
    cluster.scale(7)
    assert_complete(cluster.stream(239), reference(swelling))
    assert_within_memory(cluster)
    assert all(worker in cluster.processes("worker") for worker in first_workers)


@pytest.mark.parametrize("tick_ms", [0, 20])
def test_workers_that_would_not_help_are_spares_unless_all_are_asked_for(up, tmp_path, tick_ms):
    def serving(name, **options):
        cluster = up(steady_fire(ticks=1_000_000, radius=40).write(tmp_path), 12, name, tick_ms=tick_ms, **options)
        cluster.await_tick(20)
        status = cluster.await_workers(12)
        cluster.stop()
        return sum(not worker["spare"] for worker in status["workers"])

    assert serving("default") == 8
    assert serving("all", use_all_workers=True) == 12
