"""`tickgrid forecast`, against `reference` and `export`."""

import json

import numpy as np
import pytest
import tickgrid as client
from cluster import TIMEOUT_S, TINY, assert_undisturbed, tickgrid, with_ticks
from fires import CALM
from harness import golden
from harness.local import TICKGRID, frozen
from odds import START, grass_fire, rasters_in, refusal, rows_of, snapshot_of, write_towns
from osgeo import gdal
from snapshots import succeed, write_inputs

BREAK = dict(kind="firebreak", line=[[40, 10], [40, 290]], width_m=900)


def assert_true_forecast(out, scenario):
    """It has what a run from tick 0 has, with the inputs that it lists. Returns its facts and those."""
    facts, log = json.loads((out / "forecast.json").read_text()), out / "forecast_inputs.jsonl"
    longer = with_ticks(scenario, facts["tick"] + 1, scenario.with_name("longer.toml"))
    assert golden.reference(longer, "--inputs", log)[-1].items() <= facts.items()
    succeed("export", "--scenario", longer, "--inputs", log, "--out", out.with_name("expected"))
    np.testing.assert_equal(rasters_in(out), rasters_in(out.with_name("expected")))
    for name in "perimeter.geojson", "hourly_perimeters.geojson":
        assert (out / name).read_text() == (out.with_name("expected") / name).read_text()
    return facts, golden.read(log)


def test_a_live_run_is_forecast_from_its_newest_tick_with_every_input_and_is_left_alone(up, tmp_path):
    scenario, out = grass_fire(tmp_path, 100_000, tick_s=10), tmp_path / "out"
    cluster = up(scenario, 2, tick_ms=100, checkpoint_every=0)
    seen = cluster.await_tick(5)["tick"]
    cluster.gateway.add_input(BREAK, "break")
    succeed("forecast", "--dir", cluster.run_dir, "--hours=0.5", "--out", out)
    status = cluster.gateway.status()
    assert (status["state"], status["saved_tick"]) == ("running", None)
    records = cluster.finish_after(status["tick"] + 1)

    facts, inputs = assert_true_forecast(out, scenario)
    assert seen < facts["first_tick"] == facts["tick"] - 179 and facts["run"] == status["run"]
    assert [line["input"] for line in inputs] == [BREAK]
    log = out / "forecast_inputs.jsonl"
    assert_undisturbed(records, golden.reference(scenario, "--inputs", log, "--ticks", len(records)))


def test_a_run_that_is_down_and_its_snapshot_are_forecast_beyond_their_last_tick(up, tmp_path):
    snapshot = snapshot_of(up, scenario := grass_fire(tmp_path, 20), 20)
    for source in ("--dir", tmp_path / "cluster/run"), ("--from", snapshot):
        assert "wrote tick 80 to" in succeed("forecast", *source, "--hours=1.01", "--out", tmp_path / "out")
        assert assert_true_forecast(tmp_path / "out", scenario)[0]["first_tick"] == 20
    succeed("export", "--from", snapshot, "--out", tmp_path / "out")
    assert not list((tmp_path / "out").glob("forecast*"))


def test_a_cluster_is_forecast_with_the_read_token(machines, tmp_path, monkeypatch):
    cluster = machines(scenario := grass_fire(tmp_path, 20), 3, tick_ms=0)
    cluster.start(0, 1, 2, stay=True)
    cluster.await_status("the end", lambda status: status["state"] == "finished")
    run = client.Run(cluster.gateway.url, cluster.token("read"), str(cluster.credentials / "authority.pem"), TIMEOUT_S)
    monkeypatch.setenv("TICKGRID", str(TICKGRID))
    for source in run, cluster.cluster:
        assert client.forecast(source, 0.5, inputs=[BREAK], out=tmp_path / "out").cells.tick == 49
        assert [line["tick"] for line in assert_true_forecast(tmp_path / "out", scenario)[1]] == [20]


