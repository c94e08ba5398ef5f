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


def test_new_machines_begin_no_run_while_a_lasting_one_is_late(
    machines: Callable[..., Machines], endless: Path
) -> None:
    cluster = machines(endless, 4, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2, 3)
    cluster.await_tick(0, "saved_tick")
    eventually("a witness", (cluster.data(3) / "store/witness").exists)
    cluster.crash()
    cluster.forget_disks()
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    (cluster.cluster / "begun").unlink(missing_ok=True)
    cluster.start(0, 1, 2)
    assert_no_tick_because(cluster, "waits for 4 of the 4 lasting machines")
    cluster.start(3)
    assert_no_tick_because(cluster, "etcd has lost")


def test_a_new_run_waits_for_a_lasting_machine_that_is_to_join(
    machines: Callable[..., Machines], endless: Path
) -> None:
    cluster = machines(endless, 3, tick_ms=20, lasting=",".join(map(machine_name, range(4))))
    cluster.start(0, 1, 2)
    assert_no_tick_because(cluster, "waits for 4 of the 4 lasting machines")
    cluster.start(3)
    cluster.await_tick(0)


def test_a_run_begins_without_a_lasting_machine_at_the_operators_word(
    machines: Callable[..., Machines], endless: Path
) -> None:
    cluster = machines(endless, 4, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    assert_no_tick_because(cluster, "3 are up. If none does, run `tickgrid trust-log`")
    cluster.vouch_for_log()
    cluster.await_tick(0, "saved_tick")


def test_five_machines_resume_by_themselves_though_one_has_lost_its_disk(
    machines: Callable[..., Machines], endless: Path
) -> None:
    cluster = machines(endless, 5, tick_ms=20, checkpoint_every=0.2, threads=1)
    cluster.start(*range(5))
    saved = cluster.await_tick(0, "saved_tick")["saved_tick"]
    cluster.crash()
    cluster.forget_disks()
    shutil.rmtree(cluster.data(1))
    cluster.start(*range(5))
    cluster.await_tick(saved + 20, "saved_tick")


def test_a_damaged_begun_mark_is_written_anew(machines: Callable[..., Machines], endless: Path) -> None:
    cluster = machines(endless, 3, tick_ms=20, threads=1)
    cluster.start(0, 1, 2)
    mark = cluster.data(2) / "begun"
    eventually("the mark", mark.exists)
    cluster.await_tick(0)
    sound = mark.read_text()
    cluster.kill(2)
    shutil.rmtree(cluster.data(2) / "store")
    mark.write_text(("1" if sound[0] == "0" else "0") + sound[1:])
    cluster.start(2)
    eventually("an outcome", lambda: mark.read_text() == sound or cluster.nodes[2].poll() is not None)
    cluster.check()


def hold_etcd(folder: Path) -> tuple[Path, Path]:
    """A file, and a program that becomes etcd once that is gone."""
    held, program = folder / "held", folder / "held-etcd"
    held.touch()
    program.write_text(f'#!/bin/sh\nwhile [ "$1" != --version ] && [ -e {held} ]; do sleep 0.1; done\nexec etcd "$@"\n')
    program.chmod(0o755)
    return held, program


def test_a_founder_founds_again_with_the_others_if_a_disk_is_emptied_before_the_first_election(
    machines: Callable[..., Machines], endless: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    _, program = hold_etcd(tmp_path)
    cluster = machines(endless, 3, tick_ms=20)
    cluster.start(0)
    with monkeypatch.context() as patch:
        patch.setenv("TICKGRID_ETCD", str(program))
        cluster.start(1, 2)
    wal = cluster.data(0) / "etcd/member/wal"
    eventually(
        "its first entries", lambda: any(machine_name(2).encode() in log.read_bytes() for log in wal.glob("*.wal"))
    )
    cluster.crash()
    shutil.rmtree(cluster.data(2))
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    assert "rejoins as a learner" not in cluster.said(0)


def test_no_run_begins_while_a_member_has_missed_the_founding_of_etcd(
    machines: Callable[..., Machines], endless: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    held, program = hold_etcd(tmp_path)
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
    cluster.vouch_for_log("a store is empty")
    cluster.await_tick(saved + 20, "saved_tick")


def test_new_machines_begin_no_run_beside_the_snapshots_of_their_cluster(
    machines: Callable[..., Machines], endless: Path, tmp_path: Path
) -> None:
    cluster = machines(endless, 3, tick_ms=20, threads=1, snapshots=tmp_path / "shared")
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    cluster.order("stop")
    cluster.await_exit()
    cluster.forget_disks()
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    (cluster.cluster / "begun").unlink()
    cluster.start(0, 1, 2)
    assert_no_tick_because(cluster, f"delete {tmp_path}/shared/begun-")
    assert (tmp_path / "shared/final").exists()

    cluster.crash()
    next((tmp_path / "shared").glob("begun-*")).unlink()
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
