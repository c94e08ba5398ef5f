"""What the map page says of earlier times, branches and troubles. The checks are in web/test/earlier.cjs."""

import json

import pytest
from cluster import tickgrid
from fires import CALM, write_scenario
from test_map import visit
from test_map_statements import GRASS, burning_plain, plain


def slow_fire(folder, ticks=200, ignitions=(dict(x=500.5, y=500.5),)):
    landscape = dict(generate="uniform", fuel=GRASS, side_m=30_000)
    settings = dict(landscape=landscape, weather=CALM, tick_s=40, cell_m=10, smoke=dict(g_per_kg=0))
    return write_scenario(folder, ticks, ignitions=list(ignitions), **settings)


def finished(up, scenario, **options):
    return up(scenario, 1, tick_ms=0, stay=True, **options)


def test_a_late_run_and_a_silent_store_are_shown(up, tmp_path):
    cluster = up(burning_plain(tmp_path), 1)
    cluster.await_tick(1, "saved_tick")
    visit(cluster, "earlier.cjs", "troubles", cluster.processes("store")[0]["pid"])


@pytest.mark.parametrize("case", ["front", "gateway_down"])
def test_the_card_and_the_headline_are_of_the_time_that_is_drawn(up, tmp_path, case):
    visit(finished(up, slow_fire(tmp_path)), "earlier.cjs", case, state="finished")


def test_young_fires_show_on_a_coarse_map_of_an_earlier_time(up, tmp_path):
    ignitions = [dict(x=x, y=1500, time_s=time_s) for x, time_s in [(700, 0), (1500, 400), (2300, 780)]]
    visit(finished(up, slow_fire(tmp_path, ignitions=ignitions)), "earlier.cjs", "young_fires", state="finished")


def test_an_early_perimeter_has_its_own_resolution(up, tmp_path):
    ignitions = [dict(x=500, y=500), dict(x=2998.5, y=2900, time_s=4000)]
    visit(finished(up, slow_fire(tmp_path, ignitions=ignitions)), "earlier.cjs", "early_perimeter", state="finished")


@pytest.mark.parametrize("case", ["link_ahead", "two_ignitions"])
def test_a_paused_run_is_followed_when_it_goes_on(up, tmp_path, case):
    cluster = up(plain(tmp_path, ignitions=[dict(x=500, y=500, radius_m=900)]), 1)
    cluster.await_tick(1)
    last = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_tick(last)
    visit(cluster, "earlier.cjs", case, state="halted")


def test_a_branch_is_named_and_has_its_earlier_areas(up, tmp_path):
    first = finished(up, slow_fire(tmp_path), ticks=50)
    first.await_tick(49, "saved_tick")
    hectares = first.stream(20)[20]["totals"]["burnt_cells"] / 100
    tickgrid("snapshot", "--url", first.gateway.url, "--out", tmp_path / "snapshot", check=True)
    first.crash()
    branch = finished(up, tmp_path / "snapshot/scenario-copy", from_=tmp_path / "snapshot", name="branch")
    visit(branch, "earlier.cjs", "branch", f"{round(hectares, 1):g}", state="finished")


def test_a_branch_tells_of_the_inputs_that_it_inherits(up, tmp_path):
    line = {"tick": 60, "input": {"kind": "firebreak", "line": [[520, 400], [520, 600]], "width_m": 20}}
    (tmp_path / "inputs.jsonl").write_text(json.dumps(line))
    first = finished(up, slow_fire(tmp_path), ticks=50, inputs=tmp_path / "inputs.jsonl")
    first.await_tick(49, "saved_tick")
    tickgrid("snapshot", "--url", first.gateway.url, "--out", tmp_path / "snapshot", check=True)
    (tmp_path / "inputs.jsonl").write_text("")
    branch = tickgrid("reference", "--from", tmp_path / "snapshot", "--inputs", tmp_path / "inputs.jsonl", check=True)
    assert "has inputs for later ticks, from tick 60 on" in branch.stderr
