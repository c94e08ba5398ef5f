"""New weather describes itself, and goes on from the run. See journal/one-reader-on-every-route.md."""

import json
import shutil
from contextlib import nullcontext

import numpy as np
import pandas
import pytest
import tickgrid as client
from cluster import ROOT, TIMEOUT_S, tickgrid
from fires import CALM, Landscape, write_scenario
from harness.local import TICKGRID
from osgeo import gdal
from snapshots import succeed
from test_every_route import LIVE, outcome
from test_new_weather import log_of, printed, settings_file, snapshot_of
from test_producers import TABLES

pytestmark = pytest.mark.usefixtures("own_cache")

NOON, MOISTURES = "2024-08-01T12:00Z", "m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct"
SOAKED = CALM | dict(m1_pct=30, m10_pct=30)


def scenario(folder, ticks=24, weather=SOAKED, **more):
    """The fire waits in its usual weather."""
    land = dict(landscape=dict(generate="uniform", fuel=102, side_m=6000), ignitions=[dict(x=40, y=100)])
    quiet = dict(smoke=dict(g_per_kg=0), embers=dict(per_hectare=0))
    return write_scenario(folder, ticks, weather=weather, **land | quiet | dict(start=NOON, tick_s=300) | more)


def table(*lines):
    return f"time,wind_mph,wind_from_deg,{MOISTURES}\n" + "".join(f"{line},6,7,8,30,90\n" for line in lines)


def given(path, tick, text, **keys):
    return outcome("reference", path, "--inputs", log_of(path.parent, (tick, dict(kind="forecast", text=text) | keys)))


def station(first_hour, last_hour=3):
    """It rained until the start."""
    lines = (f"{n},{'13,95' if n < 0 else '24,35'},8,270,{1.2 * (-7 < n < 0)}\n" for n in range(first_hour, last_hour))
    return "hours_since_start,temp_c,rh_pct,wind_mph,wind_from_deg,rain_since_last_mm\n" + "".join(lines)


@pytest.mark.parametrize("more", [{}, dict(variation=dict(moisture_factor=0.8))], ids=["plain", "a member"])
def test_a_stations_new_table_goes_on_from_the_runs_fuel(tmp_path, more):
    def having(text):
        (tmp_path / "pine.csv").write_text(text)
        return scenario(tmp_path, 36, dict(file="pine.csv") | LIVE, hold_last_weather=True, **more)

    dry, right = (outcome("reference", having(station(first))) for first in (0, -72))
    assert dry != right
    for first in (-3, 0, 1):
        assert given(having(station(-72, max(first, 1))), 0, station(first), **LIVE) == right, first
    assert given(having(station(0)), 0, station(-72), **LIVE) == right
    tables = [(12 * n, dict(kind="forecast", text=station(n, n + 1)) | LIVE) for n in (1, 2)]
    assert outcome("reference", having(station(-72, 1)), "--inputs", log_of(tmp_path, *tables)) == right


@pytest.mark.parametrize(
    "rain, old_mm, new_mm, joined_mm",
    [
        ("rain_since_last_mm", (0, 0), (6, 0), (0, 6, 0)),
        ("rain_so_far_mm", (0, 6), (6, 6), (0, 6, 6)),
        ("rain_so_far_mm", (0, 6), (0, 0), (0, 0, 0)),
    ],
    ids=["its own rain", "the rain of the line that it replaces", "none of the rain that was forecast"],
)
def test_a_new_tables_first_line_replaces_the_runs_line_of_that_hour(tmp_path, rain, old_mm, new_mm, joined_mm):
    def lines(first, airs, mm):
        rows = (f"{first + n},{air},8,270,{depth}\n" for n, (air, depth) in enumerate(zip(airs, mm)))
        return f"hours_since_start,temp_c,rh_pct,wind_mph,wind_from_deg,{rain}\n" + "".join(rows)

    def having(text):
        (tmp_path / "pine.csv").write_text(text)
        return scenario(tmp_path, 60, dict(file="pine.csv") | LIVE, hold_last_weather=True)

    dry, wet, damp = "32,15", "18,95", "22,40"
    right = outcome("reference", having(lines(0, (dry, wet, damp), joined_mm)))
    assert given(having(lines(0, (dry, dry), old_mm)), 0, lines(1, (wet, damp), new_mm), **LIVE) == right