def test_a_what_if_applies_at_once_or_at_its_tick_but_not_in_the_past(up, tmp_path):
    snapshot, out = snapshot_of(up, scenario := grass_fire(tmp_path), 10), tmp_path / "out"
    what_if = ["forecast", "--from", snapshot, "--hours=1", "--out", out, "--inputs", tmp_path / "what-if"]
    spot = dict(kind="ignite", x=150, y=50)
    write_inputs(tmp_path / "what-if", [dict(tick=30, input=spot), dict(input=BREAK)])
    succeed(*what_if)
    assert [(line["tick"], line["input"]) for line in assert_true_forecast(out, scenario)[1]] == [
        (10, BREAK),
        (30, spot),
    ]

    write_inputs(tmp_path / "what-if", [dict(tick=9, input=spot)])
    assert "start from an earlier --tick" in refusal(*what_if)
    succeed(*what_if, "--tick=8")
    assert assert_true_forecast(out, scenario)[0]["tick"] == 68


def test_a_what_if_comes_after_what_the_run_has_just_been_sent(up, tmp_path):
    planned = write_inputs(tmp_path / "planned", [dict(tick=50, input=BREAK)])
    cluster = up(scenario := grass_fire(tmp_path), 1, tick_ms=600_000, inputs=planned)
    cluster.await_tick(0)
    wind, lift = dict(kind="wind", speed_m_s=0, from_deg=0, hold=True), dict(kind="lift_wind")
    sent = cluster.gateway.add_input(wind, "wind")
    forecast = ["forecast", "--dir", cluster.run_dir, "--hours=0.2", "--out", tmp_path / "out"]
    forecast += ["--inputs", write_inputs(tmp_path / "what-if", [dict(input=lift)])]
    succeed(*forecast)
    log = assert_true_forecast(tmp_path / "out", scenario)[1]
    assert [(line["tick"], line["input"]) for line in log] == [(sent, wind), (sent, lift), (50, BREAK)]
    assert f"has inputs for later ticks, from tick {sent} on" in tickgrid(*forecast, "--tick=0").stderr


def test_only_a_what_if_of_the_weather_waits_for_weather_that_was_just_sent(up, tmp_path):
    cluster = up(scenario := grass_fire(tmp_path), 1, tick_ms=600_000)
    cluster.await_tick(0)
    wind, lift = dict(kind="wind", speed_m_s=0, from_deg=0, hold=True), dict(kind="lift_wind")
    sent = cluster.gateway.add_input(wind, "wind")
    what_if = write_inputs(tmp_path / "what-if", [dict(input=lift), dict(input=BREAK)])
    done = tickgrid("forecast", "--dir", cluster.run_dir, "--hours=0.2", "--out", tmp_path / "out", "--inputs", what_if)
    assert f"changes the weather only from tick {sent} on" in done.stderr
    log = assert_true_forecast(tmp_path / "out", scenario)[1]
    assert [(line["tick"], line["input"]) for line in log] == [(1, BREAK), (sent, wind), (sent, lift)]


def test_a_what_if_follows_the_pending_weather_of_an_amended_run_and_is_no_repeat_of_it(up, tmp_path):
    cluster = up(scenario := grass_fire(tmp_path), 1, tick_ms=600_000)
    cluster.await_tick(0)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    wind, lift = dict(kind="wind", speed_m_s=9, from_deg=0, hold=True), dict(kind="lift_wind")
    sent = [cluster.gateway.add_input(one, str(number)) for number, one in enumerate([BREAK, wind, lift])][-1]
    run.amend(drop=[0])
    what_if = write_inputs(tmp_path / "what-if", [dict(input=wind)])
    succeed("forecast", "--dir", cluster.run_dir, "--hours=0.2", "--out", tmp_path / "out", "--inputs", what_if)
    log = assert_true_forecast(tmp_path / "out", scenario)[1]
    assert [(line["tick"], line["input"]) for line in log] == [(sent, wind), (sent, lift), (sent, wind)]


def test_the_weather_of_a_later_tick_has_the_planned_inputs(up, tmp_path):
    wind = dict(kind="wind", speed_m_s=12, from_deg=45, hold=True)
    planned = write_inputs(tmp_path / "planned", [dict(tick=50, input=wind)])
    cluster = up(grass_fire(tmp_path), 1, tick_ms=600_000, inputs=planned)
    cluster.await_tick(0)
    shares = [cluster.gateway.get("/v1/weather", tick=tick).json()["weather"]["live_share"] for tick in (40, 55)]
    assert shares == [0, 1]


