"""A fire that is told its own perimeter, as an observation or as a new run's ignition, goes on as it would have."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from fires import Landscape, data_folder, exported, write_scenario
from osgeo import gdal, gdal_array, ogr

pytestmark = pytest.mark.usefixtures("own_cache")

Settings = dict[str, Any]


def uniform(fuel: int, from_deg: int) -> Settings:
    moistures = dict(m1_pct=5, m10_pct=6, m100_pct=7, mherb_pct=40, mwoody_pct=80)
    return dict(
        tick_s=60,
        landscape=dict(generate="uniform", fuel=fuel, side_m=15_000),
        ignitions=[dict(x=150, y=250, radius_m=100)],
        weather=dict(wind_m_s=5, wind_from_deg=from_deg) | moistures,
        embers=dict(per_hectare=0),
        smoke=dict(g_per_kg=0),
    )


def tubbs() -> Settings:
    """With crowns and embers."""
    folder = data_folder() / "real_fires" / "tubbs"
    layers = {path.stem: str(path) for path in (folder / "landscape").glob("*.tif")}
    return dict(
        tick_s=30,
        landscape=layers
        | dict(
            slope_unit="degrees",
            unknown_fuel="unburnable",
            canopy_base_height_unit="dm",
            canopy_bulk_density_unit="kg/m3 x 100",
        ),
        ignitions=str(folder / "ignitions.geojson"),
        weather=str(folder / "weather.csv"),
        smoke=dict(g_per_kg=0),
    )


def burn(folder: Path, minutes: int, settings: Settings, perimeters: dict[int, Any] = {}) -> dict[str, Any]:
    """The exported files. The observed perimeters are by their minutes."""
    in_minute = 60 // settings["tick_s"]
    inputs = [dict(tick=at * in_minute, input=dict(kind="observed", perimeter=one)) for at, one in perimeters.items()]
    (log := folder / "inputs.jsonl").write_text("".join(json.dumps(one) + "\n" for one in inputs))
    return exported(folder, "--scenario", write_scenario(folder, minutes * in_minute, **settings), "--inputs", log)


def rings_around(cells: np.ndarray) -> list[Any]:
    raster = gdal_array.OpenArray(cells.astype("u1"))
    source = ogr.GetDriverByName("Memory").CreateDataSource("")
    gdal.Polygonize(raster.GetRasterBand(1), raster.GetRasterBand(1), layer := source.CreateLayer("patches"), -1)
    return [ring for patch in layer for ring in json.loads(patch.geometry().ExportToJson())["coordinates"]]


def check_observations(folder: Path, settings: Settings, hours: int, every_min: int) -> None:
    unbroken = burn(folder, 60 * hours, settings)
    arrival_s = unbroken["arrival_s"].ReadAsArray()
    burnt = {at: (arrival_s > 0) & (arrival_s < 60 * at) for at in range(every_min, 60 * hours, every_min)}
    told = burn(folder, 60 * hours, settings, {at: rings_around(cells) for at, cells in burnt.items() if cells.any()})
    assert np.count_nonzero(arrival_s) > 100
    for field in ("arrival_s", "flame_m"):
        np.testing.assert_array_equal(told[field].ReadAsArray(), unbroken[field].ReadAsArray())


@pytest.mark.parametrize("fuel, from_deg, hours, every_min", [(183, 270, 12, 60), (165, 250, 6, 15), (102, 290, 2, 10)])
def test_its_own_perimeter_changes_neither_a_fire_nor_its_flames(
    tmp_path: Path, fuel: int, from_deg: int, hours: int, every_min: int
) -> None:
    check_observations(tmp_path, uniform(fuel, from_deg), hours, every_min)


@pytest.mark.parametrize("every_min", [60, 20])
def test_its_own_perimeter_does_not_change_tubbs(tmp_path: Path, every_min: int) -> None:
    check_observations(tmp_path, tubbs(), 8, every_min)


@pytest.mark.parametrize("cell_m", [30, 70])
def test_a_perimeter_comes_back_to_its_own_cells_on_a_wide_landscape(tmp_path: Path, cell_m: int) -> None:
    """It is 450 km wide, in Alaska. The larger cells overhang it."""
    land = Landscape(tmp_path)
    land.WEST, land.NORTH = 100_000, 1_900_000
    fuel = land.write("fuel.tif", np.full((150, 150), 183), crs="EPSG:3338", plot_m=3000)
    spots = [dict(x=at // cell_m, y=at // cell_m, radius_m=200) for at in (14_000, 210_000, 436_000)]
    settings = uniform(183, 270) | dict(landscape=dict(fuel=fuel), cell_m=cell_m, ignitions=spots)

    def perimeter(observed: dict[int, Any]) -> Settings:
        features = json.loads((burn(tmp_path, 2, settings, observed)["folder"] / "perimeter.geojson").read_text())
        return dict(type="GeometryCollection", geometries=[one["geometry"] for one in features["features"]])

    own = perimeter({})
    assert len(own["geometries"]) == 3 and perimeter({1: own}) == own


def in_legs(folder: Path, settings: Settings, legs: int, minutes: int, suffix: str = ".geojson") -> Settings:
    """The settings that go on after so many runs, each of which is lit from the last one's perimeter."""
    for _ in range(legs):
        perimeter = burn(folder, minutes, settings)["folder"] / "perimeter.geojson"
        facts = json.loads(perimeter.read_text())["features"][0]["properties"]
        when = dict(start=facts["time"]) if "time" in facts else dict(ignitions_time_s=0)
        if (saved := perimeter.with_suffix(suffix)) != perimeter:
            gdal.VectorTranslate(str(saved), str(perimeter))
        settings = settings | when | dict(ignitions=str(saved))
    return settings


