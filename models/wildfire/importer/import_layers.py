"""Opens a landscape's layers, and reads each on one grid of plots."""

import functools
import itertools
import json
import math
import os
import re
import zlib
from collections.abc import Collection, Iterable
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path
from typing import Any, NoReturn

import import_bands
import numpy as np
from import_messages import Options, choice, note, refusal_of, refuse, setting_of
from import_sources import open_raster
from numpy.typing import NDArray
from osgeo import gdal, osr

Array = NDArray[Any]

CONTROL_POINTS = 17
PAGE_SIDE = 64
EARTH_RADIUS_M = 6_371_000
METRES = {"m": 1, "dm": 0.1, "cm": 0.01, "ft": 0.3048, "ft/10": 0.03048}
# A US survey foot is two millionths longer than a foot.
UNIT_NAMES = {
    "m": "m|met(er|re)s?",
    "dm": "dm|decimet(er|re)s?|met(er|re)s ?[x*] ?10",
    "cm": "cm|centimet(er|re)s?",
    "ft": r"(us[ _-]?(survey )?|international )?(ft|foot|feet)(_?us)?",
    "ft/10": "ft/10|feet ?[x*] ?10",
    "degrees": "deg(rees?)?|°",
    "percent": "per ?cent|pct|%",
}
# Such as LC20_Elev_220, LF2022_CH_230 and US_220CBH.
LANDFIRES_NAME = re.compile(r"(?<![a-z])(l[acfhv](20)?\d\d|us|ak|hi)_\d*(elev|dem|ch|cbh|cbd)_?\d*(?![a-z])")
# As in dem_30_m and one_meter_dem. It may be the heights' unit too, so it can raise a doubt but settles none.
PIXELS_SIDE = re.compile(r"(\d|(?<![a-z])(half|one|two|three|five|ten|thirty))[\W_]+(m|met(er|re)s?)(?![a-z])")
ASSIGN_CRS = "make a copy that has its own, with gdal_translate -a_srs EPSG:NUMBER FILE copy.tif"


def parse_crs(text: str, key: str) -> osr.SpatialReference:
    crs = osr.SpatialReference()
    try:
        crs.SetFromUserInput(text)
    except RuntimeError:
        refuse(key, f'"{text}" is not a coordinate system; write one such as "EPSG:5070"')
    crs.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return crs


def lon_lat_crs() -> osr.SpatialReference:
    return parse_crs("EPSG:4326", "landscape")


@dataclass
class Grid:
    """Square plots, in metres, with north up."""

    crs: osr.SpatialReference
    west: float
    north: float
    plot_m: float
    columns: int
    rows: int

    def geotransform(self) -> tuple[float, ...]:
        return (self.west, self.plot_m, 0, self.north, 0, -self.plot_m)

    def lon_lat(self, plots: Iterable[Any]) -> list[list[float]]:
        points = [(self.west + x * self.plot_m, self.north - y * self.plot_m) for x, y in plots]
        return [point[:2] for point in osr.CoordinateTransformation(self.crs, lon_lat_crs()).TransformPoints(points)]

    def plots(self, points: Iterable[Any], crs: osr.SpatialReference) -> list[list[float]]:
        placed = osr.CoordinateTransformation(crs, self.crs).TransformPoints([point[:2] for point in points])
        plots = [[(x - self.west) / self.plot_m, (self.north - y) / self.plot_m] for x, y, _ in placed]
        # The last bits of a projection depend on the processor.
        return plots if crs.IsSame(self.crs) else list(np.round(plots, 5).tolist())

    def is_true_to_scale(self) -> bool:
        """Whether a plot in the middle is as wide, as high and as square on the ground as it says, and not mirrored."""
        x, y = self.columns / 2, self.rows / 2
        corners = np.array(self.lon_lat([(x, y), (x + 1, y), (x, y + 1)]))
        sides = np.radians((corners[1:] - corners[0] + 180) % 360 - 180)
        sides *= np.array([math.cos(math.radians(corners[0, 1])), 1]) * EARTH_RADIUS_M / self.plot_m
        return np.allclose(np.linalg.svd(sides, compute_uv=False), 1, atol=0.03) and np.linalg.det(sides) < 0

    def widened(self, plots: int) -> "Grid":
        west, north = self.west - plots * self.plot_m, self.north + plots * self.plot_m
        return replace(self, west=west, north=north, columns=self.columns + 2 * plots, rows=self.rows + 2 * plots)

    def raster(self, number_type: int) -> gdal.Dataset:
        raster = gdal.GetDriverByName("MEM").Create("", self.columns, self.rows, 1, number_type)
        raster.SetSpatialRef(self.crs)
        raster.SetGeoTransform(self.geotransform())
        return raster

    def true_north_deg(self, across: float = 0.5, down: float = 0.5) -> float:
        """Clockwise from the top of the map, at those shares of its width and its height."""
        [(lon, lat)] = self.lon_lat([(self.columns * across, self.rows * down)])
        (x, y), (north_x, north_y) = self.plots([(lon, lat), (lon, lat + 0.001)], lon_lat_crs())
        return round(math.degrees(math.atan2(north_x - x, y - north_y)), 3)

    def north_turns_deg(self) -> Array | None:
        """How far north is turned from the middle's at each control point, unless that is nowhere half a degree."""
        shares = np.linspace(0, 1, CONTROL_POINTS)
        norths = np.array([[self.true_north_deg(across, down) for across in shares] for down in shares])
        turns: Array = np.round((norths - self.true_north_deg() + 180) % 360 - 180, 2) + 0.0
        return turns if np.abs(turns).max() >= 0.5 else None


