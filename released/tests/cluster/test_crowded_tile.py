"""A run in which one tile is sent over 256 MiB of messages in a tick is saved, and resumes."""

from contextlib import ExitStack
from pathlib import Path

from cluster import TICKGRID, Cluster

SINK = str(Path(TICKGRID).with_name("sink_model"))


def test_a_tile_may_be_sent_far_more_than_an_ordinary_chunk_holds(tmp_path):
    scenario = tmp_path / "sink.toml"
    scenario.write_text('model = "sink"\nseed = 0\nticks = 2\n[sink]\n')

    def run(ticks):
        with ExitStack() as stack:
            cluster = Cluster(scenario, 1, tmp_path, ticks=ticks, tick_ms=0, worker_memory="5GiB", program=SINK)
            stack.callback(cluster.crash)
            return cluster.finish()

    sent = run(1)[-1]["messages"]["sent"]
    resumed = run(2)[-1]
    assert (resumed["tick"], resumed["messages"]["applied"]) == (1, sent)
