"""Losses of a worker that cost a rollback, though the run rebuilds."""

from showing import disc, kill_worker, known, within

ROLLS_BACK = "where True = rolls_back"


def rolls_back(cluster, worker):
    before = cluster.await_tick(0)
    kill_worker(cluster, worker)
    # The ticks of the reserve come whatever happens.
    beyond = before["runnable_tick"] + 1

    def is_settled(now):
        return now["generation"] > before["generation"] or now["tick"] > beyond or now["reason_kind"] == "out_of_memory"

    after = cluster.await_status("its cost", is_settled)
    return after["generation"] > before["generation"]


def save(cluster):
    cluster.gateway.request_with_retries("POST", "/v1/save", "")


@known(ROLLS_BACK, "K113: kept messages that fill their room hurry a save, but order none")
def test_a_loss_costs_no_rollback_however_long_the_interval_between_saves(start, tmp_path):
    scenario = disc(tmp_path, (0, 350), ember_rate=24_000, ember_reach=300)
    cluster = start(scenario, 2, recovery="rebuild", balance="off", worker_memory="64MiB", checkpoint_every=3600)
    cluster.await_tick(5)
    save(cluster)
    cluster.await_tick(cluster.await_tick(0)["tick"] + 100)
    assert not rolls_back(cluster, 1)


@known(ROLLS_BACK, "K114: a crew that waits for a tick to be due is taken to have stalled")
def test_a_rebuild_waits_for_a_tick_that_is_not_yet_due(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 1620)), 8, recovery="rebuild", worker_memory="64MiB", tick_ms=5000, lead=5)
    saved = cluster.await_tick(0, "saved_tick")
    cluster.await_tick(saved["tick"] + 1)
    assert not rolls_back(cluster, 3)


@known(ROLLS_BACK, "K116: a worker that joined after the saved tick cannot be in a crew")
def test_workers_that_have_just_joined_rebuild_a_shard(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 200)), 1, recovery="rebuild", checkpoint_every=3600, use_all_workers=True)
    cluster.await_tick(5)
    save(cluster)
    cluster.scale(2)
    within(20, lambda: any(one["state"] == "done" for one in cluster.gateway.get("/v1/moves").json()["moves"]))
    assert not rolls_back(cluster, 0)