def check_restarts(folder: Path, settings: Settings, hours: int, suffix: str = ".geojson") -> None:
    unbroken = burn(folder, 60 * hours, settings)
    last = burn(folder, 60, in_legs(folder, settings, hours - 1, 60, suffix))
    cells = [np.count_nonzero(files["fire"].ReadAsArray()) for files in (last, unbroken)]
    assert cells[0] == pytest.approx(cells[1], rel=0.1)


@pytest.mark.parametrize("fuel, from_deg, hours", [(183, 270, 8), (165, 250, 4), (102, 290, 3)])
def test_a_fire_goes_on_from_its_hourly_perimeters(tmp_path: Path, fuel: int, from_deg: int, hours: int) -> None:
    check_restarts(tmp_path, uniform(fuel, from_deg), hours)


@pytest.mark.parametrize("fuel, from_deg, hours", [(183, 270, 8), (165, 250, 4)])
def test_a_slow_fire_goes_on_from_shapefiles(tmp_path: Path, fuel: int, from_deg: int, hours: int) -> None:
    check_restarts(tmp_path, uniform(fuel, from_deg), hours, ".shp")


def test_a_slow_fire_goes_on_from_an_earlier_hour_of_each_run(tmp_path: Path) -> None:
    def hours(minutes: int, settings: Settings) -> list[Settings]:
        path = burn(tmp_path, minutes, settings)["folder"] / "hourly_perimeters.geojson"
        return json.loads(path.read_text())["features"]

    settings = uniform(183, 270)
    unbroken = hours(360, settings)[-1]
    for _ in range(6):
        (tmp_path / "hour.geojson").write_text(json.dumps(first := hours(90, settings)[0]))
        settings |= dict(ignitions="hour.geojson", ignitions_time_s=0)
    assert first["properties"]["area_ha"] == pytest.approx(unbroken["properties"]["area_ha"], rel=0.1)


