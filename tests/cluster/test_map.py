"""The map page, in a real browser."""

import io
import json
import math
import os
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from osgeo import ogr
from PIL import Image

from cluster import TIMEOUT_S, tickgrid
from fires import CALM, Landscape, exported, write_scenario
from harness import golden
from harness.gateway import Gateway
from harness.local import ROOT, TICKGRID, frozen
from hotspot import steady_fire

WILDFIRE = ROOT / "examples/wildfire.toml"


def visit(cluster, script="visit.cjs", *words, state="running"):
    modules = Path(TICKGRID).parents[1] / "web/node_modules"
    cluster.await_status(f"the state {state}", lambda status: status["state"] == state)
    command = ["node", ROOT / "web/test" / script, cluster.gateway.url, *map(str, words)]
    subprocess.run(command, env={**os.environ, "NODE_PATH": str(modules)}, check=True, timeout=2 * TIMEOUT_S)


def test_the_page_finds_and_shows_any_model(up, tmp_path):
    visit(up(steady_fire(ticks=1_000_000).write(tmp_path), 3))


def test_the_page_sends_a_wildfire_its_inputs(up):
    cluster = up(WILDFIRE, 2)
    visit(cluster)
    inputs = [line["input"] for line in golden.parse_lines(cluster.gateway.get("/v1/inputs").body.decode())]
    assert [one["kind"] for one in inputs] == ["ignite", "firebreak", "wind"]
    assert (len(inputs[1]["line"]), inputs[2]["from_deg"]) == (3, 200)


def outline_in(path):
    """The properties of its first feature, and all of its features as one shape."""
    features = json.loads(path.read_text())["features"]
    shapes = ogr.Geometry(ogr.wkbGeometryCollection)
    for feature in features:
        shapes.AddGeometry(ogr.CreateGeometryFromJson(json.dumps(feature["geometry"])))
    area_ha = sum(feature["properties"]["area_ha"] for feature in features)
    return features[0]["properties"] | {"area_ha": round(area_ha, 2)}, shapes.Buffer(0)


def rim_in(path):
    """A longitude, a latitude and an age for each cell."""
    texts = [feature["properties"]["rim_ages"] for feature in json.loads(path.read_text())["features"]]
    rims = [np.array(re.findall(r"-?\d+", text), int).reshape(-1, 3) for text in texts]
    return np.unique(np.vstack([np.column_stack([rim[:, :2].cumsum(axis=0), rim[:, 2]]) for rim in rims]), axis=0)


def test_the_figures_and_downloads_of_any_time_agree_with_the_exports(up, tmp_path, own_cache):
    land = Landscape(tmp_path)
    scenario = land.scenario(land.layers(), ticks=90, start="2024-08-01T14:00-07:00")
    visit(up(scenario, 2, tick_ms=0, stay=True), "forecaster.cjs", 29, tmp_path, state="finished")
    for name, ticks, time in [("earlier", 30, "14:10"), ("last", 90, "14:30")]:
        folder = exported(tmp_path, "--scenario", scenario, f"--ticks={ticks}")["folder"]
        (facts, shape), (true_facts, true_shape) = map(
            outline_in, [tmp_path / f"{name}.geojson", folder / "perimeter.geojson"]
        )
        for key in ("tick", "time_s", "time", "start", "cut_off", "area_ha", "fire_age_s"):
            assert facts[key] == true_facts[key]
        assert true_shape.Buffer(1e-5).Contains(shape)
        ages, true_ages = map(rim_in, [tmp_path / f"{name}.geojson", folder / "perimeter.geojson"])
        assert len(ages) == len(true_ages) and np.abs(ages[:, None] - true_ages).max(axis=2).min(axis=1).max() <= 2
        # The page's outline cuts the corners of the cells.
        assert shape.SymDifference(true_shape).Area() < 0.05 * true_shape.Area()
        headline = (tmp_path / f"{name}.txt").read_text()
        assert f"1 Aug 2024, {time} GMT-7" in headline and "9.0 m/s from W" in headline
        hectares = float(re.search(r"([\d,.]+) ha", headline)[1].replace(",", ""))
        assert hectares == pytest.approx(true_facts["area_ha"], rel=0.005, abs=0.051)
    assert len(Image.open(tmp_path / "map.png").getcolors(1 << 24)) > 1000


def test_a_download_keeps_the_ages_of_a_converted_perimeter(up, tmp_path: Path, own_cache: None) -> None:
    land = Landscape(tmp_path)
    first = exported(tmp_path, "--scenario", land.scenario(land.layers(), ticks=15, start="2024-08-01T13:55-07:00"))
    perimeter = json.loads((first["folder"] / "perimeter.geojson").read_text())
    for feature in perimeter["features"]:
        feature["properties"]["time"] = "2024-08-01 14:09:00-07:00"
    (tmp_path / "first.geojson").write_text(json.dumps(perimeter))
    scenario = land.scenario(land.layers(), ticks=90, start="2024-08-01T14:00-07:00", ignitions="first.geojson")
    visit(up(scenario, 2, tick_ms=0, stay=True), "forecaster.cjs", 29, tmp_path, state="finished")
    true_ages = rim_in(exported(tmp_path, "--scenario", scenario, "--ticks=30")["folder"] / "perimeter.geojson")
    assert true_ages[:, 2].max() > 60
    np.testing.assert_allclose(np.sort(rim_in(tmp_path / "earlier.geojson")[:, 2]), np.sort(true_ages[:, 2]), atol=1)


