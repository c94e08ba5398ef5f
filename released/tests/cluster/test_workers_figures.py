"""What the status says of each worker when its gateway has not seen the tick computed."""

import os
import signal

import pytest
from cluster import TIMEOUT_S
from hotspot import steady_fire


def at_rest(cluster):
    return cluster.await_status("the rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"] is not None)


def adds_up(status):
    workers = status["workers"]
    return sum(one["cells"] for one in workers) == status["cells"] > 0 and all(one["memory_bytes"] for one in workers)


@pytest.mark.parametrize("what", ["the run restarts", "the gateway restarts", "a worker leaves"])
def test_the_workers_of_a_paused_run_show_their_cells(up, tmp_path, what):
    scenario = steady_fire(1_000_000).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=50)
    cluster.await_tick(1)
    cluster.gateway.request_with_retries("POST", "/v1/pause")
    at_rest(cluster)
    if what == "the run restarts":
        cluster.up.send_signal(signal.SIGINT)
        cluster.up.wait(TIMEOUT_S)
        cluster = up(scenario, 2, tick_ms=50)
    elif what == "the gateway restarts":
        gateway = cluster.processes("gateway")
        os.kill(gateway[0]["pid"], signal.SIGKILL)
        cluster.await_status("the next gateway", lambda _: cluster.processes("gateway") != gateway)
    else:
        cluster.scale(1)
        cluster.await_status("one worker with every cell", lambda now: len(now["workers"]) == 1 and adds_up(now))
    assert adds_up(at_rest(cluster))
