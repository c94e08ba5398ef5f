"""What the status says of each worker before a gateway has seen a tick computed."""

import signal

import pytest
from cluster import PATIENCE_S, TINY


@pytest.mark.xfail(strict=False, reason="a worker's figures come only with a tick, and a paused run has none")
def test_the_workers_of_a_paused_run_that_is_started_again_show_their_cells(start):
    def at_rest(cluster):
        return cluster.await_status(
            "the rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"] is not None
        )

    cluster = start(TINY.read_text(), 1, tick_ms=200)
    cluster.await_tick(1)
    cluster.gateway.insist("POST", "/v1/pause")
    at_rest(cluster)
    cluster.up.send_signal(signal.SIGINT)
    cluster.up.wait(PATIENCE_S)
    status = at_rest(start(TINY.read_text(), 1, tick_ms=200))
    assert sum(worker["cells"] for worker in status["workers"]) == status["cells"] > 0
