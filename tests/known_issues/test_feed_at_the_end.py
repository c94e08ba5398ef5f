"""Inputs keep coming while every node is told to stop."""

import itertools
import json
import time
from contextlib import suppress

import pytest
from cluster import eventually
from harness.gateway import UNREACHABLE
from hotspot import steady_fire
from machines import Machines
from snapshots import ENDLESS, new_fire


@pytest.mark.xfail(strict=False, reason="the run takes inputs after its last snapshot, which is then not final")
def test_a_run_with_a_feed_of_inputs_leaves_a_final_snapshot(tmp_path):
    def feed_until_all_have_exited():
        with suppress(*UNREACHABLE):
            cluster.gateway.request("POST", "/v1/inputs", json.dumps(new_fire(0)), {"Idempotency-Key": next(keys)})
        time.sleep(0.2)
        return all(node.poll() is not None for node in cluster.nodes.values())

    scenario, keys = steady_fire(ENDLESS, radius=40).write(tmp_path), map(str, itertools.count())
    cluster = Machines(scenario, 3, tmp_path, tick_ms=20, threads=1, snapshots=tmp_path / "shared")
    try:
        cluster.start(0, 1, 2)
        cluster.await_tick(0)
        for node in cluster.nodes.values():
            node.terminate()
        eventually("the end", feed_until_all_have_exited)
        assert (tmp_path / "shared/final").exists(), "".join(map(cluster.said, cluster.nodes))
    finally:
        cluster.crash()
        cluster.forget_disks()
