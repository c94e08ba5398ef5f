"""An input that an amendment adds has the trial of a live one, and a run that has halted can be amended."""

import pytest
from cluster import tickgrid
from fires import CALM, write_scenario
from hotspot import spot, steady_fire
from snapshots import ENDLESS, SEAM, succeed, write_inputs
from test_amend import ask_to_amend, inputs_of
from test_failing_trials import BRITTLE, REASONS

HUGE = {"tick": 0, "input": {"spot": spot((0, 5 * SEAM, 5 * SEAM, 9000, 0), (ENDLESS, 5 * SEAM, 5 * SEAM, 9000, 0))}}


def assert_refused(cluster, line, reason):
    old = cluster.await_tick(3)
    answer = ask_to_amend(cluster, old["run"], {"add": [line]})
    assert answer.status == 400 and reason in answer.json()["detail"], answer.body
    assert cluster.await_tick(cluster.gateway.status()["tick"] + 3)["run"] == old["run"]


def test_one_that_breaks_the_model_is_refused(up, tmp_path):
    scenario = tmp_path / "brittle.toml"
    scenario.write_text('model = "brittle"\nseed = 0\nticks = 1000000\n[brittle]\n')
    cluster = up(scenario, 1, program=BRITTLE, tick_ms=20)
    for fault, reason in REASONS.items():
        assert_refused(cluster, {"tick": 2, "input": {"fault": fault}}, reason)


def test_one_that_cannot_fit_is_refused_live_and_at_rest(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, worker_memory="128MiB", tick_ms=20)
    assert_refused(cluster, HUGE, "make it smaller, or add workers")
    cluster.finish_after(5)
    told = tickgrid("amend", "--dir", cluster.run_dir, "--add", write_inputs(tmp_path / "huge", [HUGE]))
    assert told.returncode == 2 and "make it smaller, or add workers" in told.stderr


def test_an_ignition_that_starts_no_fire_is_refused(up, tmp_path):
    fire = dict(tick_s=30, weather=CALM, ignitions=[dict(x=50, y=50, radius_m=60)])
    scenario = write_scenario(tmp_path, 10_000, landscape=dict(generate="valleys", side_m=3000), **fire)
    firebreak = {"tick": 0, "input": {"kind": "firebreak", "line": [[5, 20], [35, 20]], "width_m": 300}}
    cluster = up(scenario, 1, tick_ms=20, inputs=write_inputs(tmp_path / "plan", [firebreak]))
    assert_refused(cluster, {"tick": 2, "input": {"kind": "ignite", "x": 20, "y": 20}}, "no fire")


@pytest.mark.parametrize("is_live", [True, False], ids=["live", "at rest"])
def test_a_run_that_has_had_no_generation_can_be_amended(up, tmp_path, is_live):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    options = dict(worker_memory="128MiB", tick_ms=20, inputs=write_inputs(tmp_path / "huge", [HUGE]))
    cluster = up(scenario, 1, **options)
    assert cluster.await_state("halted")["generation"] == 0
    assert inputs_of(cluster) == [HUGE]
    if not is_live:
        cluster.stop()
    succeed("amend", "--dir", cluster.run_dir, "--drop", 0)
    assert (cluster if is_live else up(scenario, 1, **options)).await_tick(3)["supersedes"]
