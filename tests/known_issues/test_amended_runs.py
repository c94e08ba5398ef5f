"""What an amendment still cannot vouch for."""

import pytest
from cluster import tickgrid
from hotspot import steady_fire
from snapshots import ENDLESS, new_fire, succeed, write_inputs
from test_amendment_trials import HUGE
from test_upgrades import Build


@pytest.fixture
def text(tmp_path):
    return steady_fire(ENDLESS, radius=20).write(tmp_path).read_text()


@pytest.mark.xfail(shows="assert first_changed_tick", strict=False, reason="a forced upgrade leaves the mark as it was")
def test_a_forced_upgrade_lowers_the_first_changed_tick(start, text, tmp_path):
    cluster = start(text, 1, tick_ms=20, checkpoint_every=0)
    cluster.finish_after(20)
    late = write_inputs(tmp_path / "late.jsonl", [{"tick": 15, "input": new_fire(0)}])
    succeed("amend", "--dir", cluster.run_dir, "--add", late)
    other = Build(tmp_path / "other", changes_model=True)
    status = start(text, 1, tick_ms=20, program=other.path, force_upgrade=True).await_tick(20)
    first_changed_tick = status["supersedes"][0]["first_changed_tick"]
    assert first_changed_tick <= status["builds"][-1]["first_tick"]


@pytest.mark.xfail(shows="assert told.returncode", strict=False, reason="the stores do not know the workers' memory")
def test_an_input_that_the_workers_cannot_hold_is_not_added_to_their_stores(start, text, tmp_path):
    cluster = start(text, 1, tick_ms=20, worker_memory="128MiB")
    cluster.finish_after(5)
    huge = write_inputs(tmp_path / "huge.jsonl", [HUGE])
    told = tickgrid(
        "amend", "--stores", *cluster.run_dir.glob("stores/*"), "--add", huge, "--out", tmp_path / "amended"
    )
    assert told.returncode == 2
