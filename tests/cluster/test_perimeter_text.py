"""An exported perimeter is valid GeoJSON of just the burnt cells."""

import json

import numpy as np
import pytest
from fires import CALM, Landscape, exported, write_scenario
from osgeo import gdal, ogr


@pytest.mark.parametrize(
    "crs, west_m, north_m", [("EPSG:32660", 703_000, 5_800_000), ("EPSG:32719", 350_000, 6_300_000)]
)
def test_a_fire_with_many_holes_keeps_its_cells_also_across_longitude_180(tmp_path, own_cache, crs, west_m, north_m):
    land = Landscape(tmp_path)
    land.WEST, land.NORTH = west_m, north_m
    fuel = land.write("fuel.tif", np.where(np.random.default_rng(1).random((130, 150)) < 0.15, 91, 102), crs)
    weather, ignitions = CALM | dict(wind_m_s=5, wind_from_deg=260), [dict(x=40, y=65, radius_m=90)]
    scenario = write_scenario(tmp_path, 120, landscape=dict(fuel=fuel), weather=weather, ignitions=ignitions, tick_s=60)
    files = exported(tmp_path, "--scenario", scenario)
    features = json.loads((files["folder"] / "hourly_perimeters.geojson").read_text())["features"]
    area = ogr.CreateGeometryFromJson(json.dumps(features[-1]["geometry"]))
    polygons = area if area.GetGeometryType() == ogr.wkbMultiPolygon else [area]
    rings = [(number > 0, np.array(ring.GetPoints()).T) for one in polygons for number, ring in enumerate(one)]
    assert len(rings) > 100 and (area.GetEnvelope()[:2] == (-180, 180)) == (crs == "EPSG:32660")
    for is_hole, (x, y) in rings:
        assert np.ptp(x) < 1 and (np.dot(x[:-1] - x[0], np.diff(y)) < np.dot(y[:-1] - y[0], np.diff(x))) == is_hole

    for name in "perimeter", "hourly_perimeters":
        drawn = gdal.GetDriverByName("MEM").CreateCopy("", files["fire"])
        drawn.GetRasterBand(1).Fill(0)
        gdal.Rasterize(drawn, str(files["folder"] / f"{name}.geojson"), burnValues=[1])
        assert np.array_equal(drawn.ReadAsArray(), files["fire"].ReadAsArray() > 0)
