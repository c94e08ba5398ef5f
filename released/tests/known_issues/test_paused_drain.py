"""A drain that costs more than is promised."""

import pytest
from cluster import TINY


@pytest.mark.xfail(
    shows="assert drained", strict=False, reason="tiles are handed over only between ticks, and a paused run has none"
)
def test_a_drain_of_a_paused_run_keeps_the_generation(start):
    cluster = start(TINY.read_text(), 2, tick_ms=200, threads=1)
    cluster.await_workers(2)
    cluster.await_tick(1)
    cluster.gateway.request_with_retries("POST", "/v1/pause", "")
    paused = cluster.await_status("the rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"])
    cluster.gateway.request_with_retries("POST", "/v1/workers/0/drain", "")
    drained = cluster.await_status("the drain", lambda now: [worker["id"] for worker in now["workers"]] == [1])
    assert drained["generation"] == paused["generation"]