class Layer:
    """One band of a raster."""

    def __init__(self, key: str, path: str, dataset: gdal.Dataset, band: int, has_alpha: bool) -> None:
        self.key, self.path, self.band = setting_of(key), path, band
        if band > dataset.RasterCount:
            self.refuse(f"has no band {band}, only {dataset.RasterCount}")
        if not (place := dataset.GetGeoTransform(can_return_null=True)) or not gdal.InvGeoTransform(place):
            self.refuse("does not say where it lies or how large its cells are; georeference it")
        if min(dataset.RasterXSize, dataset.RasterYSize) < 2:
            self.refuse("must be at least two cells wide and high")
        values = dataset.GetRasterBand(band)
        self.metadata, self.unit = values.GetMetadata(), values.GetUnitType() or values.GetMetadataItem("units") or ""
        self.scale, self.offset = values.GetScale() or 1, values.GetOffset() or 0
        self.unbelievable = (-9999.0, 32767.0)  # These values, and those beyond them, mean no data.
        self.name = f"{os.path.basename(path)} {values.GetDescription()}".lower()
        # Packing uses every number that the type has, but for the one that is declared to mean no data.
        self.is_packed = (self.scale, self.offset) != (1, 0) and values.GetNoDataValue() is not None
        # LANDFIRE's values are whole. A reading that finds fractions shows that they have been converted.
        self.is_landfires = self.scale == 1 and bool(LANDFIRES_NAME.search(self.name))
        # A stack's own name says nothing of one band.
        self.units_in_name = import_bands.units_in(values.GetDescription() if dataset.RasterCount > 2 else self.name)
        self.source = dataset  # The views read through it.
        self.view = gdal.Translate("", dataset, format="VRT", bandList=[band])
        self.view.GetRasterBand(1).SetColorInterpretation(gdal.GCI_GrayIndex)
        self.alpha = gdal.Translate("", dataset, format="VRT", bandList=[dataset.RasterCount]) if has_alpha else None
        self.readings: list[tuple[Grid | None, str, int]] = []  # Each with its checksum.
        self.written_times: set[datetime] = set()  # Those that a weather's labels have in words.
        self.vertical_unit = ""
        if (crs := dataset.GetSpatialRef()) and crs.IsCompound():
            # Left in place, it would have some versions of GDAL convert the values of any layer as heights.
            self.vertical_unit, crs = crs.GetAttrValue("VERT_CS|UNIT") or "", crs.Clone()
            crs.StripVertical()
            self.view.SetSpatialRef(crs)

    def refuse(self, mend: str) -> NoReturn:
        refuse(self.key, f"{self.path} {mend}")

    def has_axes_in_degrees(self) -> bool:
        """In the CF conventions, longitudes and latitudes need no coordinate system."""
        units = [unit.lower() for key, unit in self.source.GetMetadata().items() if key.endswith("#units")]
        west, _, _, north, _, _ = self.view.GetGeoTransform()
        sides = [any(re.fullmatch(f"degrees?_?({side})", unit) for unit in units) for side in ("e|east", "n|north")]
        return all(sides) and abs(west) <= 360 and abs(north) <= 95

    def shares_grid_with(self, other: "Layer") -> bool:
        sizes = [(layer.view.RasterXSize, layer.view.RasterYSize) for layer in (self, other)]
        return sizes[0] == sizes[1] and np.allclose(self.view.GetGeoTransform(), other.view.GetGeoTransform(), 1e-9)

    def corners_on(self, grid: Grid, pixels: Iterable[Any]) -> Array:
        """Where corners of its pixels lie, in the grid's plots."""
        points = [gdal.ApplyGeoTransform(self.view.GetGeoTransform(), float(x), float(y)) for x, y in pixels]
        return np.array(grid.plots(points, parse_crs(self.view.GetProjection(), self.key)))

    def pixel_on(self, grid: Grid) -> tuple[Array, Array]:
        """A corner, and the two sides from it, of its pixel in the middle of the grid."""
        x, y = grid.west + grid.columns / 2 * grid.plot_m, grid.north - grid.rows / 2 * grid.plot_m
        to_own = osr.CoordinateTransformation(grid.crs, parse_crs(self.view.GetProjection(), self.key))
        to_pixels = gdal.InvGeoTransform(self.view.GetGeoTransform())
        x, y = np.floor(gdal.ApplyGeoTransform(to_pixels, *to_own.TransformPoint(x, y)[:2]))
        corners = self.corners_on(grid, [(x, y), (x + 1, y), (x, y + 1)])
        return corners[0], corners[1:] - corners[0]

    def has_the_plots_of(self, grid: Grid) -> bool:
        corner, sides = self.pixel_on(grid)
        return np.allclose(corner, np.rint(corner), 0, 0.01) and np.allclose(np.abs(sides), np.eye(2), 0, 1e-5)

    def is_laid_as(self, grid: Grid) -> bool:
        layout = (self.view.RasterXSize, self.view.RasterYSize, self.view.GetGeoTransform())
        has_its_crs = grid.crs.IsSame(parse_crs(self.view.GetProjection(), self.key))
        return bool(has_its_crs) and layout == (grid.columns, grid.rows, grid.geotransform())

    def read(self, grid: Grid | None, resampling: str = "near") -> Array:
        """Its value at each plot, or with no grid at each of its own pixels, and NaN where it has none."""
        stored = self.read_stored(grid, resampling)
        self.readings.append((grid, resampling, zlib.crc32(stored.data)))
        if self.is_landfires and resampling == "near":
            self.is_landfires = not (stored > np.floor(stored)).any()
        return self.unpack(stored)

    def read_stored(self, grid: Grid | None, resampling: str) -> Array:
        if grid is None or self.is_laid_as(grid):
            values: Array = self.view.ReadAsArray(buf_type=gdal.GDT_Float32)
            band = self.view.GetRasterBand(1)
            # A file's own mask hides the one that its value for no data would make.
            values[(band.GetMaskBand().ReadAsArray() == 0) | (values == np.float32(band.GetNoDataValue()))] = math.nan
            if self.alpha:
                values[self.alpha.ReadAsArray() == 0] = math.nan
            return values
        values = warp(self.view, grid, resampling)
        if self.alpha:
            self.alpha.GetRasterBand(1).SetColorInterpretation(gdal.GCI_GrayIndex)
            self.alpha.SetProjection(self.view.GetProjection())
            values[warp(self.alpha, grid, "min" if resampling == "min" else "near") == 0] = math.nan
        return values

    def extent(self) -> Array:
        """Which plots of the grid that it was first read on lie within its sides, or within two pixels of them."""
        grid = next(grid for grid, _, _ in self.readings if grid)
        place = self.view.GetGeoTransform()
        west, north = gdal.ApplyGeoTransform(place, -2, -2)
        across, down = self.view.RasterXSize / 2 + 2, self.view.RasterYSize / 2 + 2
        sheet = gdal.GetDriverByName("MEM").Create("", 2, 2, 1, gdal.GDT_Float32)
        sheet.SetProjection(self.view.GetProjection())
        sheet.SetGeoTransform((west, place[1] * across, place[2] * down, north, place[4] * across, place[5] * down))
        within: Array = ~np.isnan(warp(sheet, grid, "near"))
        return within

    def labels(self) -> str:
        return repr((self.name, self.metadata, self.unit, self.vertical_unit, self.scale, self.offset))

    def repeats(self, first: "Layer") -> bool:
        """Whether it gives all that an earlier opening of the same band gave."""
        return self.labels() == first.labels() and all(
            zlib.crc32(self.read_stored(grid, resampling).data) == checksum
            for grid, resampling, checksum in first.readings
        )

    def unpack(self, stored: Array) -> Array:
        values = stored * np.float32(self.scale) + np.float32(self.offset)
        # These mean no data even where the file forgets to say so.
        low, high = self.unbelievable
        marks = [] if self.is_packed else [-32768, -9999, 32767, 65535]
        values[np.isin(stored, marks) | (values <= low) | (values >= high)] = math.nan
        return values

    def stated_unit(self, header: str) -> str:
        """As UNIT_NAMES has it, or else as the file does. Empty if the file says nothing."""
        stated = self.metadata.get(header, self.unit).strip().lower()
        if not stated and self.key == "landscape.elevation":
            stated = self.vertical_unit.lower()
        return unit_named(stated)


