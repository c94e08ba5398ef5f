"""The map page states only what it knows. The checks are in web/test/statements.cjs."""

import pytest
from fires import CALM, Landscape, write_scenario
from test_map import visit

ENDLESS = 1_000_000
GRASS, WATER = 102, 98
FORECAST = """time,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct
2024-08-01T14:00,2,260,4,5,6,30,60
2024-08-01T14:01,3.5,45,4,5,6,30,60
2024-08-02T14:00,1,180,4,5,6,30,60
"""


def plain(folder, **more):
    landscape = dict(generate="uniform", fuel=GRASS, side_m=30_000)
    return write_scenario(folder, ENDLESS, landscape=landscape, weather=CALM, tick_s=1, **more)


def burning_plain(folder):
    return plain(folder, ignitions=[dict(x=500, y=500)])


def test_the_wind_in_force_is_shown(up, tmp_path, own_cache):
    """On this landscape, true north is not quite the top of the map."""
    land = Landscape(tmp_path)
    (tmp_path / "weather.csv").write_text(FORECAST)
    cluster = up(land.scenario(land.layers(), ticks=40_000, weather="weather.csv", tick_s=2), 1)
    visit(cluster, "statements.cjs", "wind")


def test_an_ignition_in_a_lake_is_reported(up, tmp_path, own_cache):
    land = Landscape(tmp_path)
    land.values["fuel"][10:-10, 10:-10] = WATER
    scenario = write_scenario(tmp_path, ENDLESS, landscape=land.layers(), weather=CALM, tick_s=1)
    visit(up(scenario, 1), "statements.cjs", "lake")


def test_an_ignition_on_burnt_ground_is_reported(up, tmp_path):
    visit(up(plain(tmp_path), 1), "statements.cjs", "burnt_ground")


@pytest.mark.parametrize("case", ["cut_network", "empty_field"])
def test_an_input_arrives_or_is_refused(up, tmp_path, case):
    visit(up(plain(tmp_path), 1), "statements.cjs", case)


def test_the_last_figures_outlive_the_gateway(up, tmp_path):
    cluster = up(burning_plain(tmp_path), 1)
    cluster.await_tick(1)
    visit(cluster, "statements.cjs", "killed_gateway", str(cluster.processes("gateway")[0]["pid"]))


def test_a_finished_run_is_neither_paused_nor_resumed(up, tmp_path):
    visit(up(burning_plain(tmp_path), 1, ticks=5, stay=True), "statements.cjs", "finished", state="finished")


@pytest.mark.parametrize("case", ["edge", "pin_in_a_cut"])
def test_a_finished_fire_at_the_edge_is_described(up, tmp_path, case):
    landscape = dict(generate="uniform", fuel=GRASS, side_m=30_000)
    scenario = write_scenario(
        tmp_path, 200, landscape=landscape, weather=CALM, tick_s=40, ignitions=[dict(x=1.5, y=500)]
    )
    cluster = up(scenario, 1, tick_ms=0, stay=True)
    visit(cluster, "statements.cjs", case, state="finished")


@pytest.mark.parametrize("case", ["queued_wind", "double_confirmation", "small_screens"])
def test_a_paused_fire_can_be_steered_and_read(up, tmp_path, case):
    cluster = up(plain(tmp_path, ignitions=[dict(x=500, y=500, radius_m=3000)]), 1)
    cluster.await_tick(1)
    cluster.gateway.post("/v1/pause")
    visit(cluster, "statements.cjs", case, state="halted")
