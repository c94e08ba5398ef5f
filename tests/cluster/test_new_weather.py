"""New gridded weather gives the fire that it would in a scenario, however it comes. See journal/new-weather.md."""

import json
import os
import signal

import numpy as np
import pytest
import tickgrid as client
import xarray
from cluster import TIMEOUT_S, assert_published, tickgrid
from fires import CALM, Landscape, exported, toml, write_scenario
from harness import golden
from harness.local import TICKGRID, victim
from osgeo import gdal
from test_producers import MOISTURES, Producer
from test_wildfire import ENDLESS, logged_inputs

pytestmark = pytest.mark.usefixtures("own_cache")

START = "2024-08-01T12:00Z"
LIVE = dict(mherb_pct=30, mwoody_pct=60)
STEADY = CALM | dict(wind_m_s=5, wind_from_deg=300)
ONE_WIND = dict(wind_m_s=4, wind_from_deg=200)


def succeeds(*words):
    done = tickgrid(*words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def records(*words):
    return [json.loads(line) for line in succeeds("reference", *words).splitlines()]


def log_of(folder, *inputs):
    (folder / "log").write_text("".join(json.dumps(dict(tick=tick, input=one)) + "\n" for tick, one in inputs))
    return folder / "log"


def settings_file(folder, **weather):
    (folder / "new.toml").write_text("".join(f"{key} = {toml(value)}\n" for key, value in weather.items()))
    return folder / "new.toml"


def snapshot_of(scenario, ticks):
    run, snapshot = scenario.parent / "run", scenario.parent / "snapshot"
    succeeds("up", scenario, "--dir", run, "--workers", 1, "--tick-ms", 0, "--ticks", ticks, "--listen", "127.0.0.1:0")
    succeeds("snapshot", "--dir", run, "--out", snapshot)
    return snapshot


def printed(snapshot, *files):
    return json.loads(succeeds("weather", "--from", snapshot, "--print", *files))


def gusty(land, name, least, most, bands=4, plots=4):
    values = np.random.default_rng(list(name.encode())).uniform(least, most, (bands, 132 // plots, 152 // plots))
    return land.write(f"{name}.tif", values, plot_m=30 * plots)


def gusty_winds(land, **size):
    return dict(wind_mph=gusty(land, "mph", 5, 25, **size), wind_from_deg=gusty(land, "from", 200, 330, **size))


def gusty_fuels(land, **size):
    return {key: gusty(land, key, 3, 9, **size) for key in ("m1_pct", "m10_pct", "m100_pct")}


def era5(land, path, hours, **how):
    """As the Copernicus service has saved it since 2024, but finer."""
    lon, lat = np.arange(-117.7, -117.3, 0.01), np.arange(33.9, 33.6, -0.01)
    times = np.datetime64("2024-08-01T11:00", "ns") + np.arange(hours) * np.timedelta64(1, "h")
    luck, axes = np.random.default_rng(1), ("valid_time", "latitude", "longitude")
    labels = dict(units="m s**-1", standard_name="unknown", GRIB_stepType="instant", GRIB_gridType="regular_ll")
    winds = {
        f"{half}10": (
            axes,
            luck.uniform(2, 7, (hours, len(lat), len(lon))).astype("f4"),
            labels | dict(long_name=f"10 metre {half.upper()} wind component"),
        )
        for half in "uv"
    }
    coordinates = dict(
        valid_time=("valid_time", times, dict(standard_name="time")),
        latitude=("latitude", lat, dict(units="degrees_north", standard_name="latitude")),
        longitude=("longitude", lon, dict(units="degrees_east", standard_name="longitude")),
    )
    xarray.Dataset(winds, coordinates, dict(Conventions="CF-1.7")).to_netcdf(land.folder / path, **how)
    return path


def test_files_that_come_at_the_start_give_the_bits_of_a_scenario_that_names_them(tmp_path):
    producer = Producer(tmp_path)
    land = producer.land

    def scenario(weather, **more):
        return land.scenario(land.layers(), ticks=200, weather=weather, start=START, **more)

    snapshot = snapshot_of(scenario(STEADY), 1)
    rasters = gusty_winds(land) | gusty_fuels(land) | dict(band_s=1000, mherb_pct=45, mwoody_pct=70)
    hrrr = [producer.hrrr(hour, factor) for hour, factor in [(13, 0.5), (11, 0.2), (12, 1)]]
    for weather, files in [
        (rasters, [settings_file(tmp_path, **rasters, first_band_s=0)]),
        (MOISTURES | dict(wind=hrrr), [tmp_path / name for name in hrrr]),
        (MOISTURES | dict(wind=era5(land, "era5.nc", 3)), [tmp_path / "era5.nc"]),
    ]:
        log = log_of(tmp_path, (0, printed(snapshot, *files)))
        assert records(scenario(STEADY), "--inputs", log) == records(scenario(weather))
    varied = dict(variation=dict(from_tick=70, wind_factor=1.2, wind_turn_deg=15, moisture_factor=0.8))
    log = log_of(tmp_path, (0, printed(snapshot, tmp_path / "new.toml")))
    assert records(scenario(STEADY, **varied), "--inputs", log) == records(scenario(rasters, **varied))


def test_new_winds_leave_the_past_and_the_moistures_as_they_were(tmp_path):
    land = Landscape(tmp_path)
    fuels, winds = gusty_fuels(land) | LIVE | dict(band_s=1000), gusty_winds(land)
    scenario = land.scenario(land.layers(), ticks=200, weather=fuels | ONE_WIND, start=START)
    before, snapshot = records(scenario), snapshot_of(scenario, 75)

    def branch(**weather):
        return records("--from", snapshot, "--weather", settings_file(tmp_path, **weather, first_band_s=0))

    only_winds = branch(**winds, band_s=1000)
    assert only_winds == branch(**winds | fuels) != before[75:]
    news = printed(snapshot, tmp_path / "new.toml")
    assert records(scenario, "--inputs", log_of(tmp_path, (75, news))) == before[:75] + only_winds
    for later in (dict(from_s=2400), {"from": "2024-08-01T05:40-07:00"}):
        delayed = branch(**winds | fuels | later)
        assert delayed[:44] == before[75:119] and delayed[-1] != before[-1]


def test_a_forecast_takes_weather_in_place_of_that_which_is_to_come(tmp_path):
    land = Landscape(tmp_path)
    scenario = land.scenario(land.layers(), ticks=100, weather=STEADY, start=START)
    pending = log_of(tmp_path, (30, dict(kind="forecast", bands=[ONE_WIND])))
    succeeds("up", scenario, "--dir", tmp_path / "run", "--tick-ms", 0, "--ticks", 20, "--inputs", pending)
    headings = "\ufeffTime,Wind from (°),wind_km_h," + ",".join(MOISTURES)
    (table := tmp_path / "new.csv").write_bytes(f"{headings}\r\n2024-08-01T12:00Z,180,20,4,5,6,30,60\r\n".encode())
    digests = set()
    for name, weather in [("table", table), ("era5", tmp_path / era5(land, "era5.nc", 4))]:
        client.forecast(tmp_path / "run", ticks=100, weather=weather, out=(out := tmp_path / name), program=TICKGRID)
        inputs = out / "forecast_inputs.jsonl"
        assert {json.loads(line)["tick"] for line in inputs.read_text().splitlines()} == {20, 30}
        digests.add(digest := json.loads((out / "forecast.json").read_text())["digest"])
        assert records(scenario, "--inputs", inputs)[-1]["digest"] == digest
        lines = [json.loads(line) for line in inputs.read_text().splitlines()]
        news = lines[0]["input"]
        assert (lines[-1]["tick"], lines[-1]["input"]) == (30, news)
        assert records(scenario, "--inputs", log_of(tmp_path, (20, news), (30, news)))[-1]["digest"] == digest
        alone = exported(tmp_path, "--scenario", scenario, "--inputs", log_of(tmp_path, (20, news)))["arrival_s"]
        # Any new period of weather, even an equal one, moves the front a little. So only the digest above is exact.
        got, right = (one.ReadAsArray() > 0 for one in (gdal.Open(str(out / "arrival_s.tif")), alone))
        assert (got & right).sum() > 0.97 * (got | right).sum()
    assert len(digests | {records(scenario)[-1]["digest"]}) == 3


def test_large_live_weather_survives_a_crash_and_a_rescue_from_the_stores(up, tmp_path):
    land = Landscape(tmp_path)
    size = dict(bands=12, plots=2)
    files = settings_file(
        tmp_path, **gusty_winds(land, **size) | gusty_fuels(land, **size), band_s=36_000, first_band_s=0
    )
    scenario = land.scenario(land.layers(), ticks=ENDLESS, weather=STEADY, tick_s=4)
    cluster = up(scenario, 2, tick_ms=50)
    cluster.await_tick(5)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    tick = client.send_weather(run, files, program=TICKGRID)
    os.kill(victim(cluster, "worker")["pid"], signal.SIGKILL)
    published, log = cluster.stream(tick + 40), logged_inputs(cluster)
    assert 230 < json.loads(cluster.gateway.get(f"/v1/weather?tick={tick}").body)["weather"]["from_deg"] < 290
    cluster.crash()

    *parts, last = (json.loads(line)["input"]["kind"] for line in log.read_text().splitlines())
    assert (set(parts), last) == ({"part"}, "forecast")
    succeeds("snapshot", "--stores", cluster.run_dir, "--out", rescued := tmp_path / "rescued")
    expected = golden.reference(scenario, "--ticks", len(published), "--inputs", log)
    assert_published(published, expected)
    whole = log_of(tmp_path, (tick, printed(rescued, files)))
    assert golden.reference(scenario, "--ticks", len(published), "--inputs", whole) == expected
    end = json.loads((rescued / "snapshot.json").read_text())["tick"] or 0
    end = max(end, tick) + 20
    assert records("--from", rescued, "--ticks", end)[-1] == records(scenario, "--inputs", log, "--ticks", end)[-1]


def test_a_live_run_refuses_bad_weather_and_logs_none_of_it(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=15_360)
    cluster = up(write_scenario(tmp_path, ENDLESS, landscape=landscape, weather=CALM, tick_s=1, start=START), 1)
    cluster.await_tick(1)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    noise = np.random.default_rng(1).integers(0, 30, (256, 256))
    rough = dict(wind_m_s=noise, wind_from_deg=12 * noise)
    for cause, keys in {
        "must be one number, or 2 rows of 2": dict(square_m=7680, bands=[ONE_WIND | dict(wind_m_s=[[1, 2]])]),
        "must be 60, or that doubled": dict(square_m=1000, bands=[ONE_WIND]),
        "give m1_pct, m10_pct and m100_pct": dict(bands=[ONE_WIND | dict(m1_pct=4)]),
        "from 1 to 250": dict(bands=[ONE_WIND | dict(m1_pct=0.04, m10_pct=0.05, m100_pct=0.06)]),
        "give first_band_s": dict(bands=[ONE_WIND] * 2, band_s=3600),
        "must be later": dict(bands=[ONE_WIND | dict(time=START)] * 2),
        "has run out already": dict(bands=[ONE_WIND | dict(time="2024-07-01T12:00Z")]),
        "over 10 days from now": dict(bands=[ONE_WIND | dict(time="2024-09-01T12:00Z")]),
        "is damaged": dict(parts=[], cells="ABCAAAA"),
        "but the run allows 30": dict(square_m=60, bands=[rough | dict(wind_m_s=noise + 5)]),
        "may hold 2000000 values": dict(square_m=60, bands=[rough] * 16, band_s=60, first_band_s=0),
    }.items():
        with pytest.raises(client.Refused, match=cause):
            run.send(dict(kind="forecast") | keys)
    for cause, path in {
        "has no values over": tmp_path / era5(Landscape(tmp_path), "elsewhere.nc", 2),
        "wind_speed": settings_file(tmp_path, **ONE_WIND, wind_speed=3),
        "cannot read": tmp_path / "absent.grib2",
    }.items():
        done = tickgrid("weather", "--url", cluster.gateway.url, path)
        assert done.returncode == 2 and cause in done.stderr, done.stderr
    assert logged_inputs(cluster).read_text() == ""