def test_an_amendments_snapshot_is_forecast_from_the_tick_that_the_run_had(up, tmp_path):
    snapshot, amended = snapshot_of(up, scenario := grass_fire(tmp_path), 20), tmp_path / "amended"
    added = write_inputs(tmp_path / "added", [dict(tick=2, input=BREAK)])
    succeed("amend", "--from", snapshot, "--add", added, "--out", amended)
    succeed("forecast", "--from", amended, "--hours=0.5", "--out", tmp_path / "out")
    assert assert_true_forecast(tmp_path / "out", scenario)[0]["first_tick"] == 20
    assert "forecast --from" in refusal("ensemble", "--from", amended, "--members=2", "--out", tmp_path / "members")


def test_a_run_that_was_killed_is_forecast_from_no_earlier_than_it_was_seen(up, tmp_path):
    cluster = up(scenario := grass_fire(tmp_path, 100_000, tick_s=10), 1, tick_ms=100, lead=5)
    cluster.await_status("a reserve", lambda now: (now["reserve_ms"] or 0) > 2000)
    with frozen([process["pid"] for process in cluster.processes("coordinator")]):
        seen = cluster.await_tick(cluster.gateway.status()["tick"] + 5)["tick"]
        cluster.crash()
    succeed("forecast", "--dir", cluster.run_dir, "--hours=0.1", "--out", tmp_path / "out")
    assert assert_true_forecast(tmp_path / "out", scenario)[0]["first_tick"] > seen


def test_a_run_in_python_keeps_its_commands_to_itself(up, tmp_path, monkeypatch):
    cluster = up(grass_fire(tmp_path), 1, tick_ms=600_000)
    name = cluster.await_tick(0)["run"]
    monkeypatch.setenv("TICKGRID", str(TICKGRID))
    location = client.Run(cluster.gateway.url).location()
    assert location["run"] == name
    for urls in [cluster.gateway.url], [cluster.gateway.url] * 2:
        for command in ["forecast", "--hours=0.1", "--out", tmp_path / "out"], ["pause"]:
            done = tickgrid(*command, f"--url={','.join(urls)}", "--run=0123456789abcdef")
            assert done.returncode == 1 and "412" in done.stderr


def test_it_warns_of_weather_that_runs_out_and_of_a_wind_that_is_held(up, tmp_path):
    lines = [f"{hour},7,270,4,5,6,30,60\n" for hour in range(2)]
    (tmp_path / "weather.csv").write_text(f"hours_since_start,{','.join(CALM)}\n" + "".join(lines))
    forecast = ["forecast", "--from", snapshot_of(up, grass_fire(tmp_path, weather="weather.csv"), 30)]
    forecast += ["--out", tmp_path / "out"]
    assert "warning" not in tickgrid(*forecast, "--hours=1").stderr
    assert "runs out 0.5 hours before the forecast ends" in tickgrid(*forecast, "--hours=3").stderr
    assert gdal.Open(str(tmp_path / "out/fire.tif")).GetMetadataItem("weather_ran_out_s") == "10800"
    wind = write_inputs(tmp_path / "wind", [dict(input=dict(kind="wind", speed_m_s=0, from_deg=0, hold=True))])
    assert "a live wind still blows" in tickgrid(*forecast, "--hours=1", "--inputs", wind).stderr


