"""A fire is lit where and when its user meant, and what comes out says when it is."""

import json
import math

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, tickgrid
from fires import CALM, Landscape, exported, write_scenario

pytestmark = pytest.mark.usefixtures("own_cache")

NOON = "2024-08-01T12:00Z"


def scenario(folder, ticks=20, **more):
    settings = dict(
        landscape=dict(generate="uniform", fuel=102, side_m=3000),
        weather=CALM | dict(wind_m_s=4, wind_from_deg=270),
        ignitions=[dict(x=10, y=50)],
        embers=dict(per_hectare=0),
        tick_s=60,
    )
    return write_scenario(folder, ticks, **settings | more)


def burnt(*arguments):
    result = tickgrid("reference", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout.splitlines()[-1])["totals"]["burnt_cells"]


def refusal(*arguments):
    result = tickgrid("reference", *arguments)
    assert result.returncode == 2, result.stdout
    return result.stderr


def with_point(folder, properties, coordinates=(0.005, -0.01), **more):
    feature = {"type": "Feature", "properties": properties, "geometry": {"type": "Point", "coordinates": coordinates}}
    (folder / "lit.geojson").write_text(json.dumps(feature))
    return scenario(folder, ignitions="lit.geojson", start=NOON, **more)


def test_ordinary_properties_are_not_taken_for_times(tmp_path):
    names = {"name": "Route 2 Junction", "near": "Mile 4 Marker", "validated": True, "updated_by": "crew 7"}
    names |= {"zone": "EAST", "rh_min": 12, "fuel_10_hr": 7}
    numbers = {"radius_m": math.nan, "scale": "1:24000", "OBJECTID": 1234567890, "DateCurrent": ""}
    assert burnt(with_point(tmp_path, names | numbers, ["0.005", "-0.01"])) == burnt(with_point(tmp_path, {}))


@pytest.mark.parametrize(
    "properties",
    [
        {"time": 1722514200000},
        {"time": "8/1/2024 12:10 UTC"},
        {"Time ": "2024/08/01 14:10:00+02"},
        {"date": "2024-08-01", "time": "12:10Z"},
        {"time_s": "600"},
    ],
)
def test_a_time_is_read_as_tools_write_it(tmp_path, properties):
    assert burnt(with_point(tmp_path, properties)) == burnt(with_point(tmp_path, {"time_s": 600})) > 1


def test_a_fault_in_the_ignitions_names_their_file(tmp_path):
    assert "lit.geojson, feature 1: radius_m must be" in refusal(with_point(tmp_path, {"radius_m": math.inf}))
    assert "lit.geojson" in refusal(with_point(tmp_path, {"time": "noon"}))


def test_an_ignition_without_a_zone_needs_one_if_the_start_has_one(tmp_path):
    local = {"time": "2024-08-01T14:10"}
    assert "set wildfire.time_zone" in refusal(with_point(tmp_path, local))
    assert burnt(with_point(tmp_path, local, time_zone="+02:00")) == burnt(with_point(tmp_path, {"time_s": 600}))


@pytest.mark.parametrize("zone", ["", "-07:00"])
def test_a_run_goes_on_from_an_exported_perimeter_at_its_date(tmp_path, zone):
    first = exported(tmp_path, "--scenario", scenario(tmp_path, 60, start=f"2024-08-01T12:00{zone}"))
    second = scenario(tmp_path, start=f"2024-08-01T12:55{zone}", ignitions=str(first["folder"] / "perimeter.geojson"))
    arrival_s = exported(tmp_path, "--scenario", second)["arrival_s"].ReadAsArray()
    assert set(arrival_s[first["fire"].ReadAsArray() > 0]) == {300}


def test_a_perimeter_that_was_exported_without_a_date_needs_a_time(tmp_path):
    whole = burnt(scenario(tmp_path, 150))
    perimeter = str(exported(tmp_path, "--scenario", scenario(tmp_path, 60))["folder"] / "perimeter.geojson")
    assert "ignitions_time_s = 0" in refusal(scenario(tmp_path, 90, ignitions=perimeter))
    assert burnt(scenario(tmp_path, 90, ignitions=perimeter, ignitions_time_s=0)) == pytest.approx(whole, rel=0.05)


def test_every_output_has_its_date(up, tmp_path):
    path = scenario(tmp_path, 2, start="2024-08-01T16:59-07:00")
    start, smoke, fire = "2024-08-01T23:59:00Z", "2024-08-02T00:00:00Z", "2024-08-02T00:01:00Z"
    files = exported(tmp_path, "--scenario", path)
    assert [files[name].GetMetadataItem("time") for name in ("fire", "pm25")] == [fire, smoke]
    assert files["arrival_s"].GetMetadataItem("start") == start
    [patch] = json.loads((files["folder"] / "perimeter.geojson").read_text())["features"]
    assert patch["properties"]["time"] == fire
    run = client.Run(up(path, 1, stay=True).gateway.url, patience_s=TIMEOUT_S)
    window = run.window(min_tick=1)
    assert (run.model["start"], window.start, window.time, window.pm25.time) == (start, start, fire, smoke)


@pytest.fixture
def in_catalonia(tmp_path):
    """Its longitudes and latitudes, about 3 and 42, are also those of cells."""
    land = Landscape(tmp_path)
    land.WEST, land.NORTH = 498_000, 4_663_000
    return scenario(tmp_path, 60_000, landscape=land.write("fuel.tif", land.values["fuel"], crs="EPSG:32631"))


