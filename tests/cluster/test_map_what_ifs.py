"""What the map says of what-ifs, and of forecasts that have grown old. The checks are in web/test/what_ifs.cjs."""

import json

import pytest
from odds import feature, grass_fire, write_features, write_towns
from test_map import visit
from test_map_forecasts import BREAK, at_rest, computed

pytestmark = pytest.mark.usefixtures("own_cache")


@pytest.mark.parametrize("case", ["tried_lines", "too_late", "from_the_present", "cancelled", "phone"])
def test_a_what_if_is_never_taken_for_the_run(up, tmp_path, case):
    visit(at_rest(up, tmp_path), "what_ifs.cjs", case, state="finished")


def test_a_what_if_that_begins_after_the_forecasts_end_is_refused(up, tmp_path):
    gateway = at_rest(up, tmp_path).gateway
    late = computed(gateway, dict(hours=0.1, inputs=[BREAK | {"tick": 16}]))
    assert late["state"] == "failed" and "begins after the forecast ends" in late["reason"]
    partly = computed(gateway, dict(hours=0.1, inputs=[BREAK | {"tick": 15}, BREAK | {"tick": 16}]))
    assert partly["state"] == "done" and "warning: the forecast ends before 1 of the added inputs" in partly["warnings"]


def test_no_forecast_is_ordered_from_a_gateway_that_hears_no_leader(up, tmp_path):
    cluster = up(grass_fire(tmp_path, 100_000, tick_s=10), 1, gateways=2)
    cluster.await_tick(0)
    cluster.gateway.post("/v1/pause")
    visit(cluster, "what_ifs.cjs", "cut_off", state="halted")


def test_a_forecast_that_the_run_has_passed_says_so(up, tmp_path):
    cluster = up(grass_fire(tmp_path, 100_000, tick_s=10), 1)
    cluster.await_tick(0)
    cluster.gateway.post("/v1/pause")
    rest = cluster.await_status("the rest", lambda status: status["at_rest"])["tick"]
    for _ in range(3):
        forecast = computed(cluster.gateway, dict(hours=0.01, places=json.loads(write_towns(tmp_path).read_text())))
        assert forecast["state"] == "done", forecast
    cluster.gateway.post("/v1/resume")
    cluster.await_tick(rest + 5)
    visit(cluster, "what_ifs.cjs", "passed")


def test_the_card_of_a_town_that_the_fire_has_come_near_gives_one_answer(up, tmp_path):
    cluster = at_rest(up, tmp_path)
    towns = write_features(tmp_path / "towns.geojson", feature("Beside", "Point", (20.5, 128.5)))
    assert computed(cluster.gateway, dict(hours=0.1, places=json.loads(towns.read_text())))["state"] == "done"
    visit(cluster, "what_ifs.cjs", "town_nearby", state="finished")


def test_a_warning_about_one_of_two_fires_names_it(up, tmp_path):
    cluster = up(grass_fire(tmp_path, 100_000, tick_s=10, ignitions=[dict(x=150, y=140)]), 1)
    cluster.await_tick(0)
    cluster.await_tick(cluster.gateway.add_input(dict(kind="wind", speed_m_s=0, from_deg=90, hold=True), "calm"))
    cluster.gateway.post("/v1/pause")
    lines = [{"input": dict(kind="lift_wind")}, {"input": dict(kind="ignite", x=298, y=20)}]
    wind, edge = sorted(computed(cluster.gateway, dict(hours=0.2, inputs=lines))["warnings"])
    assert wind.startswith("warning: without the what-if, a live wind still blows")
    assert edge.startswith("with the what-if, the perimeter is cut off")
