"""Clients that wait, though they need not."""

from showing import disc, known


@known("assert shown == resting", "K130: a large window is bound to the next tick once that is sealed")
def test_a_large_window_is_answered_from_the_published_tick(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 700)), 1, tick_ms=5000, lead=5)
    resting = cluster.await_tick(1)["tick"]
    window = dict(x=1047870, y=1047880, width=1400, height=1400, format="npy")
    shown = int(cluster.gateway.get("/v1/cells", **window).headers["Tickgrid-Tick"])
    assert shown == resting


@known("assert ticks <= 6", "K35: a slice has at most 4 MiB for each thread, whatever the period")
def test_a_drain_with_a_long_period_takes_few_ticks(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 1500), ember_rate=10), 2, threads=1, tick_ms=1000, use_all_workers=True)
    first = cluster.await_tick(1)["tick"]
    cluster.gateway.request_with_retries("POST", "/v1/workers/1/drain", "")
    ticks = (
        cluster.await_status("the drain", lambda now: len(now["workers"]) == 1 or now["tick"] > first + 7)["tick"]
        - first
    )
    assert ticks <= 6