def unit_named(name: str) -> str:
    return next((unit for unit, names in UNIT_NAMES.items() if re.fullmatch(names, name.lower())), name)


def unit_of_heights(layer: Layer, options: Options, header: str) -> str:
    """Empty unless the scenario, the file or its name says. LANDFIRE's names stand for LANDFIRE's units."""
    setting = layer.key.removeprefix("landscape.") + "_unit"
    unit = choice(options, setting, METRES, layer.stated_unit(header))
    if unit and unit not in METRES:
        layer.refuse(f'has heights in "{unit}", which is not known; set {setting} to one of: ' + ", ".join(METRES))
    signs = layer.units_in_name & METRES.keys()
    if layer.key == "landscape.elevation" and layer.vertical_unit:
        signs.add(unit_named(layer.vertical_unit))
    usual = "m" if layer.key == "landscape.elevation" else "dm"
    if setting not in options and (others := signs - {unit or usual}):
        layer.refuse(f'would be read in "{unit or usual}", but its name or its CRS says "{min(others)}"; set {setting}')
    is_named = signs & import_bands.units_in(PIXELS_SIDE.sub(" ", layer.name))
    return unit or (usual if layer.scale == 1 and (is_named or layer.is_landfires) else "")


def ask_for_unit(layer: Layer, units: str) -> NoReturn:
    setting = layer.key.removeprefix("landscape.") + "_unit"
    other = "pounds" if "density" in setting else "feet"
    layer.refuse(f"names no unit, and may be in {other}; set {setting} = {units} in the landscape's table")


