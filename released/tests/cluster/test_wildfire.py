"""A fire on a cluster: the same bits whatever happens, and what forecasters get out of it."""

import json
import os
import shutil
import signal
import subprocess

import numpy as np
import pytest
import tickgrid as client
from cluster import assert_complete, assert_moved, assert_published, tickgrid
from fires import CALM, CROWN_UNITS, Landscape, data_folder, exported, write_scenario
from harness import golden
from harness.local import ROOT, victim
from osgeo import ogr

pytestmark = pytest.mark.usefixtures("own_cache")

ENDLESS = 100_000


@pytest.fixture
def land(tmp_path):
    return Landscape(tmp_path)


def logged_inputs(cluster):
    log = cluster.folder / "inputs"
    log.write_bytes(cluster.gateway.get("/v1/inputs").body)
    return log


def assert_same_rasters(ours, theirs):
    for field in ("fire", "arrival_s", "flame_m", "intensity_kw_m", "pm25", "spread_m_min", "fire_type"):
        assert ours[field].GetMetadata() == theirs[field].GetMetadata()
        assert np.array_equal(ours[field].ReadAsArray(), theirs[field].ReadAsArray()), field


def test_the_demo_is_the_same_with_every_instruction_set():
    def run(level):
        return tickgrid(
            "reference", ROOT / "examples/wildfire.toml", "--ticks", 200, env=os.environ | {"TICKGRID_SIMD": level}
        )

    outputs = {run(level).stdout for level in ("sse2", "avx2", "avx512")}
    assert len(outputs) == 1
    assert json.loads(outputs.pop().splitlines()[-1])["totals"]["cells"] > 10_000


@pytest.mark.sanitized
def test_inputs_moves_and_deaths_change_nothing(up, land):
    scenario = land.scenario(land.layers(), ticks=ENDLESS, cell_m=5, tick_s=2)
    cluster = up(scenario, 3, tick_ms=10, repartition_every=0.3, checkpoint_every=0.5)
    run = client.Run(cluster.gateway.url, patience_s=240)
    run.ignite(600, 200, radius_m=40)
    run.firebreak([(330, 0), (310, 779)], width_m=20)
    cluster.await_tick(60)
    # The new worker has no pages, and one of the two processes that hold them is gone.
    for role in ("coordinator", "worker"):
        os.kill(victim(cluster, role)["pid"], signal.SIGKILL)
    records = cluster.await_records(max(run.wind(12, 20) + 100, cluster.await_move()))
    assert_moved(records)
    assert records[-1]["generation"] > records[0]["generation"]
    ticks = max(record["tick"] for record in records) + 1
    assert_published(records, golden.reference(scenario, "--ticks", ticks, "--inputs", logged_inputs(cluster)))


def test_the_days_news_replays_exactly_through_moves_and_a_death(up, land):
    trees = land.values["canopy_cover"] > 0
    land.values |= dict(canopy_base_height=trees * 5, canopy_bulk_density=trees * 25)
    winds = land.write("winds.tif", 6 + np.indices((3, 13, 15)).sum(axis=0) % 5, plot_m=300)
    weather = CALM | dict(wind_m_s=winds, wind_from_deg=290, band_s=200)
    layers = land.layers() | CROWN_UNITS
    scenario = land.scenario(layers, ticks=ENDLESS, weather=weather, tick_s=4, embers=dict(delay_s=60))
    cluster = up(scenario, 3, tick_ms=10, repartition_every=0.3, checkpoint_every=0.5)
    run = client.Run(cluster.gateway.url, patience_s=240)
    cluster.await_tick(run.wind(12, 20) + 60)
    ring = [land.lon_lat(*plot) for plot in [(38, 63), (44, 63), (44, 68), (38, 68), (38, 63)]]
    observed = run.observe({"type": "Polygon", "coordinates": [ring]})
    os.kill(victim(cluster, "worker")["pid"], signal.SIGKILL)
    run.forecast("hour,wind_m_s,wind_from_deg,temp_c,rh_pct\n0,8,330,35,10\n", mherb_pct=30, mwoody_pct=60)
    records = cluster.stream(run.lift_wind() + 60)
    assert records[observed]["totals"]["burnt_cells"] == 18 * 15 < records[observed - 1]["totals"]["burnt_cells"]
    assert_published(records, golden.reference(scenario, "--ticks", len(records), "--inputs", logged_inputs(cluster)))


