"""What an amendment still cannot vouch for."""

import pytest
from cluster import tickgrid
from hotspot import steady_fire
from snapshots import ENDLESS, write_inputs
from test_amendment_trials import HUGE


@pytest.fixture
def text(tmp_path):
    return steady_fire(ENDLESS, radius=20).write(tmp_path).read_text()


@pytest.mark.xfail(shows="assert told.returncode", strict=False, reason="the stores do not know the workers' memory")
def test_an_input_that_the_workers_cannot_hold_is_not_added_to_their_stores(start, text, tmp_path):
    cluster = start(text, 1, tick_ms=20, worker_memory="128MiB")
    cluster.finish_after(5)
    huge = write_inputs(tmp_path / "huge.jsonl", [HUGE])
    told = tickgrid(
        "amend", "--stores", *cluster.run_dir.glob("stores/*"), "--add", huge, "--out", tmp_path / "amended"
    )
    assert told.returncode == 2
