"""The weather must cover the run's time, and a live wind fades into the forecast."""

import json
import shutil

import numpy as np
import pytest
from cluster import tickgrid
from fires import CALM, exported, write_scenario
from harness.local import ROOT
from snapshots import succeed, take_snapshot, write_inputs
from test_fire_behaviour import Winds
from test_frozen_runs import thaw
from test_landscapes import last_record, refusal
from test_map import visit

pytestmark = pytest.mark.usefixtures("own_cache")

HEADINGS = "wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n"
CALM_READING = dict(kind="wind", speed_m_s=0, from_deg=0)
GRASS = dict(
    landscape=dict(generate="uniform", fuel=101, side_m=6000),
    ignitions=[dict(x=10, y=100)],
    embers=dict(per_hectare=0),
    smoke=dict(g_per_kg=0),
)


def forecast(hours, wind_m_s=3):
    return f"time,{HEADINGS}" + "".join(f"2024-08-01T{hour:02}:00Z,{wind_m_s},270,4,5,6,30,60\n" for hour in hours)


def day(folder, hours, ticks=6 * 60, **more):
    (folder / "weather.csv").write_text(forecast(hours))
    return write_scenario(folder, ticks, **GRASS | dict(weather="weather.csv", tick_s=60) | more)


def test_a_computation_is_refused_weather_that_runs_out(tmp_path):
    right = last_record(day(tmp_path, range(6)))
    short = day(tmp_path, range(3))
    for words in (
        ["reference"],
        ["export", "--out", tmp_path / "out", "--scenario"],
        ["ensemble", "--out", tmp_path / "odds"],
    ):
        result = tickgrid(*words, short)
        assert result.returncode == 2 and "at 2024-08-01T04:00:00Z, before the last tick" in result.stderr
    assert "set wildfire.hold_last_weather = true" in result.stderr
    succeed("reference", short, "--ticks", 240)
    news = write_inputs(tmp_path / "news", [dict(tick=100, input=dict(kind="forecast", text=forecast(range(2, 6))))])
    totals = json.loads(succeed("reference", short, "--inputs", news).splitlines()[-1])["totals"]
    assert totals["burnt_cells"] == right["totals"]["burnt_cells"]
    held = last_record(day(tmp_path, range(3), hold_last_weather=True))
    assert held["totals"]["burnt_cells"] == pytest.approx(right["totals"]["burnt_cells"], rel=0.01)


def test_a_gap_of_days_is_no_weather(tmp_path):
    scenario = day(tmp_path, range(6), start="2024-07-30T00:00Z")
    (tmp_path / "weather.csv").write_text(forecast(range(6)).replace("08-01T00", "07-01T00"))
    assert "has run out before the run starts" in refusal(scenario)


def test_a_forecast_that_is_over_when_it_comes_is_refused(tmp_path):
    news = write_inputs(tmp_path / "news", [dict(tick=300, input=dict(kind="forecast", text=forecast(range(2))))])
    assert "has run out already" in tickgrid("reference", day(tmp_path, range(6)), "--inputs", news).stderr


def test_rasters_must_cover_the_run_too(tmp_path):
    winds, noon = Winds(tmp_path), dict(start="2024-08-01T12:00Z")
    assert "runs out" in refusal(winds.scenario(dict(wind_m_s=winds.raster(speeds=(5, 5)), band_s=60)))

    def dated(days, **more):
        labels = dict(GRIB_VALID_TIME=str(1722513600 + 86400 * days))
        return winds.scenario(dict(wind_m_s=winds.raster(speeds=[5], labels=lambda band: labels)), **noon | more)

    right = last_record(dated(0))
    assert "set wildfire.hold_last_weather = true" in refusal(dated(-365))
    assert last_record(dated(-365, hold_last_weather=True)) == right
    assert "is of 2025-08-01T12:00:00Z" in refusal(dated(365))


def test_a_live_run_says_when_its_weather_ran_out(up, tmp_path):
    cluster = up(day(tmp_path, range(3)), 1, tick_ms=0, stay=True)
    assert cluster.await_state("finished")["weather"] == dict(
        speed_m_s=3, from_deg=270, live_share=0, ends_s=14_400, ran_out_s=14_400
    )
    assert cluster.gateway.get("/v1/weather?tick=239").json()["weather"]["ran_out_s"] is None
    assert "ran out 4.0 hours after the start" in succeed("status", "--dir", cluster.run_dir)
    for words in ([], ["--saved"]):
        files = exported(tmp_path, "--dir", cluster.run_dir, *words)
        assert float(files["arrival_s"].GetMetadataItem("weather_ran_out_s")) == 14_400
    hourly = json.loads((files["folder"] / "hourly_perimeters.geojson").read_text())["features"]
    assert [one["properties"].get("weather_ran_out_s") for one in hourly] == 4 * [None] + 2 * [14_400]
    assert (
        exported(tmp_path, "--dir", cluster.run_dir, "--tick", 9)["fire"].GetMetadataItem("weather_ran_out_s") is None
    )


