"""Landscapes and scenarios for the wildfire tests."""

import json
import os
import tempfile
from pathlib import Path

import numpy as np
import pytest
from cluster import tickgrid
from osgeo import gdal, osr

gdal.UseExceptions()

CALM = dict(wind_m_s=0, wind_from_deg=0, m1_pct=4, m10_pct=5, m100_pct=6, mherb_pct=30, mwoody_pct=60)
CROWN_UNITS = dict(canopy_base_height_unit="dm", canopy_bulk_density_unit="kg/m3 x 100")


def data_folder():
    if not os.environ.get("TICKGRID_DATA"):
        pytest.skip("needs real landscapes; set TICKGRID_DATA to the folder that holds them")
    return Path(os.environ["TICKGRID_DATA"])


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(inner)}" for key, inner in value.items()) + " }"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def write_scenario(folder, ticks, seed=1, **settings):
    lines = ['model = "wildfire"', f"seed = {seed}", f"ticks = {ticks}", "[wildfire]"]
    (folder / "fire.toml").write_text("\n".join(lines + [f"{key} = {toml(value)}" for key, value in settings.items()]))
    return folder / "fire.toml"


def exported(folder, *options):
    """The rasters of an export by their fields, and its folder as "folder"."""
    out = Path(tempfile.mkdtemp(dir=folder))
    result = tickgrid("export", "--out", out, *options)
    assert result.returncode == 0, result.stderr
    return {path.stem: gdal.Open(str(path)) for path in out.glob("*.tif")} | {"folder": out}


class Landscape:
    """Hills with patches of fuel, a lake and a wood, 150 by 130 plots."""

    CRS, WEST, NORTH = "EPSG:32611", 450_000, 3_740_000

    def __init__(self, folder):
        self.folder = folder
        rows, columns = np.mgrid[:130, :150]
        elevation = 500 + 120 * np.sin(columns / 14) * np.cos(rows / 19)
        southwards, eastwards = np.gradient(elevation, 30)
        fuel = np.array([102, 145, 122, 4])[(rows // 11 + columns // 7) % 4]
        fuel[58:66, 70:76] = 98
        self.values = {
            "elevation": np.rint(elevation),
            "slope": np.rint(np.degrees(np.arctan(np.hypot(eastwards, southwards)))),
            "aspect": np.rint(np.degrees(np.arctan2(-eastwards, southwards)) % 360),
            "fuel": fuel,
            "canopy_cover": np.where(rows > 72, 40, 0),
            "canopy_height": np.select([rows > 125, rows > 120, rows > 72], [270, 110, 150]),  # LANDFIRE's classes
        }

    def crs(self, name=CRS):
        crs = osr.SpatialReference()
        crs.SetFromUserInput(name)
        crs.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
        return crs

    def lon_lat(self, column, row):
        to_degrees = osr.CoordinateTransformation(self.crs(), self.crs("EPSG:4326"))
        return to_degrees.TransformPoint(self.WEST + 30 * column, self.NORTH - 30 * row)[:2]

    def write(self, name, values, crs=CRS, plot_m=30, margin=0, nodata=None, descriptions=()):
        bands = np.reshape(values, (-1, *np.shape(values)[-2:]))
        number = gdal.GDT_Int16 if bands.dtype == "i2" else gdal.GDT_Float32
        raster = gdal.GetDriverByName("GTiff").Create(str(self.folder / name), *bands.shape[::-1], number)
        raster.SetGeoTransform((self.WEST - 30 * margin, plot_m, 0, self.NORTH + 30 * margin, 0, -plot_m))
        if crs:
            raster.SetSpatialRef(self.crs(crs))
        for n, band in enumerate(bands):
            raster.GetRasterBand(n + 1).WriteArray(band)
            if nodata is not None:
                raster.GetRasterBand(n + 1).SetNoDataValue(nodata)
        for n, description in enumerate(descriptions):
            raster.GetRasterBand(n + 1).SetDescription(description)
        return name

    def layers(self):
        return {key: self.write(f"{key}.tif", values) for key, values in self.values.items()}

    def stack(self, name, keys, descriptions=()):
        return self.write(name, np.array([self.values[key] for key in keys], "i2"), descriptions=descriptions)

    def scenario(self, landscape, point=None, ticks=120, **more):
        geometry = {"type": "Point", "coordinates": point or self.lon_lat(40.2, 65.2)}
        (self.folder / "lit.geojson").write_text(json.dumps({"type": "Feature", "geometry": geometry}))
        weather = CALM | dict(wind_m_s=9, wind_from_deg=260)
        settings = dict(landscape=landscape, ignitions="lit.geojson", weather=weather, cell_m=10, tick_s=20)
        return write_scenario(self.folder, ticks, **settings | more)
