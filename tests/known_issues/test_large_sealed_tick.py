"""The loss of a worker among others that have little memory left, while the balancer is at work."""

from showing import disc, kill_worker, known, logged


@known(r"assert not logged\(cluster, \"generation_over\"\)", "K160: a sealed tick sends more than its worker can keep")
def test_a_rebuild_outlasts_a_move_in_the_sealed_ticks(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 1620)), 8, recovery="rebuild", worker_memory="64MiB", tick_ms=5000, lead=5)
    before = cluster.await_tick(cluster.await_tick(0, "saved_tick")["tick"] + 1)
    kill_worker(cluster, 3)
    cluster.await_tick(before["runnable_tick"] + 2)
    assert not logged(cluster, "generation_over")