def test_a_small_fire_on_a_landscape_too_wide_for_the_workers_takes_an_observation(up, tmp_path):
    settings = dict(landscape=dict(generate="uniform", fuel=102, side_m=48_000), ignitions=[dict(x=9000, y=300)])
    scenario = write_scenario(tmp_path, ENDLESS, tick_s=2, cell_m=1, weather=CALM, **settings)
    cluster = up(scenario, 2, tick_ms=50, worker_memory="2GiB")
    cluster.await_tick(1)
    run = client.Run(cluster.gateway.url, patience_s=240)
    observed = run.observe([[[290, 290], [310, 290], [310, 310], [290, 310]]])
    records = cluster.stream(observed + 3)
    assert records[observed]["totals"]["burnt_cells"] == 20 * 20
    assert_published(records, golden.reference(scenario, "--ticks", len(records), "--inputs", logged_inputs(cluster)))


def test_a_perimeter_of_100_000_corners_is_logged_once_and_burns_as_it_would_whole(up, land):
    turns = np.linspace(0, 2 * np.pi, 100_000)
    reach = 0.009 + 0.005 * np.sin(300 * turns)
    ring = land.lon_lat(95, 65) + reach[:, None] * np.c_[np.cos(turns), np.sin(turns)]
    observed = {"kind": "observed", "perimeter": {"type": "Polygon", "coordinates": [ring.tolist()]}}
    scenario = land.scenario(land.layers(), ticks=ENDLESS, cell_m=3, tick_s=2, smoke=dict(g_per_kg=0))
    cluster = up(scenario, 2, tick_ms=50)
    cluster.await_tick(1)
    run = client.Run(cluster.gateway.url, patience_s=240)
    for bad, why in [
        (dict(kind="ignite"), "413"),
        (dict(perimeter=[ring + 1e6]), "400.*outside"),
        (dict(at=1), "400.*key"),
    ]:
        with pytest.raises(client.Refused, match=why):
            run.send(observed | bad)
    tick = run.send(observed, key="noon")
    os.kill(victim(cluster, "worker")["pid"], signal.SIGKILL)
    assert run.send(observed, key="noon") == tick
    records, log = cluster.stream(tick + 5), logged_inputs(cluster)
    cluster.crash()
    *parts, last = (json.loads(line)["input"]["kind"] for line in log.read_text().splitlines())
    assert (set(parts), last) == ({"part"}, "observed")
    (whole := land.folder / "whole.jsonl").write_text(json.dumps({"tick": tick, "input": observed}))
    for inputs in (log, whole):
        assert_published(records, expected := golden.reference(scenario, "--ticks", len(records), "--inputs", inputs))
    assert_published(
        up(scenario, 1, "planned", tick_ms=0, ticks=len(records), inputs=whole, stay=True).stream(tick + 5), expected
    )


def test_a_named_place_misses_no_tick_through_a_rollback_and_a_restart(up, land):
    plots = {"Cañón & Mill + 2": (42.1, 65.1), "Downwind": (70.1, 60.1), "Beyond": (500, 65)}
    features = [
        dict(type="Feature", properties={"NAME": name}, geometry=dict(type="Point", coordinates=land.lon_lat(*plot)))
        for name, plot in plots.items()
    ]
    (land.folder / "towns.geojson").write_text(json.dumps(dict(type="FeatureCollection", features=features)))
    scenario = land.scenario(land.layers(), ticks=ENDLESS, places="towns.geojson", tick_s=5)

    def histories_in(tick, cluster):
        run = client.Run(cluster.gateway.url, patience_s=240)
        assert run.places() == {"Cañón & Mill + 2": (126, 195), "Downwind": (210, 180)}
        return [run.place(name, min_tick=tick).sel(tick=slice(tick)) for name in run.places()]

    cluster = up(scenario, 2, tick_ms=5, repartition_every=0.3, checkpoint_every=0.5)
    before = cluster.await_tick(200, "saved_tick")
    for worker in cluster.processes("worker"):
        os.kill(worker["pid"], signal.SIGKILL)
    earlier = histories_in(tick := cluster.await_rollback(before), cluster)
    cluster.crash()
    later = histories_in(tick + 50, up(scenario, 1, tick_ms=5))
    then, now = (exported(land.folder, "--scenario", scenario, "--ticks", one + 1) for one in (200, tick + 50))
    for first, place in zip(earlier, later):
        assert place.pm25[: tick + 1].equals(first.pm25) and place.pm25.max() > 0
        for shown in (then["pm25"], now["pm25"]):
            reading = place.sel(tick=int(shown.GetMetadataItem("tick")))
            assert reading.pm25 == shown.ReadAsArray()[place.y, place.x]
            assert reading.time_s == float(shown.GetMetadataItem("time_s"))
    assert np.float32(later[0].arrival_s) == now["arrival_s"].ReadAsArray()[195, 126] > 0


