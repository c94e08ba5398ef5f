"""A branch that is stopped before any worker has loaded it."""

import pytest
from cluster import eventually
from hotspot import steady_fire


def test_its_nodes_exit_and_leave_a_final_snapshot(up, machines, tmp_path):
    scenario = steady_fire(1_000_000, radius=20).write(tmp_path)
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=tmp_path / "first").finish()
    branch = machines(scenario, 3, from_=tmp_path / "first/final", snapshots=tmp_path / "second")
    branch.start(0, 1, 2, workers=0)
    branch.await_tick(9, "saved_tick")
    branch.order("stop")
    branch.await_exit(0, 1, 2)
    up(scenario, 1, name="third", tick_ms=0, ticks=15, from_=tmp_path / "second/final").finish()


@pytest.mark.parametrize("is_marked", [False, True], ids=["unmarked", "marked"])
def test_it_goes_on_once_its_workers_come(up, machines, tmp_path, is_marked):
    scenario = steady_fire(1_000_000, radius=20).write(tmp_path)
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=tmp_path / "first").finish()
    branch = machines(scenario, 3, from_=tmp_path / "first/final", tick_ms=20, threads=1)
    branch.start(0, 1, 2, workers=0)
    run = branch.await_tick(9, "saved_tick")["run"]
    branch.order("stop")
    branch.await_exit()
    marks = [folder / "begun" for folder in (branch.cluster, *map(branch.data, range(3)))]
    assert not any(mark.exists() for mark in marks)
    for mark in marks if is_marked else []:
        mark.write_text(run)

    branch.start(0, 1, 2)
    status = branch.await_status("a verdict", lambda now: "had begun" in now["reason"] or (now["tick"] or 0) > 15)
    assert "had begun" not in status["reason"] and status["run"] == run


def test_the_mark_of_another_run_keeps_it_from_beginning(up, machines, tmp_path):
    scenario = steady_fire(1_000_000, radius=20).write(tmp_path)
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=tmp_path / "first").finish()
    branch = machines(scenario, 4, from_=tmp_path / "first/final", tick_ms=20, threads=1)
    branch.data(3).mkdir(mode=0o700)
    (branch.data(3) / "begun").write_text("0123456789abcdef")
    branch.start(3)
    eventually("its roles to start", lambda: "is machine 3" in branch.said(3))
    branch.start(0, 1, 2)
    status = branch.await_status("a verdict", lambda now: "had begun" in now["reason"] or now["generation"])
    assert not status["generation"]