def test_a_new_tables_first_rain_counts_for_as_long_as_its_next_line_does(tmp_path):
    def rainy(heading, *lines):
        rows = (f"{hours},{'18,95' if mm else '30,20'},8,270,{mm}\n" for hours, mm in lines)
        return f"hours_since_start,temp_c,rh_pct,wind_mph,wind_from_deg,{heading}\n" + "".join(rows)

    def burnt(own, news=None):
        (tmp_path / "pine.csv").write_text(own)
        path = scenario(tmp_path, 60, dict(file="pine.csv") | LIVE, hold_last_weather=True)
        log = log_of(tmp_path, *([(0, dict(kind="forecast", text=news) | LIVE)] if news else []))
        return json.loads(succeed("reference", path, "--inputs", log).splitlines()[-1])["totals"]["burnt_cells"]

    quarters = [(n / 4, 0.4 * (n == 2)) for n in range(12)]
    whole, again = (rainy("rain_last_hour_mm", *lines) for lines in (quarters, quarters[2:]))
    assert burnt(whole, again) == burnt(whole)

    hourly = [(1.03, 6), (2.03, 0), (3.03, 0)]
    got = burnt(rainy("rain_since_last_mm", (0, 0), (1, 0)), rainy("rain_since_last_mm", *hourly))
    assert got == pytest.approx(burnt(rainy("rain_since_last_mm", (0, 0), *hourly)), rel=0.05)


def test_a_running_total_that_has_grown_between_two_tables_is_refused(tmp_path):
    def totals(first, *mm):
        rows = (f"{first + n},30,20,8,270,{total}\n" for n, total in enumerate(mm))
        return "hours_since_start,temp_c,rh_pct,wind_mph,wind_from_deg,rain_so_far_mm\n" + "".join(rows)

    (tmp_path / "pine.csv").write_text(totals(0, 2, 2))
    path = scenario(tmp_path, 48, dict(file="pine.csv") | LIVE, hold_last_weather=True)
    for first in (1, 2):
        assert "the rain before it is not known" in given(path, 0, totals(first, 8, 8), **LIVE)
    assert " " not in given(path, 0, totals(2, 2, 2), **LIVE) != given(path, 0, totals(1, 2, 8), **LIVE)


def test_a_station_goes_on_from_the_mean_of_new_rasters_as_from_a_scenarios(tmp_path):
    land = Landscape(tmp_path)
    fuel = {"fuel": land.write("fuel.tif", np.full((130, 150), 102))}
    moisture = np.full((130, 150), 14.0)
    moisture[:4, :4] = 3
    rasters = dict(wind_mph=10, wind_from_deg=270) | dict.fromkeys(MOISTURES.split(",")[:3], "m.tif") | LIVE
    land.write("m.tif", moisture)
    text = "hours_since_start,wind_mph,wind_from_deg,temp_c,rh_pct\n1,10,270,22,60\n2,10,270,22,60\n"
    station = (12, dict(kind="forecast", text=text) | LIVE)

    def having(weather):
        quiet = dict(smoke=dict(g_per_kg=0), embers=dict(per_hectare=0), tick_s=300, cell_m=30)
        return land.scenario(fuel, ticks=24, weather=weather, ignitions=[dict(x=40, y=65)], **quiet)

    def burnt(path, *inputs):
        last = succeed("reference", path, "--inputs", log_of(tmp_path, *inputs)).splitlines()[-1]
        return json.loads(last)["totals"]["burnt_cells"]

    right = burnt(having(rasters), station)
    news = printed(snapshot_of(having(SOAKED), 1), settings_file(tmp_path, **rasters))
    assert burnt(having(SOAKED), (0, news), station) == pytest.approx(right, rel=0.05)