def test_the_map_shows_a_live_forecast_a_fading_wind_and_their_end(up, tmp_path):
    news = [
        dict(tick=60, input=dict(kind="forecast", text=forecast([1, 2], wind_m_s=2))),
        dict(tick=298, input=CALM_READING),
    ]
    inputs = write_inputs(tmp_path / "news", news)
    visit(up(day(tmp_path, range(2)), 1, tick_ms=0, stay=True, inputs=inputs), "weather.cjs", state="finished")


def arrivals_s(folder, weather, tick_s, reading=None):
    scenario = write_scenario(folder, 10_080 // tick_s, **GRASS, weather=weather, tick_s=tick_s)
    inputs = write_inputs(folder / "news", [dict(tick=420 // tick_s, input=reading)] if reading else [])
    return exported(folder, "--scenario", scenario, "--inputs", inputs)["arrival_s"].ReadAsArray()


def test_a_reading_fades_into_the_forecast_whatever_the_tick(tmp_path):
    def lines(*rows):
        text = "".join(f"{time_s / 3600},{wind},270,4,5,6,30,60\n" for time_s, wind in [(0, 3), *rows, (36_000, 0)])
        (tmp_path / "lines.csv").write_text(f"hours_since_start,{HEADINGS}{text}")
        return arrivals_s(tmp_path, "lines.csv", 60)

    breeze = CALM | dict(wind_m_s=3, wind_from_deg=270)
    fading = arrivals_s(tmp_path, breeze, 60, CALM_READING)
    np.testing.assert_array_equal(arrivals_s(tmp_path, breeze, 14, CALM_READING), fading)
    np.testing.assert_allclose(lines(*((420 + 600 * step, step / 4) for step in range(13))), fading, atol=0.01)
    held = arrivals_s(tmp_path, breeze, 60, CALM_READING | dict(hold=True))
    np.testing.assert_array_equal(lines((420, 0)), held)
    brief = arrivals_s(tmp_path, breeze, 60, CALM_READING | dict(fade_s=600))
    assert 3 * np.count_nonzero(held) < np.count_nonzero(fading) < np.count_nonzero(brief)


def test_a_reading_fades_into_rasters_as_into_a_table(tmp_path):
    winds = Winds(tmp_path)
    news = write_inputs(tmp_path / "news", [dict(tick=1, input=CALM_READING | dict(fade_s=300))])

    def burnt(speed, *words):
        printed = succeed("reference", winds.scenario(dict(wind_m_s=speed, wind_from_deg=270)), *words)
        return json.loads(printed.splitlines()[-1])["totals"]["burnt_cells"]

    assert burnt(winds.raster(speeds=[8]), "--inputs", news) == pytest.approx(burnt(8, "--inputs", news), rel=0.01)
    assert burnt(8, "--inputs", news) < 0.9 * burnt(8)


def test_a_rescue_from_the_original_scenario_keeps_an_earlier_releases_winds(tmp_path):
    thaw(ROOT / "tests/frozen/format-11/wildfire_long_ticks-up-stopped.tar.xz", tmp_path)
    original = shutil.copy(tmp_path / "run/scenario-copy/scenario.toml", tmp_path / "fire.toml")

    def goes_on(name, *words):
        tick = take_snapshot(tmp_path / name, "--stores", tmp_path / "run", *words)["tick"]
        return succeed("reference", "--from", tmp_path / name, "--force-upgrade", "--ticks", tick + 20)

    assert goes_on("rescued", "--scenario", original) == goes_on("whole")


def test_a_copy_that_has_lost_its_edition_is_not_taken_for_an_earlier_releases(tmp_path):
    succeed("init", day(tmp_path, range(6)), "--dir", tmp_path / "cluster", "--machines", "a,b,c", "--insecure")
    (tmp_path / "cluster/scenario-copy/edition").unlink()
    assert "has changed since it was copied" in refusal(tmp_path / "cluster/scenario-copy")


@pytest.mark.parametrize("way", ["resumed", "branch"])
def test_the_winds_of_a_run_that_an_earlier_release_began_still_hold(up, tmp_path, way):
    folder = tmp_path / ("cluster" if way == "resumed" else "frozen")
    told = thaw(ROOT / "tests/frozen/format-11/wildfire-up-killed.tar.xz", folder)
    [wind] = [line for line in map(json.loads, told["inputs"].splitlines()) if line["input"]["kind"] == "wind"]
    source = dict(from_=folder / "snapshot") if way == "branch" else {}
    cluster = up(folder / "run/scenario-copy", 1, tick_ms=20, force_upgrade=True, **source)
    cluster.await_tick(told["saved_tick"] + 1)
    tick_s = cluster.gateway.get("/v1/model").json()["tick_s"]
    later = cluster.gateway.get(f"/v1/weather?tick={wind['tick'] + int(7200 / tick_s)}").json()["weather"]
    assert (later["live_share"], later["speed_m_s"]) == (1, wind["input"]["speed_m_s"])
    cluster.stop()
    shutil.rmtree(folder)
