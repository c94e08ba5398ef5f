"""A file is read alike on every route: it gives the fire or the places that it gives in a scenario, or its refusal."""

import json
from datetime import datetime, timezone
from types import SimpleNamespace

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, tickgrid
from fires import CALM, write_scenario
from harness.local import TICKGRID
from odds import feature, grass_fire, places_in, snapshot_of
from test_map_forecasts import computed, files_of
from test_new_weather import log_of, settings_file
from test_producers import TABLES
from test_weather_files import FAULTS, FORMS, PLAIN

pytestmark = pytest.mark.usefixtures("own_cache")

USUAL_START = "2024-08-01T08:00"
STARTS = {
    "a typeset minus, in Newfoundland": "2024-08-01T08:00-02:30",
    "the month first": "2024-08-13T08:00",
    "the day first, over midnight": "2024-08-01T23:00",
    "over noon": "2024-08-01T11:00",
    "a row of units": "2024-08-01T08:00Z",
    "zones": "2024-08-01T15:00Z",
    "FEMS": "2024-08-01T10:00Z",
    "Synoptic": "2024-08-01T10:00Z",
    "Environment Canada": "2024-08-01T10:00",
    "Open-Meteo": "2024-08-01T10:00Z",
    "an airport": "2024-08-01T10:00",
}
LIVE = dict(mherb_pct=30, mwoody_pct=60)
BREEZE = CALM | dict(wind_m_s=4, wind_from_deg=247.5)


def producers_table(headings, line, _height):
    return "\n".join([headings, *(line.format(hour, total=600) for hour in (10, 11, 12))]).replace(",2,", ",0,")


# By its name, each is the cause of its refusal, and then a table's text with the keys beside it, or steady weather.
WEATHER = {name: (None, text, {}) for name, text in FORMS.items()}
WEATHER |= {name: (None, producers_table(*table), LIVE) for name, table in TABLES.items()}
WEATHER |= {"steady": (None, None, BREEZE), "steady, by the compass": (None, None, BREEZE | dict(wind_from_deg="WSW"))}
WEATHER |= {"steady radians": ("radians", None, BREEZE | dict(wind_from_deg=3.1416))}
WEATHER |= {"steady fractions": ("drier than any living fuel", None, BREEZE | dict(mherb_pct=3))}
WEATHER |= {
    cause: (cause, None, fault) if isinstance(fault, dict) else (cause, fault, {}) for cause, fault in FAULTS.items()
}
# The start settles the one, and a run that has begun has a lower limit of its own for the other.
WEATHER["may have the day or the month first"] = None, FAULTS["may have the day or the month first"], {}
WEATHER["stand for a missing reading"] = "strongest_wind_m_s", FAULTS["stand for a missing reading"], {}


def scenario(folder, start, weather):
    """The fire is lit once every route has brought the weather."""
    folder.mkdir(exist_ok=True)
    land = dict(landscape=dict(generate="uniform", fuel=102, side_m=3000), ignitions=[dict(x=10, y=50, time_s=2400)])
    quiet = dict(smoke=dict(g_per_kg=0), embers=dict(per_hectare=0), hold_last_weather=True)
    clock = dict(start=start) | (dict(time_zone="UTC") if start.endswith("Z") else {})
    return write_scenario(folder, 30, weather=weather, tick_s=300, **land, **quiet, **clock)


def outcome(*words):
    done = tickgrid(*words)
    assert done.returncode in (0, 2), done.stderr
    return done.stderr if done.returncode else json.loads(done.stdout.splitlines()[-1])["digest"]


