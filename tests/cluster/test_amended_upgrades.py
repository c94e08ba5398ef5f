"""A forced upgrade of an amended run that has yet to catch up."""

from hotspot import steady_fire
from snapshots import ENDLESS, new_fire, succeed, write_inputs
from test_upgrades import Build


def test_a_forced_upgrade_lowers_the_first_changed_tick(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0)
    cluster.finish_after(20)
    late = write_inputs(tmp_path / "late.jsonl", [{"tick": 15, "input": new_fire(0)}])
    succeed("amend", "--dir", cluster.run_dir, "--add", late)
    other = Build(tmp_path / "other", changes_model=True)
    status = up(scenario, 1, tick_ms=20, program=other.path, force_upgrade=True).await_tick(20)
    assert status["supersedes"][0]["first_changed_tick"] == status["builds"][-1]["first_tick"] < 15
