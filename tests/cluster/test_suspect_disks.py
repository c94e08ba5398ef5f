"""When something shows that most disks may be bad, the run waits for the operator's word."""

import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster import eventually
from harness.local import send_signal
from hotspot import steady_fire
from machines import Machines
from test_etcd_rot import EARLY, add_input
from test_trusted_log import await_witnesses


@pytest.fixture
def cluster(machines: Callable[..., Machines], tmp_path: Path) -> Machines:
    return cut_power_after_an_input(
        machines(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    )


def cut_power_after_an_input(run: Machines) -> Machines:
    """Machine 2 misses the input, as do the backups of the other two."""
    run.start(0, 1, 2)
    await_witnesses(run, range(3))
    run.crash()
    for number in (0, 1):
        shutil.copytree(
            run.data(number), run.folder / f"backup-{number}", ignore=shutil.ignore_patterns("*.tmp", "*:0")
        )
    run.start(0, 1)
    run.vouch_for_log()
    run.await_tick(0)
    add_input(run, EARLY)
    run.crash()
    run.forget_disks()
    return run


def assert_waits_for_a_word(cluster: Machines, grounds: str) -> None:
    """A store may have witnessed an entry more than etcd's disks have, which then needs no suspicion."""
    status = cluster.await_status(
        "a verdict", lambda now: grounds in now["reason"] or "etcd has lost" in now["reason"] or now["tick"]
    )
    assert status["state"] == "halted"
    if "etcd has lost" not in status["reason"]:
        assert "0 inputs, and anything later may be lost" in status["reason"]


def test_old_stores_do_not_confirm_a_log_that_was_founded_again(cluster: Machines) -> None:
    for number in (0, 1):
        for folder in ("etcd", "store"):
            shutil.rmtree(cluster.data(number) / folder)
        # With new dates, nothing tells these files from the originals.
        shutil.copytree(
            cluster.folder / f"backup-{number}/store", cluster.data(number) / "store", copy_function=shutil.copy
        )
    cluster.start(0, 1, 2, refound_etcd=True)
    assert_waits_for_a_word(cluster, "etcd was founded again")


def restore(cluster: Machines, numbers: list[int], copy: Callable[[str, str], object] = shutil.copy2) -> None:
    """Machines 0 and 1 lose their disks, and these get their backups."""
    for number in (0, 1):
        shutil.rmtree(cluster.data(number))
    for number in numbers:
        shutil.copytree(cluster.folder / f"backup-{number}", cluster.data(number), copy_function=copy)
    cluster.start(0, 1, 2)


@pytest.mark.parametrize("restored", [[0], [0, 1]], ids=["beside_an_empty_disk", "twice"])
def test_a_backup_does_not_confirm_the_log_of_a_machine_that_was_away(cluster: Machines, restored: list[int]) -> None:
    restore(cluster, restored)
    assert_waits_for_a_word(cluster, "copies or empty")


def test_an_empty_disk_does_not_confirm_the_log_of_a_volume_that_looks_like_the_original(cluster: Machines) -> None:
    restore(cluster, [0], shutil.copy)
    assert_waits_for_a_word(cluster, "a store is empty")


def test_an_empty_store_of_up_does_not_confirm_a_log_that_was_put_back(up, tmp_path) -> None:
    scenario = steady_fire(ticks=1_000_000, radius=20).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20)
    cluster.await_all_stores()
    cluster.await_tick(0)
    away = [store["pid"] for store in cluster.processes("store") if store["id"] == 2]
    others = [pid for pid in cluster.survivors() if pid not in away]
    send_signal(away + others, signal.SIGSTOP)
    for part in "stores/0", "etcd":
        shutil.copytree(cluster.run_dir / part, tmp_path / part, ignore=shutil.ignore_patterns("*.tmp", "*:0"))
    send_signal(others, signal.SIGCONT)
    add_input(cluster, EARLY)
    cluster.crash()
    eventually("its processes to go", lambda: not cluster.survivors())
    for part in "stores/0", "stores/1", "etcd":
        shutil.rmtree(cluster.run_dir / part)
    for part in "stores/0", "etcd":
        # With new dates, nothing tells these files from the originals.
        shutil.copytree(tmp_path / part, cluster.run_dir / part, copy_function=shutil.copy)
    cluster = up(scenario, 1, tick_ms=20)
    assert_waits_for_a_word(cluster, "a store is empty")
