"""The status does not blame sound stores."""

from hotspot import steady_fire


def test_a_crash_during_a_checkpoint_is_not_blamed_on_the_stores(up, tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    options = {"tick_ms": 100, "checkpoint_every": 5, "threads": 1}
    cluster = up(scenario, 2, **options)
    saved = cluster.await_tick(0, "saved_tick")["saved_tick"]
    # The next checkpoint is of the 50th tick after, and is ordered a few ticks ahead.
    crashed = cluster.await_tick(saved + 46)["tick"]
    cluster.crash()
    assert up(scenario, 2, **options).await_tick(crashed + 10)["reason_kind"] != "waiting_for_stores"
