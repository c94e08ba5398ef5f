"""Inputs keep coming while every node is told to stop."""

import itertools
import json
import os
import signal
from contextlib import suppress

from cluster import eventually
from harness.gateway import UNREACHABLE
from hotspot import steady_fire
from snapshots import ENDLESS, index_of, new_fire


def test_a_run_with_a_feed_of_inputs_leaves_a_final_snapshot(machines, tmp_path):
    def feed_until_all_have_exited():
        with suppress(*UNREACHABLE):
            headers = {"Idempotency-Key": next(keys)}
            statuses.append(cluster.gateway.request("POST", "/v1/inputs", json.dumps(new_fire(0)), headers).status)
        return all(node.poll() is not None for node in cluster.nodes.values())

    scenario, keys, statuses = steady_fire(ENDLESS, radius=40).write(tmp_path), map(str, itertools.count()), []
    cluster = machines(scenario, 3, tick_ms=20, threads=1, snapshots=tmp_path / "shared")
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    cluster.await_status("every worker", lambda status: len(status["workers"]) == 3)
    cluster.gateway.add_input(new_fire(0), "first")
    for node in cluster.nodes.values():
        node.terminate()
    eventually("the end", feed_until_all_have_exited)
    assert (tmp_path / "shared/final").exists(), "".join(map(cluster.said, cluster.nodes))
    assert index_of(tmp_path / "shared/final")["inputs"] > statuses.count(200)


def test_a_lone_worker_that_cannot_leave_does_not_end_the_inputs(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=40).write(tmp_path), 1, tick_ms=20, threads=1)
    cluster.await_tick(0)
    os.kill(cluster.processes("worker")[0]["pid"], signal.SIGTERM)
    cluster.await_status("it to be leaving", lambda status: any(worker["leaving"] for worker in status["workers"]))
    assert cluster.gateway.add_input(new_fire(0), "meanwhile") > 0