def stream(units, speed):
    head = f"RAWS_UNITS: {units}\nRAWS: 2\nYear Mth Day Time Temp RH HrlyPcp WindSpd WindDir CloudCov\n"
    return head + "".join(f"2024 8 1 {hour}00 30 20 0.00 {speed} 270 0\n" for hour in (12, 13))


def test_a_new_tables_winds_are_brought_from_its_own_height_to_the_runs(tmp_path):
    def burnt(height, text, **keys):
        news = dict(kind="forecast", text=text, time_zone="UTC") | LIVE | keys
        path = scenario(tmp_path, **dict(wind_height=height) if height else {})
        done = tickgrid("reference", path, "--inputs", log_of(tmp_path, (0, news)))
        return done.stderr if done.returncode else json.loads(done.stdout.splitlines()[-1])["totals"]["burnt_cells"]

    def of(producer):
        headings, line, _ = TABLES[producer]
        return "\n".join([headings, *(line.format(hour, total=600) for hour in (12, 13))]).replace(",2,", ",0,")

    for text in [stream("English", 12), of("FEMS"), of("Open-Meteo")]:
        assert burnt("10m", text) == burnt("20ft", text) == burnt(None, text) > 100
        assert "the run's is midflame" in burnt("midflame", text)
    for height, text in [("10m", stream("Metric", 20)), ("10m", of("Synoptic"))]:
        assert "set wind_height, beside" in burnt(height, text)
        at_20_ft, at_10_m = (burnt(height, text, wind_height=own) for own in ("20ft", "10m"))
        assert at_20_ft == burnt(None, text, wind_height="20ft") > at_10_m == burnt(None, text, wind_height="10m")


def test_a_scenario_at_another_height_refuses_a_producers_winds_at_20_ft(tmp_path):
    (tmp_path / "pine.wxs").write_text(stream("English", 12))

    def at(height):
        weather = dict(file="pine.wxs") | LIVE
        return outcome("reference", scenario(tmp_path, 4, weather, time_zone="UTC", wind_height=height))

    assert " " not in at("20ft")
    assert "its producer's winds are at 20ft" in at("10m")


def test_a_toml_gives_its_files_zone_and_height(tmp_path):
    snapshot = snapshot_of(scenario(tmp_path), 1)
    (tmp_path / "pine.wxs").write_text(stream("English", 12))

    def branch(**keys):
        return outcome("reference", "--from", snapshot, "--weather", settings_file(tmp_path, **keys))

    assert "set time_zone, beside" in branch(file="pine.wxs", **LIVE)
    (tmp_path / "pine.csv").write_text(table("2024-08-01 05:00,9,270", "2024-08-01 06:00,9,180"))
    right = given(tmp_path / "fire.toml", 1, table("2024-08-01T12:00Z,9,270", "2024-08-01T13:00Z,9,180"))
    assert branch(file="pine.csv", time_zone="-07:00") == right
    steady = CALM | dict(wind_from_deg=270)
    assert branch(**steady | dict(wind_m_s=4.6), wind_height="10m") == branch(**steady | dict(wind_m_s=4))


def test_a_change_of_the_clocks_since_the_start_is_not_missed(tmp_path):
    path = scenario(tmp_path, 600, start="2024-11-02T12:00", time_zone="-07:00")

    def noon(zone):
        return table(f"2024-11-04T11:00{zone},2,270", f"2024-11-04T12:00{zone},9,270")

    assert "daylight saving begins or ends on 2024-11-03" in given(path, 576, noon(""))
    assert "daylight saving" in given(path, 576, noon("-08:00"), **{"from": "2024-11-04T12:00"})
    assert given(path, 576, noon(""), time_zone="-08:00") == given(path, 576, noon("-08:00"))
    bands = dict(kind="forecast", bands=[dict(time="2024-11-04T12:00", wind_m_s=3, wind_from_deg=270)])
    assert "daylight saving" in outcome("reference", path, "--inputs", log_of(tmp_path, (576, bands)))


def test_the_present_tells_the_day_from_the_month(tmp_path):
    path = scenario(tmp_path, 876, start="2024-08-01T12:00")
    right, *others = (given(path, 864, table(f"{day} 12:00,9,270")) for day in ("2024-08-04", "8/4/2024", "4/8/2024"))
    assert others == [right, right] and " " not in right