def warp(view: gdal.Dataset, grid: Grid, resampling: str) -> Array:
    target = grid.raster(gdal.GDT_Float32)
    target.GetRasterBand(1).Fill(math.nan)
    # Overviews may be out of date, and may have averaged aspects and fuel codes.
    gdal.Warp(target, view, resampleAlg=resampling, errorThreshold=0, overviewLevel="NONE")
    return np.asarray(target.ReadAsArray())


def alpha_band_of(dataset: gdal.Dataset, bands_in_use: Collection[int] = ()) -> int | None:
    """A GeoTIFF of four bands calls the last an alpha band, whatever it holds."""
    last = dataset.RasterCount
    is_alpha = last > 1 and dataset.GetRasterBand(last).GetColorInterpretation() == gdal.GCI_AlphaBand
    return last if is_alpha and last not in bands_in_use else None


def band_names(dataset: gdal.Dataset, numbered: Collection[int] = ()) -> list[str]:
    """A band that is called alpha, but has a name of its own, holds a layer."""
    names = [dataset.GetRasterBand(n + 1).GetDescription() for n in range(dataset.RasterCount)]
    is_alpha = alpha_band_of(dataset, numbered) and re.fullmatch(r"alpha|mask|(band.?\d+)?", names[-1].lower())
    return names[:-1] if is_alpha else names


