"""What the tests of forecasts, places and parts have in common."""

import csv
import json

from cluster import tickgrid
from fires import CALM, write_scenario
from osgeo import gdal

DEGREES_IN_CELL = 30 / 111_319.49079327357
START = "2024-08-01T21:00:00Z"


def grass_fire(folder, ticks=60, **more):
    """It runs east from cell (20, 140), across two squares of the rasters."""
    settings = dict(
        landscape=dict(generate="uniform", fuel=102, side_m=9000),
        weather=CALM | dict(wind_m_s=7, wind_from_deg=270),
        ignitions=[dict(x=20, y=140), dict(x=250, y=250)],
        embers=dict(least_flame_m=0.5, per_hectare=1, delay_s=120, farthest_m=300),
        tick_s=60,
        start=START,
    )
    return write_scenario(folder, ticks, **settings | more)


def feature(name, kind, cells, **properties):
    def placed(part):
        return (
            [part[0] * DEGREES_IN_CELL, -part[1] * DEGREES_IN_CELL] if isinstance(part, tuple) else [*map(placed, part)]
        )

    return dict(
        type="Feature", properties=dict(name=name) | properties, geometry=dict(type=kind, coordinates=placed(cells))
    )


def write_features(path, *features):
    path.write_text(json.dumps(dict(type="FeatureCollection", features=features)))
    return path


def write_towns(folder):
    return write_features(
        folder / "towns.geojson",
        feature("Near", "Point", (45.5, 140.5)),
        feature("Aside", "Point", (60.5, 152.5), radius_m=60),
        feature("Road", "LineString", [(70.5, 10.0), (70.5, 200.0)]),
        feature("Far", "Polygon", [[(200.0, 10.0), (220.0, 10.0), (220.0, 30.0), (200.0, 10.0)]]),
    )


def rows_of(path):
    with open(path, encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def places_in(folder):
    return {row["name"]: row for row in rows_of(folder / "places.csv")}


def rasters_in(folder):
    return {path.stem: gdal.Open(str(path)).ReadAsArray() for path in folder.glob("*.tif")}


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def refusal(*words):
    result = tickgrid(*words)
    assert result.returncode == 2, result.stdout + result.stderr
    return result.stderr


def snapshot_of(up, scenario, ticks):
    up(scenario, 1, tick_ms=0, ticks=ticks, snapshots=scenario.parent / "snapshots").finish()
    return (scenario.parent / "snapshots/final").resolve()