def test_bands_in_radians_are_refused(tmp_path):
    news = dict(kind="forecast", bands=[dict(wind_m_s=3, wind_from_deg=3.1416)])
    assert "radians" in outcome("reference", scenario(tmp_path), "--inputs", log_of(tmp_path, (1, news)))


POINT = dict(type="Point", coordinates=[0.01, -0.01])


@pytest.mark.parametrize("start", [{}, dict(start="2024-08-01T12:00"), dict(start=NOON)], ids=str)
def test_no_refusal_of_a_live_input_advises_a_setting_of_the_scenario(tmp_path, start):
    land = dict(landscape=dict(generate="uniform", fuel=102, side_m=3000), weather=CALM, tick_s=60)
    path, refusals = write_scenario(tmp_path, 3, **land, **start), 0
    for zone in ("", "Z"):
        time = f"2024-08-01T12:00{zone}"
        for news in [
            dict(kind="forecast", text=table(f"{time},9,270")),
            dict(kind="forecast", text="# Pacific Time\n" + table(f"{time},9,270")),
            dict(kind="forecast", bands=[dict(time=time, wind_m_s=3, wind_from_deg=270)]),
            dict(kind="ignite", geojson=dict(type="Feature", geometry=POINT, properties=dict(time=time))),
            dict(kind="controls", burn_period=[f"08:00{zone}", f"20:00{zone}"]),
        ]:
            done = tickgrid("reference", path, "--inputs", log_of(tmp_path, (0, news)))
            assert "wildfire." not in done.stderr
            refusals += done.returncode == 2
    assert refusals >= 5


def forecast(folder, source, *words):
    done = tickgrid("forecast", "--from", source, "--out", folder / "out", *words)
    assert done.returncode == 0, done.stderr
    return json.loads((folder / "out/forecast.json").read_text()).get("digest"), done.stderr


def snapshot_with(folder, path, ticks, *inputs):
    options = ["--workers=1", "--tick-ms=0", "--ticks", ticks, "--listen=127.0.0.1:0"]
    succeed("up", path, "--dir", folder / "run", *options, "--inputs", log_of(folder, *inputs))
    succeed("snapshot", "--dir", folder / "run", "--out", folder / "snapshot")
    return folder / "snapshot"


def test_weather_on_trial_keeps_the_updates_that_it_does_not_cover(tmp_path):
    update = dict(kind="forecast", text=table("2024-08-01T12:00Z,9,200", "2024-08-01T15:00Z,9,200"))
    snapshot = snapshot_with(tmp_path, scenario(tmp_path), 8, (4, update))
    (tmp_path / "later.csv").write_text(table("2024-08-01T13:15Z,9,90"))
    for news in [tmp_path / "later.csv", settings_file(tmp_path, wind_mph=9, wind_from_deg=90, from_s=4500)]:
        early, late = (forecast(tmp_path, snapshot, "--ticks=24", "--weather", news, "--tick", n)[0] for n in (1, 7))
        assert early == late != forecast(tmp_path, snapshot, "--ticks=24")[0]


def test_a_forecast_tells_a_lapse_that_is_over_from_one_that_is_to_come(tmp_path):
    (tmp_path / "morning.csv").write_text(table("2024-08-01T12:00Z,2,270", "2024-08-01T12:15Z,2,270"))
    update = dict(kind="forecast", text=table("2024-08-01T13:00Z,2,270", "2024-08-01T14:00Z,2,270"))
    snapshot = snapshot_with(tmp_path, scenario(tmp_path, weather="morning.csv"), 14, (12, update))
    said = forecast(tmp_path, snapshot, "--ticks=24")[1]
    assert "had no weather for 0.2 hours" in said and "runs out" not in said
    assert "runs out 1.0 hours before the forecast ends;" in forecast(tmp_path, snapshot, "--ticks=60")[1]
    assert "forecast ends, for 0.2 hours;" in forecast(tmp_path, snapshot, "--tick=3", "--ticks=24")[1]