def open_stack(options: Options, numbered: dict[str, int]) -> dict[str, Layer]:
    dataset = open_raster("file", path := options["file"])
    names, unused = band_names(dataset, numbered.values()), list(map(int, options.get("unused_bands", "").split()))
    bands = import_bands.bands_of_stack(names, numbered, options, unused, refusal_of("file", path), note)
    return {key: Layer(key, path, dataset, band, len(names) < dataset.RasterCount) for key, band in bands.items()}


def open_layer(key: str, path: str) -> Layer:
    names = band_names(dataset := open_raster(key, path))
    band = import_bands.band_of_layer(key, names, refusal_of(key, path))
    if key.startswith("canopy") and len(names) == 1:
        import_bands.check_canopy_name(key, Path(path).stem, names[0], refusal_of(key, path))
    return Layer(key, path, dataset, band, len(names) < dataset.RasterCount)


def open_layers(options: Options) -> dict[str, Layer]:
    numbered = {key: int(options[f"{key}_band"]) for key in import_bands.LAYERS if f"{key}_band" in options}
    if numbered and "file" not in options:
        refuse("landscape.file", "is missing; a layer that is given as a number is a band of that file")
    layers = open_stack(options, numbered) if "file" in options else {}
    layers |= {key: open_layer(key, options[key]) for key in import_bands.LAYERS if key in options}
    if "fuel" not in layers:
        refuse("landscape.fuel", "is missing; name a raster of fuel models, or give the number of its band")
    if "canopy_height" in layers and "canopy_cover" not in layers:
        refuse(
            "landscape.canopy_cover", "is missing; name it, or leave the height out, by unused_bands if it is a band"
        )
    for key in ["canopy_cover", *import_bands.CROWNS] if layers.keys() & import_bands.CROWNS else []:
        if key not in layers:
            refuse(
                f"landscape.{key}", "is missing; a crown fire needs the canopy's cover, base height and bulk density"
            )
    for one, other in itertools.combinations(layers.values(), 2):
        if (one.path, one.band) == (other.path, other.band) and np.nanmax(one.read(None), initial=0) > 0:
            other.refuse(f"gives {one.key} too, from the same band; give each layer its own")
    return layers


def supply_missing_crs(layers: dict[str, Layer], options: Options) -> None:
    for layer in layers.values():
        if layer.view.GetProjection():
            continue
        given = parse_crs(options["crs"], "landscape.crs") if "crs" in options else None
        if not (given and given.IsGeographic()) and layer.has_axes_in_degrees():
            given = lon_lat_crs()
        if given:
            layer.view.SetSpatialRef(given)
        elif twins := [one for one in layers.values() if one.view.GetProjection() and one.shares_grid_with(layer)]:
            layer.view.SetProjection(twins[0].view.GetProjection())
        else:
            key = "file" if layer.path == options.get("file") else layer.key.removeprefix("landscape.")
            table = f'{{ {key} = {json.dumps(layer.path, ensure_ascii=False)}, crs = "EPSG:5070" }}'
            layer.refuse(f"has no coordinate system; add one to the landscape's table, as in landscape = {table}")


