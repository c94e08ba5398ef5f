"""A run in which one tile is sent over 256 MiB of messages in a tick cannot be saved."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster import PATIENCE_S, TICKGRID, Cluster

SINK = str(Path(TICKGRID).with_name("sink_model"))


@pytest.mark.xfail(strict=False, reason="all the messages for one tile go into one chunk, which holds 256 MiB")
def test_a_tile_may_be_sent_more_than_a_chunk_holds(tmp_path):
    scenario = tmp_path / "sink.toml"
    scenario.write_text('model = "sink"\nseed = 0\nticks = 1\n[sink]\n')
    with ExitStack() as stack:
        cluster = Cluster(scenario, 1, tmp_path, tick_ms=0, worker_memory="5GiB", program=SINK)
        stack.callback(cluster.crash)
        assert cluster.up.wait(PATIENCE_S) == 0, (tmp_path / "stderr").read_text()
