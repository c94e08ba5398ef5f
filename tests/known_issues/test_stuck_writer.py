"""A writer of snapshots that is frozen or cut off keeps the folder's lock from the others."""

from hotspot import steady_fire
from showing import ENDLESS, known, some_machines, within
from test_signals import barred


@known("there is no final snapshot", "K158: nobody takes the lock from a writer that gets nowhere", strict=True)
def test_a_writer_that_is_stuck_with_the_lock_costs_no_final_snapshot(tmp_path):
    scenario, shared = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared"
    # The test holds the locks as that writer would.
    with barred(shared), some_machines(scenario, 3, tmp_path, tick_ms=20, snapshots=shared) as cluster:
        cluster.start(0, 1, 2)
        cluster.await_tick(5)
        cluster.order("stop")
        assert within(20, (shared / "final").exists), "there is no final snapshot"