def test_members_burn_alike_with_and_without_smoke_and_each_equals_its_own_run(up, tmp_path):
    members = ["forecast", "--from", snapshot_of(up, grass_fire(tmp_path), 30), "--hours=0.5", "--members=3"]
    succeed(*members, "--smoke", "--out", tmp_path / "out")
    smoky, runs = rasters_in(tmp_path / "out"), []
    for row in rows_of(tmp_path / "out/members.csv"):
        variation = {key: json.loads(text) for key, text in row.items() if key != "area_ha"} | dict(from_tick=30)
        succeed("export", "--scenario", grass_fire(tmp_path, variation=variation), "--out", tmp_path / "one")
        runs.append(rasters_in(tmp_path / "one"))
    for rank, name in enumerate(["pm25_p10", "pm25_p50", "pm25_p90"]):
        assert smoky[name].any() and np.array_equal(smoky.pop(name), np.sort([run["pm25"] for run in runs], 0)[rank])
    assert np.array_equal(smoky["burn_probability"], np.mean([run["arrival_s"] > 0 for run in runs], 0).astype("f4"))

    succeed(*members, "--out", tmp_path / "out")
    np.testing.assert_equal(rasters_in(tmp_path / "out"), smoky)
    totals = [one["totals"] for one in golden.reference(grass_fire(tmp_path, variation=variation | dict(smoke=False)))]
    assert totals[29]["smoke_airborne_ug"] > 0 == max(one["smoke_airborne_ug"] for one in totals[30:])
    assert totals[-1]["cells"] == (runs[-1]["arrival_s"] > 0).sum()


def test_what_cannot_be_forecast_is_refused(up, tmp_path):
    (tmp_path / "fire").mkdir()
    out = ["--out", tmp_path / "out"]
    fire = ["forecast", "--from", snapshot_of(up, grass_fire(tmp_path / "fire"), 5), *out]
    assert "--hours" in refusal(*fire)
    assert "more than 0" in refusal(*fire, "--hours=0")
    assert "49 days" in refusal(*fire, "--hours=2000")
    assert "5 ticks already" in refusal(*fire, "--ticks=5")
    assert "--members" in refusal(*fire, "--hours=1", "--part=0/2")
    assert "would hold in the past ticks too" in refusal(
        *fire, "--hours=1", "--members=2", "--vary=embers.delay_s=200:300"
    )
    up(TINY, 1, "spots", tick_ms=0, ticks=5).finish()
    assert "say --ticks" in refusal("forecast", "--dir", tmp_path / "spots/run", "--hours=1", *out)
    assert not (tmp_path / "out").exists()


def test_datasets_keep_their_place_and_have_no_arrival_where_nothing_burnt(up, tmp_path, monkeypatch):
    monkeypatch.setenv("TICKGRID", str(TICKGRID))
    cluster = up(grass_fire(tmp_path, 20, places=[dict(name="Far", x=200, y=10)]), 1, tick_ms=0, stay=True)
    cluster.await_state("finished")
    run, towns = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S), json.loads(write_towns(tmp_path).read_text())
    now = client.export(run, out=tmp_path / "now")
    odds = client.forecast(run, 1, members=3, places=towns, out=tmp_path / "odds")
    for name, cells in [("arrival_s", run.window()), ("arrival_s", now.cells), ("arrival_p50_s", odds.cells)]:
        cells.to_netcdf(tmp_path / "cells.nc")
        copy = gdal.Open(f"NETCDF:{tmp_path / 'cells.nc'}:{name}")
        original = gdal.Open(str((now if name == "arrival_s" else odds).folder / f"{name}.tif"))
        assert copy.GetSpatialRef().GetAuthorityCode(None) == "3857"
        assert copy.GetGeoTransform() == pytest.approx(original.GetGeoTransform(), abs=1e-6)
        np.testing.assert_equal(
            copy.ReadAsArray(), np.where(original.ReadAsArray() > 0, original.ReadAsArray(), np.nan)
        )
        del copy

    near, far = (odds.places.sel(place=name) for name in ("Near", "Far"))
    assert (near.odds, far.odds) == (1, 0) and far.arrival_p50_s.isnull() and far.arrival_p50.isnull()
    assert near.arrival_p50 == np.datetime64(START[:-1]) + np.timedelta64(round(float(near.arrival_p50_s)), "s")
    assert sorted(odds.members.wind_factor.values) == pytest.approx([1 - 0.4 / 3, 1, 1 + 0.4 / 3])
    assert run.place("Far").arrival_s is None and run.place("Far").to_netcdf(tmp_path / "far.nc") is None
    with pytest.raises(client.Refused, match="no field"):
        client.forecast(run, 1, members=2, fields=["ash"], out=tmp_path / "odds")
