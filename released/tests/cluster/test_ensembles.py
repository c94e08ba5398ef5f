"""`tickgrid ensemble`, against single runs."""

import csv
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from cluster import TINY, Cluster, tickgrid
from fires import CALM, Landscape, exported, write_scenario
from osgeo import gdal
from snapshots import succeed, write_inputs

QUIET = dict(smoke=dict(g_per_kg=0), cell_m=30, ticks=90)


@pytest.fixture
def land(tmp_path, own_cache):
    return Landscape(tmp_path)


def ensemble(out, *words):
    """Its rasters by their names, and its members."""
    succeed("ensemble", "--out", out, *words)
    rows = csv.DictReader((out / "members.csv").read_text().splitlines())
    members = [{key: (int if key == "seed" else float)(value) for key, value in row.items()} for row in rows]
    return {path.stem: gdal.Open(str(path)).ReadAsArray() for path in out.glob("*.tif")}, members


def arrivals(scenario, *words):
    return exported(scenario.parent, "--scenario", scenario, *words)["arrival_s"].ReadAsArray()


def summed_up(runs):
    in_order = np.sort(np.where(np.array(runs) > 0, runs, np.inf), axis=0)
    ranks = {"earliest": 1} | {f"p{n}": -(-n * len(runs) // 100) for n in (10, 50, 90)}
    times = {f"arrival_{name}_s": np.nan_to_num(in_order[rank - 1], posinf=0) for name, rank in ranks.items()}
    return times | {"burn_probability": np.isfinite(in_order).mean(axis=0).astype("f4")}


@pytest.mark.parametrize("source", ["table", "rasters", "news"])
def test_each_member_burns_as_a_forecast_with_its_errors_would(land, source):
    def run_in(wind_factor=1, wind_turn_deg=0, moisture_factor=1, **_):
        weather = CALM | dict(wind_m_s=6 * wind_factor, wind_from_deg=260 + wind_turn_deg)
        weather |= {key: round(CALM[key] * moisture_factor, 1) for key in ("m1_pct", "m10_pct", "m100_pct")}
        words = []
        if source == "rasters":
            weather["wind_m_s"] = land.write("wind.tif", np.full((13, 15), weather["wind_m_s"]), plot_m=300)
        elif source == "news":
            text = f"hour,{','.join(weather)}\n0,{','.join(map(str, weather.values()))}\n"
            news = [dict(tick=0, input=dict(kind="forecast", text=text))]
            weather, words = CALM, ["--inputs", write_inputs(land.folder / "news.jsonl", news)]
        return land.scenario(land.layers(), weather=weather, embers=dict(per_hectare=0), **QUIET), *words

    # A raster's directions are rounded to tenths of a degree, so the turns are whole ones.
    options = ["--members=3", "--wind-percent=30", "--wind-degrees=15", "--threads=2"]
    rasters, members = ensemble(land.folder / "odds", *run_in(), *options)
    assert sorted(member["wind_factor"] for member in members) == pytest.approx([0.8, 1, 1.2])
    runs = [arrivals(*run_in(**member)) for member in members]
    assert [member["area_ha"] for member in members] == pytest.approx([0.09 * (run > 0).sum() for run in runs], 0.02)
    burns = rasters["burn_probability"] > 0
    assert burns.sum() > 200 and len(np.unique(rasters["burn_probability"])) == 4
    for name, expected in summed_up(runs).items():
        assert np.isclose(rasters[name], expected, rtol=0.02)[burns].mean() > 0.97, name


def test_members_part_after_a_snapshot_and_each_can_be_run_alone(up, land):
    settings = QUIET | dict(embers=dict(least_flame_m=0.5, delay_s=120))
    scenario, snapshot = land.scenario(land.layers(), **settings), land.folder / "snapshot"
    cluster = up(scenario, 2, tick_ms=0, ticks=30, stay=True)
    cluster.await_state("finished")
    succeed("snapshot", "--dir", cluster.run_dir, "--out", snapshot)
    cluster.stop()
    so_far = arrivals(scenario, "--ticks=30")

    rasters, members = ensemble(land.folder / "odds", "--from", snapshot, "--members=2", "--threads=4")
    assert so_far.any() and np.array_equal(rasters["arrival_p90_s"][so_far > 0], so_far[so_far > 0])
    variations = [{key: member[key] for key in member if key != "area_ha"} | dict(from_tick=30) for member in members]
    runs = [arrivals(land.scenario(land.layers(), variation=variation, **settings)) for variation in variations]
    for name, expected in summed_up(runs).items():
        assert np.array_equal(rasters[name], expected), name

    same_weather = ["--wind-percent=0", "--wind-degrees=0", "--moisture-percent=0"]
    rasters, _ = ensemble(land.folder / "seeds", "--from", snapshot, "--members=2", *same_weather)
    assert (rasters["burn_probability"] == 0.5).any()


def test_what_can_have_no_ensemble_is_refused_before_anything_is_written(land):
    def refusal(*words):
        result = tickgrid("ensemble", "--out", land.folder / "odds", *words)
        assert result.returncode == 2 and not (land.folder / "odds").exists()
        return result.stderr

    assert "no place and times of arrival" in refusal(TINY)
    assert "`variation` already" in refusal(land.scenario(land.layers(), variation=dict(seed=3), **QUIET))
    breeze = land.scenario(land.layers(), weather=CALM | dict(wind_m_s=9), embers=dict(per_hectare=0), tick_s=3600)
    longest_s = int(refusal(breeze).split("lower tick_s to ")[1].split()[0])
    breeze.write_text(breeze.read_text().replace("tick_s = 3600", f"tick_s = {longest_s}"))
    assert "times the wind" in refusal(breeze, "--members=4", "--wind-percent=100")


@pytest.mark.parametrize("kind", ["forecast", "wind"])
@pytest.mark.parametrize("is_over", [True, False])
def test_a_gale_bars_an_ensemble_only_while_it_blows(
    up: Callable[..., Cluster], tmp_path: Path, kind: str, is_over: bool
) -> None:
    def weather(wind_m_s: int) -> dict[str, object]:
        if kind == "wind":
            return dict(kind=kind, speed_m_s=wind_m_s, from_deg=0)
        return dict(kind=kind, text=f"hours_since_start,{','.join(CALM)}\n0,{wind_m_s},0,4,5,6,30,60\n")

    settings = dict(landscape=dict(generate="uniform", fuel=145, side_m=3000), ignitions=[dict(x=100, y=10)], cell_m=10)
    too_long = write_scenario(tmp_path, 8, weather=CALM | dict(wind_m_s=14), tick_s=600, **settings)
    longest_s = int(tickgrid("reference", too_long).stderr.split("lower tick_s to ")[1].split()[0])
    scenario = write_scenario(tmp_path, 8, weather=CALM, tick_s=longest_s, **settings)
    inputs = [dict(tick=1, input=weather(14)), dict(tick=2, input=weather(3 if is_over else 14))]
    cluster = up(scenario, 1, tick_ms=0, ticks=4, stay=True, inputs=write_inputs(tmp_path / "news.jsonl", inputs))
    cluster.await_state("finished")
    succeed("snapshot", "--dir", cluster.run_dir, "--out", tmp_path / "noon")
    result = tickgrid("ensemble", "--from", tmp_path / "noon", "--members=6", "--out", tmp_path / "odds")
    assert (result.returncode, "further in a tick" in result.stderr) == ((0, False) if is_over else (2, True))
