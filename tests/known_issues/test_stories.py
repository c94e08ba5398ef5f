"""Bugs that a transcript shows, with nothing left to chance."""

from showing import assert_story_holds, known

DRAIN_BESIDE_A_CUT = """
start scenarios/one-fire.toml workers=3
run until Tick tick=10
drop worker0 -> worker1 *
drop worker1 -> worker0 *
run for 3s
forbid etcd commits Restart
drain worker2
run until worker2 exits
"""

SAVE_BESIDE_A_CUT = """
start scenarios/one-fire.toml workers=2 period=30s
run until Tick tick=1
drop worker1 -> store* *
save
run for 20s
expect gateway0 -> client Done
"""


@known("this is forbidden: etcd commits Restart", "K33: both ends of the path are evicted", strict=True)
def test_a_drain_beside_a_cut_path_costs_no_rollback(tmp_path):
    assert_story_holds(tmp_path, DRAIN_BESIDE_A_CUT)


@known("expect gateway0 -> client Done: 0 lines", "K36: tiles are handed over only in a tick", strict=True)
def test_a_save_waits_for_no_tick_though_a_worker_cannot_reach_the_stores(tmp_path):
    assert_story_holds(tmp_path, SAVE_BESIDE_A_CUT)