def choose_grid(fuel: Layer) -> Grid:
    """The fuel's own grid if distances on it are true metres, and otherwise a finer one in the local UTM zone."""
    view, crs = fuel.view, parse_crs(fuel.view.GetProjection(), fuel.key)
    if not crs.IsProjected() and not crs.IsGeographic():
        fuel.refuse(f"is not tied to the Earth by its coordinate system; {ASSIGN_CRS}")
    west, across, skew_x, north, skew_y, down = view.GetGeoTransform()
    columns, rows = view.RasterXSize, view.RasterYSize
    own = Grid(crs, min(west, west + across * columns), max(north, north + down * rows), abs(across), columns, rows)
    if skew_x == skew_y == 0 and math.isclose(abs(across), abs(down), rel_tol=1e-6) and own.is_true_to_scale():
        return own
    middle = gdal.ApplyGeoTransform(view.GetGeoTransform(), view.RasterXSize / 2, view.RasterYSize / 2)
    lon, lat, _ = osr.CoordinateTransformation(crs, lon_lat_crs()).TransformPoint(*middle)
    if not abs(lat) <= 90:
        fuel.refuse(f"would lie at latitude {lat:.0f}, so its coordinate system is wrong")
    zone = f"EPSG:{(32600 if lat >= 0 else 32700) + int((lon + 180) // 6) % 60 + 1}"
    in_metres = Grid(parse_crs(zone, fuel.key), 0, 0, 1, 0, 0)
    shares = np.linspace(0, 1, CONTROL_POINTS)
    points = fuel.corners_on(in_metres, [(x * columns, y * rows) for y in shares for x in shares])
    (west, top), (east, bottom) = np.floor(points.min(axis=0)), np.ceil(points.max(axis=0))
    # Plots half as wide as the fuel's narrowest leave none of those out, and keep those that share a side joined.
    mesh = points.reshape(CONTROL_POINTS, CONTROL_POINTS, 2) * (CONTROL_POINTS - 1)
    along, downwards = np.diff(mesh, axis=1)[1:] / columns, np.diff(mesh, axis=0)[:, 1:] / rows
    areas = np.abs(along[..., 0] * downwards[..., 1] - along[..., 1] * downwards[..., 0])
    narrowest_m = (areas / np.maximum(np.linalg.norm(along, axis=2), np.linalg.norm(downwards, axis=2))).min()
    plot_m = float(f"{narrowest_m / 2:.3g}")
    if not (plot_m > 0 and (east - west) * (bottom - top) < 2**31 * plot_m**2):
        fuel.refuse(f"is too large to be laid on {zone}; cut out the part that the fire can reach")
    note(f"{fuel.path} does not have square cells in true metres, so it is laid on {zone} at {plot_m} m")
    return Grid(
        in_metres.crs, west, -top, plot_m, math.ceil((east - west) / plot_m), math.ceil((bottom - top) / plot_m)
    )


def burnable(fuel: Array) -> Array:
    return (fuel > 0) & ((fuel < 90) | (fuel > 99))


def check_cover(layer: Layer, values: Array, needed: Array) -> None:
    """`needed` is true of the plots in which the layer should have a value."""
    missing = np.isnan(values[needed]).mean() if needed.any() else 0
    if missing > 0 and (needed & ~layer.extent()).any():
        layer.refuse(
            f"has no values under {max(missing, 0.01):.0%} of the fuel, since it ends short of it; check its extent and "
            "its coordinate system, or cut the fuel to it"
        )
    # Some maps of the canopy have no data wherever there are no trees. One that has zeros for that is not such a map.
    may_be_treeless = "canopy" in layer.key and not (values == 0).any()
    if missing == 1 or missing > (0.05 if not may_be_treeless else 1 if layer.key.endswith("cover") else 0.5):
        mend = "fill them, with 0 where there are no trees" if "canopy" in layer.key else "fill them"
        layer.refuse(f"has no values under {missing:.0%} of the fuel; {mend}, or cut the fuel to it")
    if missing > 0.001:
        note(f"{layer.path} has no values under {missing:.1%} of the fuel, which is taken as level or open there")


def grown(mask: Array, plots: int) -> Array:
    """True within so many plots of where it was true, along both axes."""
    for _ in range(2):
        padded = np.pad(mask, [(plots, plots), (0, 0)])
        mask = functools.reduce(np.logical_or, (padded[by : by + len(mask)] for by in range(2 * plots + 1))).T
    return mask


def whole(values: Array, most: float) -> Array:
    """Values beyond the range have been refused, or noted, wherever the fuel burns."""
    return np.asarray(np.floor(np.nan_to_num(values) + 0.5).clip(0, most))