def test_workers_need_neither_the_rasters_nor_gdal_nor_the_pages(up, land):
    scenario = land.scenario(land.layers(), ticks=ENDLESS)
    expected = golden.reference(scenario, "--ticks", 120)
    cluster = up(scenario, 1, tick_ms=0, ticks=20, stay=True)
    cluster.await_state("finished")
    cluster.stop()
    for raster in land.folder.glob("*.tif"):
        raster.unlink()
    shutil.rmtree(land.folder / "cache")

    copy = cluster.run_dir / "scenario-copy"
    whole = shutil.copytree(copy, land.folder / "whole")
    cluster = up(copy, 1, tick_ms=50, stay=True, environment={"TICKGRID_PYTHON": "/none"})
    before = cluster.await_tick(21)
    (copy / "imported.pages").unlink()
    os.kill(victim(cluster, "worker")["pid"], signal.SIGKILL)
    records = cluster.stream(max(119, cluster.await_rollback(before)))
    assert_complete(records[:120], expected)
    assert_complete(records, golden.reference(whole, "--ticks", len(records)))


def test_exports_lie_on_the_landscape_and_agree_wherever_they_come_from(up, land):
    scenario = land.scenario(land.layers())
    cluster = up(scenario, 2, tick_ms=0, stay=True)
    totals = cluster.stream(119)[-1]["totals"]
    cluster.await_state("finished")
    live = exported(land.folder, "--url", cluster.gateway.url)
    cluster.stop()
    assert_same_rasters(live, exported(land.folder, "--dir", cluster.run_dir))
    assert_same_rasters(live, exported(land.folder, "--scenario", scenario))

    info = json.loads(subprocess.check_output(["gdalinfo", "-json", live["folder"] / "arrival_s.tif"]))
    assert info["geoTransform"] == [land.WEST, 10, 0, land.NORTH, 0, -10]
    assert info["size"] == [450, 390] and 'ID["EPSG",32611]' in info["coordinateSystem"]["wkt"]
    assert info["metadata"][""]["time_s"] == "2400"
    arrival = live["arrival_s"].ReadAsArray()
    assert np.count_nonzero(arrival) == totals["burnt_cells"]
    assert 0 < arrival[195, 120] < 0.01
    assert not arrival[np.kron(land.values["fuel"], np.ones((3, 3))) == 98].any()

    assert "Polygon" in subprocess.check_output(
        ["ogrinfo", "-so", "-al", live["folder"] / "perimeter.geojson"], text=True
    )
    patches = json.loads((live["folder"] / "perimeter.geojson").read_text())["features"]
    assert sum(patch["properties"]["area_ha"] for patch in patches) == pytest.approx(totals["burnt_cells"] / 100)
    ignition = ogr.CreateGeometryFromWkt("POINT (%.8f %.8f)" % land.lon_lat(40.2, 65.2))
    assert any(ogr.CreateGeometryFromJson(json.dumps(patch["geometry"])).Contains(ignition) for patch in patches)


def test_a_live_grid_too_large_for_one_query_is_exported_whole(up, tmp_path):
    scar = {"perimeter": [[[100, 100], [2300, 100], [2300, 2300], [100, 2300]]]}
    landscape = dict(generate="uniform", fuel=2, side_m=24_000)
    scenario = write_scenario(
        tmp_path, ENDLESS, landscape=landscape, weather=CALM, ignitions=[scar], cell_m=10, tick_s=5
    )
    cluster = up(scenario, 2)
    cluster.await_tick(3)
    live = exported(tmp_path, "--dir", cluster.run_dir)
    tick = int(live["fire"].GetMetadata()["tick"])
    cluster.await_tick(tick + 3)
    assert np.count_nonzero(live["fire"].ReadAsArray()) > 1 << 22
    assert_same_rasters(live, exported(tmp_path, "--scenario", scenario, "--ticks", tick + 1))
    assert exported(tmp_path, "--dir", cluster.run_dir, "--step", 7)["fire"].RasterXSize == 343


def test_an_export_asks_for_less_when_a_worker_is_short_of_memory(up, tmp_path):
    scar = {"perimeter": [[[100, 100], [900, 100], [900, 900], [100, 900]]]}
    landscape = dict(generate="uniform", fuel=2, side_m=10_000)
    scenario = write_scenario(tmp_path, 3, landscape=landscape, weather=CALM, ignitions=[scar], cell_m=10, tick_s=5)
    cluster = up(scenario, 1, worker_memory="72MiB", stay=True)
    cluster.await_state("finished")
    assert cluster.gateway.request("GET", "/v1/cells?x=0&y=0&width=1000&height=1000").status == 503
    assert_same_rasters(exported(tmp_path, "--dir", cluster.run_dir), exported(tmp_path, "--scenario", scenario))