@pytest.mark.parametrize("suffix", [".geojson", ".shp"])
def test_a_fire_goes_on_alike_at_every_tick(tmp_path: Path, suffix: str) -> None:
    """Its rim crosses the borders of four tiles."""
    settings = in_legs(tmp_path, uniform(102, 250) | dict(ignitions=[dict(x=110, y=260)]), 1, 50, suffix)
    long, short = (burn(tmp_path, 30, settings | dict(tick_s=tick_s)) for tick_s in (60, 1))
    np.testing.assert_array_equal(long["arrival_s"].ReadAsArray(), short["arrival_s"].ReadAsArray())


def test_erased_fire_does_not_come_back_ahead_of_the_perimeter(tmp_path: Path) -> None:
    """The fuel dries and the wind rises seven minutes before the observation, which is five minutes behind."""
    hours = [0, 0.0925, 0.185, 0.2775, 0.30444, 0.39694, 0.42389, 0.51639, 0.79417, 0.88667, 0.91361, 1.19139]
    speeds = [12, 8, 8, 12, 8, 0, 0, 0, 12, 5, 0, 12]
    directions = [107, 332, 165, 334, 241, 280, 107, 247, 110, 265, 244, 52]
    lines = zip(hours, speeds, directions, [4, 8, 3, 3, 8, 8, 3, 8, 8, 40, 40, 8])
    (tmp_path / "weather.csv").write_text(
        "hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n"
        + "".join(f"{hour},{m_s},{deg},{m1},{m1 + 1},{m1 + 2},40,70\n" for hour, m_s, deg, m1 in lines)
    )
    valleys = dict(landscape=dict(generate="valleys", side_m=18_000), ignitions=[dict(x=128, y=128, radius_m=240)])
    settings = uniform(0, 0) | valleys | dict(seed=11, tick_s=10, weather="weather.csv")
    held = exported(tmp_path, "--scenario", write_scenario(tmp_path, 441, **settings))["fire"].ReadAsArray() > 0
    seen = dict(kind="observed", perimeter=rings_around(held))

    def reach(ticks: list[int], **changes: Any) -> int:
        (log := tmp_path / "log").write_text("".join(json.dumps(dict(tick=tick, input=seen)) + "\n" for tick in ticks))
        files = exported(tmp_path, "--scenario", write_scenario(tmp_path, 492, **settings | changes), "--inputs", log)
        beyond = np.argwhere((files["fire"].ReadAsArray() > 0) & ~held)
        return np.abs(beyond[:, None] - np.argwhere(held)).max(axis=2).min(axis=1).max()

    assert max(reach([471]), reach([471, 472])) <= reach([471], ignitions=[]) + 1


def test_a_fire_is_corrected_alike_at_the_longest_tick(tmp_path: Path) -> None:
    weather = dict(wind_m_s=8, wind_from_deg=71, m1_pct=4, m10_pct=5, m100_pct=7, mherb_pct=40, mwoody_pct=70)
    grass = dict(landscape=dict(generate="uniform", fuel=102, side_m=3000), ignitions=[dict(x=298, y=288)])
    settings = uniform(0, 0) | grass | dict(cell_m=5, strongest_wind_m_s=8, weather=weather)

    def arrivals(parts: int, seen: dict[int, Any]) -> np.ndarray:
        inputs = [dict(tick=at * parts, input=dict(kind="observed", perimeter=one)) for at, one in seen.items()]
        (log := tmp_path / "log").write_text("".join(json.dumps(one) + "\n" for one in inputs))
        scenario = write_scenario(tmp_path, 12 * parts, **settings | dict(tick_s=245 / parts))
        return exported(tmp_path, "--scenario", scenario, "--inputs", log)["arrival_s"].ReadAsArray()

    seen: dict[int, Any] = {}
    for tick, by_s in [(2, 428.75), (3, 735)]:
        so_far = arrivals(4, seen)
        seen[tick] = rings_around((so_far > 0) & (so_far < by_s))
    np.testing.assert_array_equal(arrivals(1, seen), arrivals(4, seen))