def test_a_download_says_if_an_observation_has_corrected_it(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=6000)
    lit = [dict(x=100, y=100, radius_m=600)]
    scenario = write_scenario(tmp_path, 1_000_000, landscape=landscape, weather=CALM, ignitions=lit, tick_s=1)
    cluster = up(scenario, 1)
    cluster.await_tick(0)
    square = [[95, 95], [105, 95], [105, 105], [95, 105]]
    observed = cluster.gateway.add_input(dict(kind="observed", perimeter=[square], erase=True), "observed")
    cluster.await_tick(observed + 1)
    visit(cluster, "corrected.cjs", tmp_path / "files", observed - 1, observed)
    moments = [f"tick-{observed - 1}-corrected-in-{observed}", f"tick-{observed}"]
    assert all((tmp_path / f"files/map-{moment}.png").exists() for moment in moments)
    facts = [outline_in(tmp_path / f"files/perimeter-{moment}.geojson")[0] for moment in moments]
    assert [each.get("corrected_in_tick") for each in facts] == [observed, None]


def test_the_page_takes_tokens_over_https(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000).write(tmp_path), 3)
    cluster.start(0, 1, 2)
    visit(cluster, "tokens.cjs", cluster.token("read"), cluster.token("operator"))


@pytest.mark.parametrize(
    "case",
    [
        "dense_screen",
        "double_click",
        "keys",
        "wind_turned_back",
        "silent_gateway",
        "silent_queries",
        "another_run",
        "gateway_behind",
        "six_streams",
        "longitude_180",
    ],
)
def test_the_page_shows_what_is_so(up, tmp_path, case):
    landscape = dict(generate="uniform", fuel=102, side_m=30_000)
    settings = dict(landscape=landscape, weather=CALM, ignitions=[dict(x=500, y=500)], tick_s=1)
    visit(up(write_scenario(tmp_path, 1_000_000, **settings), 1), "truthful.cjs", case)


@pytest.mark.parametrize("check", ["firebreaks", "longIds", "phone"])
def test_the_page_is_legible(up, check):
    visit(up(WILDFIRE, 2), "appearance.cjs", check)


@pytest.mark.parametrize("signal", ["SIGKILL", "SIGSTOP"])
def test_the_page_outlives_the_gateway_that_served_it(up, signal):
    cluster = up(WILDFIRE, 2, gateways=2)
    cluster.await_state("running")
    first, second = cluster.processes("gateway")
    # With `up` frozen, a gateway that is killed stays away.
    with frozen([cluster.up.pid]):
        visit(cluster, "failover.cjs", first["pid"], signal)
    assert len(Gateway(second["url"]).get("/v1/inputs").body.splitlines()) == 1


def test_the_page_leaves_a_gateway_that_hears_no_leader(up, tmp_path):
    cluster = up(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 1, gateways=2)
    cluster.await_tick(0)
    assert tickgrid("pause", "--dir", cluster.run_dir).returncode == 0
    visit(cluster, "cut_off.cjs", state="halted")


@pytest.mark.parametrize("refusing", ["first", "second"])
def test_an_order_that_one_gateway_cannot_take_is_left_to_the_other(up, tmp_path, refusing):
    cluster = up(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 1, gateways=2)
    cluster.await_tick(0)
    assert tickgrid("pause", "--dir", cluster.run_dir).returncode == 0
    visit(cluster, "refused_order.cjs", refusing, state="halted")


def test_the_page_and_the_commands_show_an_unprotected_shard(up):
    cluster = up(WILDFIRE, 2, replicas=2)
    status = cluster.await_tick(0)
    assert (status["replicas"], status["unprotected_shards"]) == (2, 0)
    assert status["workers"][0]["shard"] == status["workers"][1]["shard"]
    with frozen([cluster.processes("worker")[0]["pid"]]):
        cluster.await_status("a shard to be unprotected", lambda status: status["unprotected_shards"] == 1)
        assert b"\ntickgrid_run_unprotected_shards 1\n" in cluster.gateway.get("/metrics").body
        assert "2 replicas, 1 shard unprotected\n" in tickgrid("status", "--dir", cluster.run_dir).stdout
        visit(cluster, "protection.cjs")


def test_map_tiles_show_a_small_fire_where_it_is_at_any_zoom(up):
    cluster = up(WILDFIRE, 2, tick_ms=0, ticks=30, stay=True)
    cluster.await_state("finished")
    place = cluster.gateway.get("/v1/model").json()["place"]
    assert place["crs"] == "EPSG:3857"
    cells = cluster.gateway.get("/v1/cells", x=0, y=0, width=place["width"], height=place["height"]).json()
    burning = [row[:2] for row in cells["rows"] if row[cells["columns"].index("fire")]]
    x, y = (sum(axis) / len(axis) + 0.5 for axis in zip(*burning))
    equator_m = 2 * math.pi * 6378137
    east = 0.5 + (place["west_m"] + x * place["cell_m"]) / equator_m
    south = 0.5 - (place["north_m"] - y * place["cell_m"]) / equator_m
    for zoom in (6, 10, 14, 18):
        (column, left), (row, top) = (divmod(int(share * (256 << zoom)), 256) for share in (east, south))
        tile = Image.open(io.BytesIO(cluster.gateway.get(f"/v1/tiles/fire/{zoom}/{column}/{row}.png").body))
        drawn = tile.getchannel("A").getbbox()
        assert drawn[0] - 1 <= left <= drawn[2] and drawn[1] - 1 <= top <= drawn[3], zoom
        assert zoom > 10 or drawn[2] - drawn[0] < 8