def test_a_copy_is_given_more_ticks_by_every_command(tmp_path):
    snapshot = snapshot_of(scenario(tmp_path, 4, CALM), 2)
    digest, copy = forecast(tmp_path, snapshot, "--ticks=9")[0], tmp_path / "run/scenario-copy"
    assert outcome("reference", copy, "--ticks=9") == digest
    assert "tick 8" in succeed("export", "--scenario", copy, "--ticks=9", "--out", tmp_path / "again")


def test_an_ensembles_fields_keep_their_meaning(tmp_path):
    path = scenario(tmp_path, 4, CALM | dict(wind_m_s=3), smoke=dict(g_per_kg=13), tick_s=60)
    ensemble = ["ensemble", path, "--members=2", "--out", tmp_path / "odds", "--fields"]
    assert "written anyway" in outcome(*ensemble, "arrival_s")
    succeed(*ensemble, "pm25")
    succeed("export", "--scenario", path, "--out", tmp_path / "one")
    many, one = (gdal.Open(str(tmp_path / name)) for name in ("odds/pm25_p50.tif", "one/pm25.tif"))
    assert many.GetMetadataItem("time_s") == one.GetMetadataItem("time_s")


def test_a_run_of_the_first_edition_reads_its_logged_tables_as_it_did(tmp_path):
    """The release before edition 2 computed these digests, from a station's table that forgot the rain."""
    shutil.unpack_archive(ROOT / "tests/frozen/station-of-edition-1.tar.xz", tmp_path)
    copy, log = tmp_path / "snapshot/scenario-copy", tmp_path / "snapshot/inputs.jsonl"
    then = json.loads((tmp_path / "snapshot/records.jsonl").read_text().splitlines()[-1])
    assert outcome("reference", copy, "--inputs", log, "--ticks", then["tick"] + 1) == then["digest"]

    branch = ["reference", "--from", tmp_path / "snapshot", "--force-upgrade"]
    news = dict(kind="forecast", text=station(2, 4).replace("24,35", "30,15")) | LIVE
    assert 'add "edition": 2' in outcome(*branch, "--inputs", log_of(tmp_path, (then["tick"] + 1, news)))
    marked = outcome(*branch, "--inputs", log_of(tmp_path, (then["tick"] + 1, news | dict(edition=2))))
    (tmp_path / "later.csv").write_text(news["text"])
    assert outcome(*branch, "--weather", settings_file(tmp_path, file="later.csv", **LIVE)) == marked
    assert " " not in marked


def test_the_drop_of_a_table_of_the_first_edition_can_be_undone(up, tmp_path):
    shutil.unpack_archive(ROOT / "tests/frozen/station-of-edition-1.tar.xz", tmp_path)
    copy, log = tmp_path / "snapshot/scenario-copy", tmp_path / "snapshot/inputs.jsonl"
    then = json.loads((tmp_path / "snapshot/records.jsonl").read_text().splitlines()[-1])
    options = dict(tick_ms=0, ticks=then["tick"] + 1)
    cluster = up(copy, 1, inputs=log, **options)
    assert cluster.finish()[-1]["digest"] == then["digest"]
    succeed("amend", "--dir", cluster.run_dir, "--drop", 0)
    up(copy, 1, **options).finish()
    succeed("amend", "--dir", cluster.run_dir, "--add", log)
    again = up(copy, 1, stay=True, **options)
    again.await_state("finished")
    assert again.stream(then["tick"])[-1]["digest"] == then["digest"]


def test_a_users_own_forecast_json_is_neither_removed_nor_replaced(tmp_path):
    snapshot, out = snapshot_of(scenario(tmp_path), 1), tmp_path / "out"
    forecast(tmp_path, snapshot, "--ticks=2")
    succeed("export", "--from", snapshot, "--out", out)
    assert not list(out.glob("forecast*"))
    (out / "forecast.json").write_text(own := json.dumps(dict(kind="forecast", text=station(0))))
    succeed("export", "--from", snapshot, "--out", out)
    assert "would be replaced" in outcome("forecast", "--from", snapshot, "--ticks=2", "--out", out)
    assert (out / "forecast.json").read_text() == own


