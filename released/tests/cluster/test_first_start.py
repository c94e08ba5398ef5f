"""What a new run waits for before its first tick."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster import eventually
from hotspot import steady_fire
from machines import Machines, machine_name


@pytest.fixture
def endless(tmp_path: Path) -> Path:
    return steady_fire(ticks=1_000_000, radius=20).write(tmp_path)


def assert_no_tick_because(cluster: Machines, reason: str) -> None:
    status = cluster.await_status("a verdict", lambda now: reason in now["reason"] or now["tick"] is not None)
    assert status["tick"] is None


def test_new_machines_begin_no_run_while_most_lasting_ones_are_late(
    machines: Callable[..., Machines], endless: Path
) -> None:
    cluster = machines(endless, 6, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2, 3)
    cluster.await_tick(0, "saved_tick")
    eventually("a witness", (cluster.data(3) / "store/witness").exists)
    cluster.crash()
    cluster.forget_disks()
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    (cluster.cluster / "begun").unlink(missing_ok=True)
    cluster.start(0, 1, 2)
    assert_no_tick_because(cluster, "waits for 4 of the 6 lasting machines")
    cluster.start(3)
    assert_no_tick_because(cluster, "etcd has lost")


def test_no_run_begins_while_a_member_has_missed_the_founding_of_etcd(
    machines: Callable[..., Machines], endless: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    held, program = tmp_path / "held", tmp_path / "held-etcd"
    held.touch()
    program.write_text(f'#!/bin/sh\nwhile [ "$1" != --version ] && [ -e {held} ]; do sleep 0.1; done\nexec etcd "$@"\n')
    program.chmod(0o755)
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1)
    with monkeypatch.context() as patch:
        patch.setenv("TICKGRID_ETCD", str(program))
        cluster.start(2)
    cluster.await_status("it to be missed", lambda now: now["missing_etcd_members"])
    assert_no_tick_because(cluster, f"waits for etcd at {machine_name(2)}")

    held.unlink()
    saved = cluster.await_tick(0, "saved_tick")["saved_tick"]
    cluster.crash()
    cluster.forget_disks()
    shutil.rmtree(cluster.data(1))
    cluster.start(0, 1, 2)
    cluster.await_tick(saved + 20, "saved_tick")