@pytest.mark.parametrize(
    "shape, cause",
    [
        (dict(x=2.99, y=42.1), "longitude and latitude"),
        (dict(x=42.1, y=2.99), "longitude and latitude"),
        (dict(perimeter=[[[2.99, 42.1], [3.0, 42.1], [3.0, 42.11]]]), "longitude and latitude"),
        (dict(line=[[499_000, 4_662_000], [499_500, 4_662_000]]), "in metres"),
        (dict(line=[[-116.99, 36.14], [-116.99, 36.18]]), "outside the landscape"),
    ],
)
def test_positions_that_are_not_cells_are_refused(in_catalonia, tmp_path, shape, cause):
    kind = "firebreak" if "line" in shape else "ignite"
    (tmp_path / "log").write_text(json.dumps({"tick": 1, "input": {"kind": kind} | shape}))
    assert cause in refusal(in_catalonia, "--ticks", 2, "--inputs", tmp_path / "log")
    assert cause in refusal(scenario(tmp_path, landscape="fuel.tif", ignitions=[shape]))


def test_a_live_run_refuses_degrees_and_takes_the_same_cell_in_whole_numbers(up, in_catalonia):
    run = client.Run(up(in_catalonia, 1, tick_ms=100).gateway.url, patience_s=TIMEOUT_S)
    with pytest.raises(client.Refused, match="longitude and latitude"):
        run.ignite(2.99, 42.1)
    assert run.ignite(2, 42) >= 0


@pytest.fixture
def with_lake(tmp_path):
    """The lake has the columns 70 to 75 of the rows 58 to 65, but for an island of one cell."""
    land = Landscape(tmp_path)
    land.values["fuel"][63, 73] = 102
    return scenario(tmp_path, 100_000, landscape=land.layers(), ignitions=[], tick_s=1)


def test_a_live_ignition_that_can_light_nothing_is_refused(up, with_lake):
    cluster = up(with_lake, 1, tick_ms=100)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    for shape in (dict(x=72, y=60), dict(x=72, y=60, radius_m=40), dict(line=[[71, 60], [74, 60]])):
        with pytest.raises(client.Refused, match="starts no fire, because the ground there does not burn"):
            run.send(dict(kind="ignite") | shape)
    run.firebreak([(20, 0), (20, 99)], width_m=300)
    with pytest.raises(client.Refused, match="starts no fire, because it lies on a barrier or a firebreak"):
        run.ignite(20, 50)
    run.send(dict(kind="ignite", perimeter=[[[71.5, 61.5], [75.5, 61.5], [75.5, 65.5], [71.5, 65.5]]]))
    run.ignite(72, 60, radius_m=120)
    assert len(cluster.gateway.get("/v1/inputs").body.splitlines()) == 3


def test_a_logged_ignition_that_lights_nothing_is_read_and_reported(with_lake, tmp_path):
    lines = [dict(tick=1, input=dict(kind="ignite", x=x, y=60)) for x in (20, 72)]
    (log := tmp_path / "log").write_text("\n".join(map(json.dumps, lines)))
    done = tickgrid("reference", with_lake, "--ticks", 3, "--inputs", log)
    assert done.returncode == 0 and done.stderr.count("starts no fire") == 1 and f"{log}:2: " in done.stderr


@pytest.mark.parametrize(
    "properties, cause",
    [
        ({"Radius (ft)": 500}, "looks like its radius"),
        ({"time": "2024-08-01 12:05", "timezone": "PDT"}, "stands apart from its time"),
        ({"time": "2024-08-01 12:05", "zone": "PDT"}, "stands apart from its time"),
        ({"time": "2024-08-01 12:05-12:15"}, "a zone that no place has"),
        ({"diameter_m": 200}, "looks like its radius"),
        ({"delay": 10}, "looks like its time"),
        ({"ign_min": 10}, "looks like its time"),
        ({"tick": 9, "time_s": 600}, "exported with no date"),
    ],
)
def test_a_property_that_changes_the_fire_is_not_ignored(tmp_path, properties, cause):
    feature = dict(type="Feature", geometry=dict(type="Point", coordinates=[0.005, -0.01]), properties=properties)
    (tmp_path / "lit.geojson").write_text(json.dumps(feature))
    assert cause in refusal(scenario(tmp_path, ignitions="lit.geojson", start=NOON, time_zone="UTC"))


def with_collection(folder, coordinates, members, **more):
    feature = dict(type="Feature", geometry=dict(type="Point", coordinates=coordinates))
    (folder / "lit.geojson").write_text(json.dumps(dict(type="FeatureCollection", features=[feature]) | members))
    return scenario(folder, ignitions="lit.geojson", start=NOON, **more)


def test_a_time_beside_the_features_is_not_ignored(tmp_path):
    timed = tmp_path, [0.005, -0.01], dict(properties=dict(time="2024-08-01T12:10Z"))
    assert "stands beside the features" in refusal(with_collection(*timed))
    assert burnt(with_collection(*timed, ignitions_time_s=0)) == burnt(with_point(tmp_path, {}))


def test_a_crs_may_be_given_by_its_code(tmp_path):
    utm = dict(crs=dict(type="EPSG", properties=dict(code=32631)))
    assert burnt(with_collection(tmp_path, [166_578.6, -1106.8], utm)) == burnt(with_point(tmp_path, {}))


def test_going_on_from_a_fire_that_was_cut_off_says_so(tmp_path):
    first = exported(tmp_path, "--scenario", scenario(tmp_path, ignitions=[dict(x=98, y=50)], start=NOON))
    result = tickgrid(
        "reference", scenario(tmp_path, 30, start=NOON, ignitions=str(first["folder"] / "perimeter.geojson"))
    )
    assert result.returncode == 0 and "edge had cut off" in result.stderr
