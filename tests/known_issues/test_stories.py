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

TAKEOVER_WHILE_LEAVING = """
start scenarios/one-fire.toml workers=1 coordinators=2
run until Tick tick=10
remove store0
remove store1
remove store2
terminate worker0
run for 3s

add-worker
run for 1s
crash coordinator0
run for 5s
expect no Tick
"""

GATEWAY_CUT_FROM_A_WORKER = """
start scenarios/one-fire.toml
run until Tick tick=10
drop gateway0 -> worker0 *
query 0 0 2000 2000
run for 10s
expect gateway0 -> client Cells
"""


@known("this is forbidden: etcd commits Restart", "K33: both ends of the path are evicted", strict=True)
def test_a_drain_beside_a_cut_path_costs_no_rollback(tmp_path):
    assert_story_holds(tmp_path, DRAIN_BESIDE_A_CUT)


@known("expect gateway0 -> client Done: 0 lines", "K36: tiles are handed over only in a tick", strict=True)
def test_a_save_waits_for_no_tick_though_a_worker_cannot_reach_the_stores(tmp_path):
    assert_story_holds(tmp_path, SAVE_BESIDE_A_CUT)


@known("expect no Tick: ", "K125: the log does not say that the cluster is leaving", strict=True)
def test_a_new_leader_knows_that_the_cluster_was_leaving(tmp_path):
    assert_story_holds(tmp_path, TAKEOVER_WHILE_LEAVING)


@known("client Cells: 0 lines", "no query is relayed, so /readyz is 503 while other windows are answered", strict=True)
def test_a_gateway_that_is_cut_from_one_worker_answers_every_window(tmp_path):
    assert_story_holds(tmp_path, GATEWAY_CUT_FROM_A_WORKER)