@pytest.mark.parametrize("kind, cells_long", [("observed", 3), ("observed", 10), ("ignite", 10)])
def test_a_strip_of_fire_just_across_a_firebreak_spreads(tmp_path: Path, kind: str, cells_long: int) -> None:
    def burnt_beside(west: float, east: float) -> list[bool]:
        strip = [[west, 95], [east, 95], [east, 95 + cells_long], [west, 95 + cells_long]]
        inputs = [dict(kind="firebreak", line=[[100, 0], [100, 500]], width_m=10), dict(kind=kind, perimeter=[strip])]
        (log := tmp_path / "log").write_text("".join(json.dumps(dict(tick=1, input=one)) + "\n" for one in inputs))
        scenario = write_scenario(tmp_path, 20, **uniform(102, 270) | dict(ignitions=[]))
        fire = exported(tmp_path, "--scenario", scenario, "--inputs", log)["fire"].ReadAsArray()
        return [fire[:, :100].any(), fire[:, 100:].any()]

    assert burnt_beside(100.3, 100.95) == [False, True] and burnt_beside(99.05, 99.7) == [True, False]


def check_false_alarm(folder: Path, x: int, y: int) -> None:
    """It is erased after an hour. Each hour's observation agrees with the true fire."""
    settings = uniform(183, 250) | dict(ignitions=[dict(x=128, y=128, radius_m=100)])
    alone = burn(folder, 480, settings)["arrival_s"].ReadAsArray()
    seen = {at: rings_around((alone > 0) & (alone < 60 * at)) for at in range(60, 480, 60)}
    settings["ignitions"].append(dict(x=x, y=y))
    np.testing.assert_array_equal(burn(folder, 480, settings, seen)["arrival_s"].ReadAsArray(), alone)


@pytest.mark.parametrize("x, y", [(110, 140), (118, 134)])
def test_a_false_alarm_does_not_slow_the_true_fire(tmp_path: Path, x: int, y: int) -> None:
    check_false_alarm(tmp_path, x, y)


@pytest.mark.parametrize("fuel, x, y", [(183, 124, 128), (165, 123, 129)])
def test_true_observations_do_not_slow_a_fire_that_was_once_corrected(
    tmp_path: Path, fuel: int, x: int, y: int
) -> None:
    """The false alarm touches the perimeter that erases it."""
    settings = uniform(fuel, 250) | dict(ignitions=[dict(x=128, y=128, radius_m=100)])
    alone = burn(tmp_path, 720, settings)["arrival_s"].ReadAsArray()
    seen = {at: rings_around((alone > 0) & (alone < 60 * at)) for at in range(60, 720, 60)}
    settings["ignitions"].append(dict(x=x, y=y))
    once, hourly = (burn(tmp_path, 720, settings, one)["fire"].ReadAsArray() for one in ({60: seen[60]}, seen))
    assert np.count_nonzero(once) <= np.count_nonzero(hourly) <= np.count_nonzero(alone)


@pytest.mark.parametrize("time", ["2024/08/01 11:00:00+00", "1 Aug 2024 4:00 AM PDT"])
def test_a_rim_keeps_its_ages_however_its_time_is_written(tmp_path: Path, time: str) -> None:
    settings = in_legs(tmp_path, uniform(183, 270) | dict(start="2024-08-01T10:00Z"), 1, 60)

    def ages() -> str:
        perimeter = burn(tmp_path, 90, settings | dict(start="2024-08-01T10:30Z"))["folder"] / "perimeter.geojson"
        return json.loads(perimeter.read_text())["features"][0]["properties"]["rim_ages"]

    plain, converted = ages(), json.loads(Path(settings["ignitions"]).read_text())
    converted["features"][0]["properties"]["time"] = time
    (tmp_path / "converted.geojson").write_text(json.dumps(converted))
    settings["ignitions"] = "converted.geojson"
    assert ages() == plain