def test_the_python_client_carries_on_through_a_gateways_death(up, land, dead_address):
    cluster = up(land.scenario(land.layers(), ticks=ENDLESS, tick_s=5), 2, tick_ms=50)
    run = client.Run([f"http://{dead_address}", cluster.gateway.url], patience_s=480)
    lit = run.ignite(*run.cell_at(land.WEST + 4005, land.NORTH - 505))
    window = run.window(380, 30, 50, 40)
    assert window.tick >= lit and window.crs == land.CRS and window.pm25.units == "µg/m³"
    assert float(window.arrival_s.sel(x=land.WEST + 4005, y=land.NORTH - 505)) == pytest.approx(5 * lit, abs=0.01)
    assert run.cell_at_lon_lat(*land.lon_lat(141, 7)) == pytest.approx((423, 21), abs=0.05)
    with pytest.raises(client.Refused, match="from_deg"):
        run.wind(3, 400)

    records, enough, last = [], None, None
    for record in run.ticks(0):
        records.append(record)
        if record["tick"] == lit + 5:
            enough = max(149, cluster.await_tick(0)["tick"] + 50)
            os.kill(victim(cluster, "gateway")["pid"], signal.SIGKILL)
        if record["tick"] == enough:
            last = cluster.gateway.post("/v1/pause").json()["tick"]
        if record["tick"] == last:
            break
    assert [record["tick"] for record in records] == list(range(last + 1))
    assert int(run.window().active.sum()) == records[-1]["totals"]["cells"]
    with pytest.raises(client.Unavailable):
        client.Run(f"http://{dead_address}", patience_s=0.2).status()


def test_santa_ana_is_the_same_on_a_cluster(up, tmp_path):
    (tmp_path / "santa_ana_ca").symlink_to(data_folder() / "santa_ana_ca")
    shutil.copy(ROOT / "examples/santa-ana-ignitions.geojson", tmp_path)
    scenario = tmp_path / "santa-ana.toml"
    scenario.write_text((ROOT / "examples/santa-ana.toml").read_text().replace("cell_m = 1\n", "cell_m = 15\n"))
    records = up(scenario, 3, tick_ms=0, ticks=300, repartition_every=0.5).finish()
    assert_complete(records, golden.reference(scenario, "--ticks", 300))
    assert records[-1]["totals"]["burnt_cells"] > 1000


def test_a_wind_that_swings_quickly_burns_no_less_than_a_steady_one(tmp_path):
    """The fire is a sum of ellipses, and turning some of those cannot make it smaller (Brunn and Minkowski)."""

    def burnt_cells(swing_deg):
        headings = "hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n"
        lines = [f"{tick / 3600},10,{270 + swing_deg * (-1) ** tick},4,5,6,30,60\n" for tick in range(400)]
        (tmp_path / "wind.csv").write_text(headings + "".join(lines))
        scenario = write_scenario(
            tmp_path,
            400,
            tick_s=1,
            wind_height="midflame",
            landscape=dict(generate="uniform", fuel=4, side_m=9000),
            weather="wind.csv",
            ignitions=[dict(x=20, y=150)],
            embers=dict(per_hectare=0),
            smoke=dict(g_per_kg=0),
        )
        return golden.reference(scenario)[-1]["totals"]["burnt_cells"]

    assert burnt_cells(15) >= 0.97 * burnt_cells(0)


@pytest.mark.parametrize("wind_m_s, embers_per_hectare, short_s", [(4, 0, 1), (8, 0.5, 10)])
def test_arrival_times_do_not_depend_on_the_tick(tmp_path, wind_m_s, embers_per_hectare, short_s):
    def arrivals(tick_s):
        scenario = write_scenario(
            tmp_path,
            1800 // tick_s,
            tick_s=tick_s,
            cell_m=5,
            landscape=dict(generate="uniform", fuel=4, side_m=4000, slope_deg=20, aspect_deg=200),
            weather=CALM | dict(wind_m_s=wind_m_s, wind_from_deg=250),
            ignitions=[dict(x=200, y=400)],
            embers=dict(per_hectare=embers_per_hectare),
            smoke=dict(g_per_kg=0),
        )
        return exported(tmp_path, "--scenario", scenario)["arrival_s"].ReadAsArray()

    short, long = arrivals(short_s), arrivals(60)
    assert np.count_nonzero(short) > 10_000 and np.array_equal(short, long)