def test_what_is_lifted_or_replaced_no_longer_limits_a_live_wind(tmp_path):
    moist = CALM | dict(m1_pct=9, mherb_pct=90)
    path, gale = scenario(tmp_path, 4, moist, tick_s=600), dict(kind="wind", speed_m_s=16, from_deg=270)

    def news(weather):
        return dict(kind="forecast", text=f"hours_since_start,{','.join(weather)}\n0,{str([*weather.values()])[1:-1]}")

    for harsh, mild in [
        (dict(kind="controls", spread_factors=dict(others=10)), dict(kind="controls", spread_factors={})),
        (news(CALM | dict(m1_pct=1)), news(moist)),
    ]:
        assert "or less" in outcome("reference", path, "--inputs", log_of(tmp_path, (0, harsh), (2, gale)))
        assert " " not in outcome("reference", path, "--inputs", log_of(tmp_path, (0, harsh), (1, mild), (2, gale)))


GALE = dict(kind="wind", speed_m_s=16, from_deg=270, hold=True)
HARSH, MILD = (dict(kind="controls", spread_factors=factors) for factors in (dict(others=10), {}))


def bearing_a_gale(folder, ticks):
    return scenario(folder, ticks, CALM | dict(m1_pct=9, mherb_pct=90), tick_s=600)


def test_no_amendment_leaves_a_wind_that_the_tick_cannot_follow(up, tmp_path):
    planned = log_of(tmp_path, (0, HARSH), (1, MILD), (3, GALE))
    cluster = up(bearing_a_gale(tmp_path, 4), 1, inputs=planned, tick_ms=0)
    cluster.finish()

    def amended(*words):
        return tickgrid("amend", "--dir", cluster.run_dir, *words)

    for words in [("--drop", 1), ("--add", log_of(tmp_path, (2, HARSH)))]:
        assert "the run's input of tick 3 would then be refused" in amended(*words).stderr
    assert amended("--drop", 0).returncode == 0


def test_no_new_weather_comes_before_a_planned_wind_that_the_tick_could_then_not_follow(up, tmp_path):
    cluster = up(bearing_a_gale(tmp_path, 20), 1, inputs=log_of(tmp_path, (15, GALE)), tick_ms=600_000)
    cluster.await_tick(0)
    reply = cluster.gateway.request("POST", "/v1/inputs", json.dumps(HARSH), {"Content-Type": "application/json"})
    assert reply.status == 400 and b"input of tick 15 would then be refused" in reply.body
    cluster.gateway.add_input(MILD, "mild")

    succeed("snapshot", "--dir", cluster.run_dir, "--out", tmp_path / "now")
    what_if = ["--from", tmp_path / "now", "--ticks=20", "--inputs", log_of(tmp_path, (5, HARSH))]
    assert "input of tick 15 would then be refused" in outcome("forecast", *what_if, "--out", tmp_path / "out")


@pytest.mark.parametrize("zone", [dict(time_zone="-07:00"), {}], ids=["with a zone", "with none"])
def test_a_time_that_the_client_gave_is_the_same_time_when_it_is_sent_back(up, tmp_path, zone):
    more = dict(start="2024-08-01T12:00", places=[dict(name="Town", x=50, y=100)]) | zone
    cluster = up(scenario(tmp_path, **more), 1, tick_ms=600_000)
    cluster.await_tick(0)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    start = run.place("Town").time.values[0]
    bands = [dict(time=start + np.timedelta64(hours, "h"), wind_m_s=3, wind_from_deg=45) for hours in range(3)]
    run.send(dict(kind="forecast", bands=bands))
    assert run.inputs()[-1]["input"]["bands"][0]["time"] == run.model["start"]

    client.forecast(run, ticks=2, inputs=dict(kind="forecast", bands=bands), out=tmp_path / "out", program=TICKGRID)
    through_pandas = dict(kind="forecast", bands=[band | dict(time=pandas.Timestamp(band["time"])) for band in bands])
    with pytest.raises(TypeError, match="tz_localize") if zone else nullcontext():
        run.send(through_pandas)