@pytest.mark.parametrize("start", sorted({USUAL_START, *STARTS.values()}))
def test_weather_is_read_alike_on_every_route(up, tmp_path, start):
    first = scenario(tmp_path / "first", start, CALM)
    snapshot, cluster = snapshot_of(up, first, 1), up(first, 1, name="live", tick_ms=600_000)
    cluster.await_tick(0)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)

    def logged(send):
        try:
            send()
        except client.Refused as refusal:
            return str(refusal)
        return outcome("reference", first, "--inputs", log_of(tmp_path, (1, run.inputs()[-1]["input"])))

    unchanged = outcome("reference", first)
    for name, (cause, text, keys) in WEATHER.items():
        if STARTS.get(name, USUAL_START) != start:
            continue
        if text is not None:
            (tmp_path / "table.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
        settings = keys if text is None else keys | dict(file="table.csv")
        path = settings_file(tmp_path, **settings) if keys else tmp_path / "table.csv"
        routes = {
            "scenario": outcome("reference", scenario(tmp_path, start, settings)),
            "--weather": outcome("reference", "--from", snapshot, "--weather", path),
            "weather, from Python": logged(lambda: client.send_weather(run, path, program=TICKGRID)),
        }
        if isinstance(text, str):
            news = dict(kind="forecast", text=text) | keys
            routes["--inputs"] = outcome("reference", first, "--inputs", log_of(tmp_path, (1, news)))
            routes["HTTP"] = logged(lambda: run.send(news))
        for route, got in routes.items():
            assert cause in got if cause else got == routes["scenario"] != unchanged and " " not in got, (name, route)
            assert route == "scenario" or "wildfire." not in got, (name, route)


def square(west, north, side):
    return [(west, north), (west + side, north), (west + side, north + side), (west, north + side), (west, north)]


TOWN, RING = feature("Town", "Point", (25.5, 140.5), radius_m=60), square(10.0, 130.0, 40.0)
# By the cause of its refusal, if it has one.
PLACES = {
    None: dict(
        features=[
            TOWN,
            feature(" Padded ", "Polygon", [RING, square(15.0, 135.0, 9.0)], radius_m=0),
            feature("Road", "LineString", [(23.5, -10.0), (23.5, 900.0)]),
            feature("", "Point", (-45.5, 140.5)),
        ]
    ),
    "overlaps another ring, or repeats it": dict(features=[feature("Town", "Polygon", [RING, RING])]),
    "overlaps itself": dict(features=[feature("Town", "Polygon", [RING + RING])]),
    "it has 1 features of 40": dict(features=[TOWN], totalFeatures=40),
    "it has 1 features of 7": dict(features=[TOWN], context=dict(matched=7)),
    "links to another page": dict(features=[TOWN], links=[dict(rel="next", href="page2")]),
    "exceededTransferLimit": dict(features=[TOWN], exceededTransferLimit=True),
    "feature 2: it has no geometry": dict(features=[TOWN, TOWN | dict(geometry=None)]),
    'another place is named "Town"': dict(features=[TOWN, TOWN]),
    'no property "name"': dict(features=[TOWN | dict(properties=dict(name=["Town"]))]),
    "looks like its radius": dict(features=[feature("Town", "Point", (25.5, 140.5), radius_km=1)]),
    "has no place on the landscape": dict(features=[feature("Abroad", "Point", (-45.5, 140.5))]),
}


@pytest.mark.parametrize("causes", [list(PLACES)[n::3] for n in range(3)], ids=range(3))
def test_places_are_read_alike_on_every_route(up, tmp_path, causes):
    cluster = up(grass_fire(tmp_path, 10), 1, tick_ms=0, stay=True)
    cluster.await_state("finished")
    (own := tmp_path / "own").mkdir()
    out, towns = tmp_path / "out", own / "towns.geojson"

    def by_command(*words):
        done = tickgrid(*words, "--out", tmp_path / words[0])
        return done.stderr if done.returncode else places_in(tmp_path / words[0])

    def by_gateway(places):
        forecast = computed(cluster.gateway, dict(hours=0.1, places=places))
        if forecast["state"] != "done":
            return forecast["reason"]
        (own / "places.csv").write_bytes(files_of(cluster.gateway, forecast, "forecast")["places.csv"])
        return places_in(own)

    def by_python(places):
        try:
            client.forecast(cluster.run_dir, ticks=16, places=places, out=out, program=TICKGRID)
        except client.Refused as refusal:
            return str(refusal)
        return places_in(out)

    for cause in causes:
        towns.write_text(json.dumps(places := dict(type="FeatureCollection") | PLACES[cause]))
        steady = ["--members=1", "--wind-percent=0", "--wind-degrees=0", "--moisture-percent=0"]
        named = by_command("ensemble", grass_fire(own, 16, places="towns.geojson", embers=dict(per_hectare=0)), *steady)
        given = by_command("export", "--scenario", grass_fire(own, 16, embers=dict(per_hectare=0)), "--places", towns)
        live = [by_gateway(places), by_python(places)]
        if cause:
            assert all(cause in said for said in [named, given, *live]), (cause, named, given, live)
            assert not any("wildfire." in said for said in [given, *live]), cause
        else:
            assert named == given and list(named) == list(live[0]) == ["Town", "Padded", "Road"] and live[0] == live[1]


def test_python_converts_an_input_alike_on_every_route(up, tmp_path):
    snapshot = snapshot_of(up, grass_fire(tmp_path), 1)
    line = dict(time=datetime(2024, 8, 1, 21, 5, tzinfo=timezone.utc), input=dict(kind="ignite", x=70, y=90))
    town = dict(type="Feature", properties=dict(name="Town"), geometry=dict(type="Point", coordinates=[167_000, -2700]))
    frame = SimpleNamespace(crs="EPSG:32631", __geo_interface__=dict(type="FeatureCollection", features=[town]))
    results = client.forecast(snapshot, ticks=10, inputs=[line], places=frame, out=tmp_path / "out", program=TICKGRID)
    assert float(results.cells.arrival_s[90, 70]) == pytest.approx(300, abs=1)
    assert float(places_in(tmp_path / "out")["Town"]["longitude"]) == pytest.approx(0.0088, abs=0.0005)


def test_a_table_that_is_to_wait_does_so_on_every_route(up, tmp_path):
    first = scenario(tmp_path / "first", USUAL_START, BREEZE)
    snapshot = snapshot_of(up, first, 1)
    (tmp_path / "table.csv").write_text(PLAIN)
    later = dict(kind="forecast", text=PLAIN.replace("08:00", "08:50"))
    right = outcome("reference", first, "--inputs", log_of(tmp_path, (1, later)))
    for wait in [{"from": "2024-08-01 08:50"}, {"from_s": 3000}]:
        assert outcome("reference", first, "--inputs", log_of(tmp_path, (1, later | dict(text=PLAIN) | wait))) == right
        path = settings_file(tmp_path, file="table.csv", **wait)
        assert outcome("reference", "--from", snapshot, "--weather", path) == right
    assert right != outcome("reference", "--from", snapshot, "--weather", tmp_path / "table.csv")
