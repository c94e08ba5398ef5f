"""A branch that is stopped before any worker has loaded it."""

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
