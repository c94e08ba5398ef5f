"""Turns a landscape's rasters and a GeoJSON file of ignitions into pages. See tickgrid/pages.hpp and landscape.cpp.

The arguments are KEY=VALUE, with the keys of the scenario's [wildfire.landscape] table.
"""

import functools
import itertools
import json
import math
import os
import re
import struct
import sys
import zlib
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from xml.etree import ElementTree


def refuse(key, mend):
    # Only the last line is shown, and some of GDAL's errors have several.
    print(f"{key}:", *mend.splitlines(), file=sys.stderr)
    sys.exit(2)


try:
    import import_bands
    import import_fuels
    import import_margins
    import import_values
    import numpy as np
    from osgeo import gdal, osr
except ImportError:
    refuse("landscape", "reading rasters and GeoJSON needs GDAL; install it with: apt install python3-gdal")

PAGE_SIDE = 64
OVERVIEW_SIDE = 800
CONTROL_POINTS = 17
MOST_PLOTS_IN_A_PIXEL = 100
EARTH_RADIUS_M = 6_371_000
GROUND = np.dtype([("fuel", "u1"), ("slope", "u1"), ("aspect", "<u2"), ("cover", "u1"), ("height", "u1")])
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
# Of these formats it is known which files they read. An import of any other is not cached.
CACHED_FORMATS = {"GTiff", "LCP", "VRT", "AAIGrid", "AIG", "EHdr", "ENVI", "GPKG", "HFA", "netCDF", "PNG", "Zarr"}
# GDAL reports a read of these that fails. Files of any other format are read to their ends to learn that.
REPORTING_FORMATS = {"GTiff", "EHdr", "VRT"}
# How much of the rest of its files an import reads all the same.
MOST_BYTES_TO_TRY = 2 << 30
OVERVIEW_FILES = (".ovr", ".rrd", ".rde")
NO_FILE = "/dev/null/unknown"


@functools.cache
def note(text):
    """Said once, though the landscape is read twice."""
    print(f"landscape: {text}", file=sys.stderr)


def choice(options, key, allowed, otherwise):
    if key in options and options[key] not in allowed:
        refuse(f"landscape.{key}", "must be one of: " + ", ".join(allowed))
    return options.get(key, otherwise)


def parse_crs(text, key):
    crs = osr.SpatialReference()
    try:
        crs.SetFromUserInput(text)
    except RuntimeError:
        refuse(key, f'"{text}" is not a coordinate system; write one such as "EPSG:5070"')
    crs.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return crs


def lon_lat_crs():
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

    def geotransform(self):
        return (self.west, self.plot_m, 0, self.north, 0, -self.plot_m)

    def lon_lat(self, plots):
        points = [(self.west + x * self.plot_m, self.north - y * self.plot_m) for x, y in plots]
        return [point[:2] for point in osr.CoordinateTransformation(self.crs, lon_lat_crs()).TransformPoints(points)]

    def plots(self, points, crs):
        placed = osr.CoordinateTransformation(crs, self.crs).TransformPoints([point[:2] for point in points])
        plots = [[(x - self.west) / self.plot_m, (self.north - y) / self.plot_m] for x, y, _ in placed]
        # The last bits of a projection depend on the processor.
        return plots if crs.IsSame(self.crs) else np.round(plots, 5).tolist()

    def is_true_to_scale(self):
        """Whether a plot in the middle is as wide, as high and as square on the ground as it says, and not mirrored."""
        x, y = self.columns / 2, self.rows / 2
        corners = np.array(self.lon_lat([(x, y), (x + 1, y), (x, y + 1)]))
        sides = np.radians((corners[1:] - corners[0] + 180) % 360 - 180)
        sides *= np.array([math.cos(math.radians(corners[0, 1])), 1]) * EARTH_RADIUS_M / self.plot_m
        return np.allclose(np.linalg.svd(sides, compute_uv=False), 1, atol=0.03) and np.linalg.det(sides) < 0

    def widened(self, plots):
        west, north = self.west - plots * self.plot_m, self.north + plots * self.plot_m
        return replace(self, west=west, north=north, columns=self.columns + 2 * plots, rows=self.rows + 2 * plots)

    def raster(self, number_type):
        raster = gdal.GetDriverByName("MEM").Create("", self.columns, self.rows, 1, number_type)
        raster.SetSpatialRef(self.crs)
        raster.SetGeoTransform(self.geotransform())
        return raster

    def true_north_deg(self):
        [(lon, lat)] = self.lon_lat([(self.columns / 2, self.rows / 2)])
        (x, y), (north_x, north_y) = self.plots([(lon, lat), (lon, lat + 0.001)], lon_lat_crs())
        return round(math.degrees(math.atan2(north_x - x, y - north_y)), 3)


class Layer:
    """One band of a raster."""

    def __init__(self, key, path, dataset, band, has_alpha):
        self.key, self.path, self.band = f"landscape.{key}", path, band
        if band > dataset.RasterCount:
            self.refuse(f"has no band {band}, only {dataset.RasterCount}")
        if dataset.GetGeoTransform(can_return_null=True) is None:
            self.refuse("does not say where it lies or how large its cells are; georeference it")
        if min(dataset.RasterXSize, dataset.RasterYSize) < 2:
            self.refuse("must be at least two cells wide and high")
        values = dataset.GetRasterBand(band)
        self.metadata, self.unit = values.GetMetadata(), values.GetUnitType() or values.GetMetadataItem("units") or ""
        self.scale, self.offset = values.GetScale() or 1, values.GetOffset() or 0
        self.unbelievable = (-9999, 32767)  # These values, and those beyond them, mean no data.
        self.name = f"{os.path.basename(path)} {values.GetDescription()}".lower()
        # A stack's own name says nothing of one band.
        self.units_in_name = import_bands.units_in(values.GetDescription() if dataset.RasterCount > 2 else self.name)
        self.source = dataset  # The views read through it.
        self.view = gdal.Translate("", dataset, format="VRT", bandList=[band])
        self.view.GetRasterBand(1).SetColorInterpretation(gdal.GCI_GrayIndex)
        self.alpha = gdal.Translate("", dataset, format="VRT", bandList=[dataset.RasterCount]) if has_alpha else None
        self.vertical_unit = ""
        if (crs := dataset.GetSpatialRef()) and crs.IsCompound():
            # Left in place, it would have some versions of GDAL convert the values of any layer as heights.
            self.vertical_unit, crs = crs.GetAttrValue("VERT_CS|UNIT") or "", crs.Clone()
            crs.StripVertical()
            self.view.SetSpatialRef(crs)

    def refuse(self, mend):
        refuse(self.key, f"{self.path} {mend}")

    def shares_grid_with(self, other):
        sizes = [(layer.view.RasterXSize, layer.view.RasterYSize) for layer in (self, other)]
        return sizes[0] == sizes[1] and np.allclose(self.view.GetGeoTransform(), other.view.GetGeoTransform(), 1e-9)

    def corners_on(self, grid, pixels):
        """Where corners of its pixels lie, in the grid's plots."""
        points = [gdal.ApplyGeoTransform(self.view.GetGeoTransform(), float(x), float(y)) for x, y in pixels]
        return np.array(grid.plots(points, parse_crs(self.view.GetProjection(), self.key)))

    def pixel_on(self, grid):
        """A corner, and the two sides from it, of its pixel in the middle of the grid."""
        x, y = grid.west + grid.columns / 2 * grid.plot_m, grid.north - grid.rows / 2 * grid.plot_m
        to_own = osr.CoordinateTransformation(grid.crs, parse_crs(self.view.GetProjection(), self.key))
        to_pixels = gdal.InvGeoTransform(self.view.GetGeoTransform())
        x, y = np.floor(gdal.ApplyGeoTransform(to_pixels, *to_own.TransformPoint(x, y)[:2]))
        corners = self.corners_on(grid, [(x, y), (x + 1, y), (x, y + 1)])
        return corners[0], corners[1:] - corners[0]

    def has_the_plots_of(self, grid):
        corner, sides = self.pixel_on(grid)
        return np.allclose(corner, np.rint(corner), 0, 0.01) and np.allclose(np.abs(sides), np.eye(2), 0, 1e-5)

    def read(self, grid, resampling="near"):
        """Its value at each plot, and NaN where it has none."""
        values = warp(self.view, grid, resampling)
        if self.alpha:
            self.alpha.GetRasterBand(1).SetColorInterpretation(gdal.GCI_GrayIndex)
            self.alpha.SetProjection(self.view.GetProjection())
            values[warp(self.alpha, grid, "min" if resampling == "min" else "near") == 0] = math.nan
        return self.unpack(values)

    def read_own_pixels(self):
        values = self.view.ReadAsArray(buf_type=gdal.GDT_Float32)
        values[self.view.GetRasterBand(1).GetMaskBand().ReadAsArray() == 0] = math.nan
        if self.alpha:
            values[self.alpha.ReadAsArray() == 0] = math.nan
        return self.unpack(values)

    def unpack(self, stored):
        values = stored * np.float32(self.scale) + np.float32(self.offset)
        # These mean no data even where the file forgets to say so.
        low, high = self.unbelievable
        values[np.isin(stored, [-32768, -9999, 32767, 65535]) | (values <= low) | (values >= high)] = math.nan
        return values

    def stated_unit(self, header):
        """As UNIT_NAMES has it, or else as the file does. Empty if the file says nothing."""
        stated = self.metadata.get(header, self.unit).strip().lower()
        if not stated and self.key == "landscape.elevation":
            stated = self.vertical_unit.lower()
        return unit_named(stated)


def unit_named(name):
    return next((unit for unit, names in UNIT_NAMES.items() if re.fullmatch(names, name.lower())), name)


def warp(view, grid, resampling):
    target = grid.raster(gdal.GDT_Float32)
    target.GetRasterBand(1).Fill(math.nan)
    # Overviews may be out of date, and may have averaged aspects and fuel codes.
    gdal.Warp(target, view, resampleAlg=resampling, errorThreshold=0, overviewLevel="NONE")
    return target.ReadAsArray()


def alpha_band_of(dataset, bands_in_use=()):
    """A GeoTIFF of four bands calls the last an alpha band, whatever it holds."""
    last = dataset.RasterCount
    is_alpha = last > 1 and dataset.GetRasterBand(last).GetColorInterpretation() == gdal.GCI_AlphaBand
    return last if is_alpha and last not in bands_in_use else None


def source_name(dataset, file):
    """A relative one is beside the .vrt itself, and not beside a link to it. A driver's name may come before it."""
    own = dataset.GetDescription()
    # A vrt:// is in no folder, so GDAL has rewritten the names of its sources to start from the working one.
    if file.get("relativeToVRT") != "1" or own.lower().startswith("vrt://"):
        return file.text
    folder = os.path.dirname(os.path.realpath(own) if os.path.islink(own) else own)
    if os.path.exists(plain := os.path.join(folder, file.text)):
        return plain
    driver, path = re.fullmatch(r'([A-Z0-9]+:"?|)(.*)', file.text, re.DOTALL).groups()
    return driver + os.path.join(folder, path)


def vrt_sources(dataset):
    """The name of each, the overview that it is opened at, and how many of its pixels go to one along a side."""
    for source in ElementTree.fromstring(dataset.GetMetadata("xml:VRT")[0]).iter():
        for file in source.findall("SourceFilename") + source.findall("SourceDataset"):
            level = source.findtext("OpenOptions/OOI[@key='OVERVIEW_LEVEL']", "").upper()
            given, made, shrinking = source.find("SrcRect"), source.find("DstRect"), 1
            if given is not None and made is not None:
                shrinking = max(float(given.get(side)) / float(made.get(side)) for side in ("xSize", "ySize"))
            yield source_name(dataset, file), level, shrinking


def has_overview_for(dataset, shrinking):
    """GDAL will take one that is a fifth coarser than it needs."""
    bands = [dataset.GetRasterBand(n + 1) for n in range(dataset.RasterCount)]
    widths = [band.GetOverview(n).XSize for band in bands for n in range(band.GetOverviewCount())]
    return shrinking > 1 and max(widths, default=0) * shrinking * 1.25 >= dataset.RasterXSize


def overviews_read_by(dataset, shrinking=1, within=()):
    """The rasters under a .vrt whose overviews it would give in place of their pixels, however it is read itself."""
    if dataset.GetDriver().ShortName != "VRT" or (path := os.path.realpath(dataset.GetDescription())) in within:
        return
    for name, level, own_shrinking in vrt_sources(dataset):
        with suppress(RuntimeError):  # A part that is missing is refused when it is read.
            source, in_all = gdal.Open(name), shrinking * own_shrinking
            if level not in ("NONE", "-1") and (level or has_overview_for(source, in_all)):
                yield name
            yield from overviews_read_by(source, in_all, (*within, path))


def open_raster(key, path):
    try:
        dataset = gdal.Open(path)
    except RuntimeError as error:
        refuse(f"landscape.{key}", f"cannot read {path} as a raster; paths are relative to the scenario ({error})")
    if dataset.RasterCount == 0:
        names = " or ".join(name for name, _ in dataset.GetSubDatasets()[:3])
        refuse(f"landscape.{key}", f"{path} has no band of its own; name one of the rasters in it: {names}")
    for name in overviews_read_by(dataset):
        refuse(
            f"landscape.{key}",
            f"{path} would be read from the overviews of {name}, which may be averaged or out of date; name that raster "
            "itself, or make each .vrt with -oo OVERVIEW_LEVEL=NONE, or with gdalwarp's -ovr NONE",
        )
    return dataset


def band_names(dataset, numbered=()):
    """A band that is called alpha, but has a name of its own, holds a layer."""
    names = [dataset.GetRasterBand(n + 1).GetDescription() for n in range(dataset.RasterCount)]
    is_alpha = alpha_band_of(dataset, numbered) and re.fullmatch(r"alpha|mask|(band.?\d+)?", names[-1].lower())
    return names[:-1] if is_alpha else names


def refusal_of(key, path):
    return lambda mend: refuse(f"landscape.{key}", f"{path} {mend}")


def open_stack(options, numbered):
    dataset = open_raster("file", path := options["file"])
    names, unused = band_names(dataset, numbered.values()), list(map(int, options.get("unused_bands", "").split()))
    bands = import_bands.bands_of_stack(names, numbered, options, unused, refusal_of("file", path), note)
    return {key: Layer(key, path, dataset, band, len(names) < dataset.RasterCount) for key, band in bands.items()}


def open_layer(key, path):
    names = band_names(dataset := open_raster(key, path))
    band = import_bands.band_of_layer(key, names, refusal_of(key, path))
    if key.startswith("canopy") and len(names) == 1:
        import_bands.check_canopy_name(key, Path(path).stem, names[0], refusal_of(key, path))
    return Layer(key, path, dataset, band, len(names) < dataset.RasterCount)


def open_layers(options):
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
    for one, other in itertools.combinations(layers.values(), 2):
        if (one.path, one.band) == (other.path, other.band) and np.nanmax(one.read_own_pixels(), initial=0) > 0:
            other.refuse(f"gives {one.key} too, from the same band; give each layer its own")
    return layers


def supply_missing_crs(layers, options):
    for layer in layers.values():
        if layer.view.GetProjection():
            continue
        twins = [other for other in layers.values() if other.view.GetProjection() and other.shares_grid_with(layer)]
        if "crs" in options:
            layer.view.SetSpatialRef(parse_crs(options["crs"], "landscape.crs"))
        elif twins:
            layer.view.SetProjection(twins[0].view.GetProjection())
        else:
            key = "file" if layer.path == options.get("file") else layer.key.removeprefix("landscape.")
            table = f'{{ {key} = {json.dumps(layer.path, ensure_ascii=False)}, crs = "EPSG:5070" }}'
            layer.refuse(f"has no coordinate system; add one to the landscape's table, as in landscape = {table}")


def choose_grid(fuel):
    """The fuel's own grid if distances on it are true metres, and otherwise a finer one in the local UTM zone."""
    view, crs = fuel.view, parse_crs(fuel.view.GetProjection(), fuel.key)
    if not crs.IsProjected() and not crs.IsGeographic():
        fuel.refuse("is not tied to the Earth; assign it a coordinate system with gdal_edit.py -a_srs")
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


def join_barriers(fuel, layer, grid):
    """Fire does not pass between two plots of a road that touch at a corner. On another grid they may not touch.

    So a line is drawn across each such corner.
    """
    width, height = layer.view.RasterXSize, layer.view.RasterYSize
    codes = np.nan_to_num(layer.read_own_pixels()).round()
    is_open = burnable(codes) & np.isin(codes, import_fuels.KNOWN)
    for east in (0, 1):
        upper, lower = np.s_[:-1, east : width - 1 + east], np.s_[1:height, 1 - east : width - east]
        beside_upper, beside_lower = np.s_[:-1, lower[1]], np.s_[1:, upper[1]]
        rows, columns = np.nonzero(~is_open[upper] & ~is_open[lower] & is_open[beside_upper] & is_open[beside_lower])
        if len(rows) == 0:
            continue
        start = layer.corners_on(grid, zip(columns + east + 0.5, rows + 0.5))
        end = layer.corners_on(grid, zip(columns + 1.5 - east, rows + 1.5))
        road = codes[upper][rows, columns]
        road[~np.isin(road, import_fuels.KNOWN)] = 0
        steps = np.ceil(np.abs(end - start).max(axis=1, keepdims=True))
        for step in range(int(steps.max()) + 1):
            x, y = np.floor(start + (end - start) * np.minimum(step / steps, 1)).astype(int).T
            x, y = np.clip(x, 0, grid.columns - 1), np.clip(y, 0, grid.rows - 1)
            fuel[y, x] = np.where(burnable(fuel[y, x]), road, fuel[y, x])


def require_american_codes(layer, codes, grid):
    present = {int(code) for code in np.unique(codes)}
    [middle] = grid.lon_lat([(grid.columns / 2, grid.rows / 2)])
    if doubt := import_fuels.doubt_about(present, layer.name, *middle):
        layer.refuse(
            f"has codes ({', '.join(map(str, sorted(present)[:12]))}) that may not be Anderson's or Scott and Burgan's, "
            f'as {doubt}; reclassify them to those, or set fuel_codes = "us" if that is what they are'
        )


def read_fuel(layer, grid, options):
    """The codes, and as boxes the plots of margins with no data that touch fuel."""
    values = np.nan_to_num(layer.read(grid))
    codes = np.rint(values)
    if np.abs(values - codes).max() > 0.01:
        layer.refuse("has codes between whole numbers, as smooth resampling leaves them; use nearest neighbour")
    unknown = ~np.isin(codes, import_fuels.KNOWN)
    lenient = choice(options, "unknown_fuel", ["refuse", "unburnable"], "refuse") == "unburnable"
    if np.isin([*range(110, 121), *range(125, 141)], codes).all() and not lenient:
        layer.refuse("has every code between the real ones; if it is a fuel map, resample it by nearest neighbour")
    if not choice(options, "fuel_codes", ["us"], ""):
        require_american_codes(layer, codes, grid)
    if unknown.any() and not lenient:
        listed = ", ".join(str(int(code)) for code in np.unique(codes[unknown])[:8])
        layer.refuse(
            f"has {unknown.sum()} cells with codes that are not Anderson's or Scott and Burgan's ({listed}); "
            'reclassify them, or set unknown_fuel = "unburnable"'
        )
    margins = import_margins.margins_of(codes == 0)
    codes[unknown] = 0
    if not burnable(codes).any():
        layer.refuse("has no fuel that burns")
    fuel = codes.astype("u1")
    if not layer.has_the_plots_of(grid):
        join_barriers(fuel, layer, grid)
    return fuel, import_margins.boxes_of(margins & grown(burnable(fuel), 1))


def burnable(fuel):
    return (fuel > 0) & ((fuel < 90) | (fuel > 99))


def check_cover(layer, values, needed):
    """`needed` is true of the plots in which the layer should have a value."""
    missing = np.isnan(values[needed]).mean() if needed.any() else 0
    # Some maps of the canopy have no data wherever there are no trees.
    if missing > {"landscape.canopy_cover": 1, "landscape.canopy_height": 0.5}.get(layer.key, 0.05) or missing == 1:
        layer.refuse(f"has no values under {missing:.0%} of the fuel; check its extent and its coordinate system")
    if missing > 0.001:
        note(f"{layer.path} has no values under {missing:.1%} of the fuel, which is taken as level or open there")


def arctan2_deg(y, x):
    """By arithmetic and square roots alone, which unlike numpy's own give the same bits on every processor."""
    larger = np.maximum(np.abs(y), np.abs(x))
    tangent = np.minimum(np.abs(y), np.abs(x)) / np.where(larger == 0, 1, larger)
    for _ in range(2):  # Each halves the angle.
        tangent = tangent / (1 + np.sqrt(1 + tangent * tangent))
    series = 0
    for odd in range(11, 0, -2):
        series = 1 / odd - tangent * tangent * series
    angle = 720 / math.pi * tangent * series
    angle = np.where(np.abs(y) > np.abs(x), 90 - angle, angle)
    return np.copysign(np.where(x < 0, 180 - angle, angle), y)


def grown(mask, plots):
    """True within so many plots of where it was true, along both axes."""
    for _ in range(2):
        padded = np.pad(mask, [(plots, plots), (0, 0)])
        mask = functools.reduce(np.logical_or, (padded[by : by + len(mask)] for by in range(2 * plots + 1))).T
    return mask


def filled(values, grid, plots):
    """Gaps take their values from as far away as so many plots."""
    raster = grid.raster(gdal.GDT_Float32)
    band = raster.GetRasterBand(1)
    band.SetNoDataValue(math.nan)
    band.WriteArray(values)
    gdal.FillNodata(band, None, plots, 0, options=["TEMP_FILE_DRIVER=MEM"])
    return band.ReadAsArray()


def rises_on_another_grid(layer, grid):
    """Of interpolated heights, across a pixel of their own to either side. The nearest would make a staircase."""
    reach = max(1, round(np.linalg.norm(layer.pixel_on(grid)[1], axis=1).max()))
    if reach > MOST_PLOTS_IN_A_PIXEL:
        layer.refuse(f"has cells as wide as {reach} of the fuel's; use a finer one, or interpolate it with gdalwarp")
    margin = 2 * reach + 1
    wide = grid.widened(margin)
    heights = layer.read(wide, "bilinear")
    # Next to an edge or a gap there is nothing to interpolate between.
    gaps = np.isnan(sum(layer.read(wide, resampling) for resampling in ("near", "min", "max")))
    heights[grown(gaps, reach)] = math.nan
    padded, step = np.pad(heights, reach, constant_values=math.nan), 2 * reach
    southwards = padded[step:, reach:-reach] - padded[:-step, reach:-reach]
    eastwards = padded[reach:-reach, step:] - padded[reach:-reach, :-step]
    for rise in (southwards, eastwards):
        yield filled(rise / (step * grid.plot_m), wide, 2 * margin)[margin:-margin, margin:-margin]


def read_elevation(layer, grid, fuel, options):
    """The heights in metres, and the slope and the aspect that they make."""
    metres = METRES[unit_of_heights(layer, options, "ELEVATION_UNIT_NAME") or "m"]
    if metres < METRES["ft"]:
        # A hill passes 32,767 cm.
        layer.unbelievable = (-1000 / metres, 9000 / metres)
    heights = layer.read(grid)
    check_cover(layer, heights, fuel)
    import_values.check_range(
        heights[fuel], -500 / metres, 9000 / metres, "land", layer.refuse, "set elevation_unit or "
    )
    if layer.has_the_plots_of(grid):
        southwards, eastwards = np.gradient(heights * metres, grid.plot_m)
    else:
        southwards, eastwards = (rise * metres for rise in rises_on_another_grid(layer, grid))
        if np.isnan(southwards + eastwards)[fuel & ~np.isnan(heights)].mean() > 0.05:
            layer.refuse("has too few cells to give slopes; use a wider or a finer one")
    slope = arctan2_deg(np.sqrt(eastwards * eastwards + southwards * southwards), 1)
    return heights * metres, (slope, arctan2_deg(-eastwards, southwards) % 360)


def unit_that_fits(slopes_deg, measured_deg):
    """Of the slopes as read in each unit, the one that agrees with the elevations, if any.

    Smooth elevations are less steep on the whole, much as degrees are when read as percent. So they must also agree
    plot by plot, and most closely for percent.
    """
    known = ~np.isnan(measured_deg + slopes_deg["degrees"])
    if not known.any() or (mean_deg := measured_deg[known].mean(dtype="f8")) < 1:
        return None

    def error(reading_deg):
        misses = (reading_deg - measured_deg)[known] / mean_deg
        return np.abs(misses).mean(dtype="f8") if -0.2 < misses.mean(dtype="f8") < 0.25 else math.inf

    # Steep slopes in percent look much like degrees if the elevations are in feet and do not say so.
    percent_over_feet = arctan2_deg(slopes_deg["degrees"], 100 * METRES["ft"])
    if error(slopes_deg["degrees"]) < min(0.3, error(percent_over_feet)):
        return "degrees"
    return "percent" if min(error(slopes_deg["percent"]), error(percent_over_feet)) < 0.15 else None


def check_stated_slope_unit(layer, unit, signs, slopes_deg, measured_deg):
    """Tools write a unit into a header without looking at the values."""
    fitting = unit_that_fits(slopes_deg, measured_deg)
    ratio = import_values.steepness_ratio(slopes_deg[unit], measured_deg)
    if signs - {unit} or fitting not in (unit, None) or not 0.7 < ratio < 1.5:
        layer.refuse(
            f"says that its slopes are in {unit}, but {'its name says' if signs - {unit} else 'the elevations say'} "
            'otherwise; set slope_unit = "degrees" or "percent", and elevation_unit if that is what is wrong'
        )


def slope_in_degrees(layer, values, measured_deg, options):
    """Unless the scenario gives its unit, the file's header, its name, its values and the elevations must agree."""
    slopes_deg = {"degrees": values, "percent": arctan2_deg(values, 100)}
    stated = layer.stated_unit("SLOPE_UNIT_NAME")
    # A stack that has a vertical coordinate system gives its unit to every band.
    unit = choice(options, "slope_unit", slopes_deg, "" if stated in METRES else stated)
    signs = {unit for unit, name in [("percent", "slpp"), ("degrees", "slpd")] if name in layer.name}
    signs |= layer.units_in_name & slopes_deg.keys()
    if unit in slopes_deg and "slope_unit" not in options:
        check_stated_slope_unit(layer, unit, signs, slopes_deg, measured_deg)
    if not unit:
        signs |= {"percent"} if np.nanmax(values) > 90 else set()
        fitting = unit_that_fits(slopes_deg, measured_deg)
        # Degrees over elevations that are 45% too flat fit just as percent does, so that alone proves nothing.
        if fitting == "degrees" or (fitting and signs):
            signs.add(fitting)
        if len(signs) != 1 and np.nanmax(values) > 0:
            layer.refuse('could be in either unit; set slope_unit = "degrees" or "percent"')
        unit = min(signs, default="degrees")
        if fitting:
            note(f"{layer.path} has slopes in {unit}, to judge by the elevations")
    if unit not in slopes_deg:
        layer.refuse(f'has slopes in "{unit}"; convert them, and set slope_unit = "degrees" or "percent"')
    if unit == "degrees" and np.nanmax(values) > 90:
        layer.refuse(f'has slopes of {np.nanmax(values):.0f}, which cannot be degrees; set slope_unit = "percent"')
    return slopes_deg[unit]


def aspect_on_grid(layer, values, measured_slope, measured_aspect, grid):
    """A file's north may be the true one, its grid's, or that of a grid that it once had. The elevations tell."""
    if layer.metadata.get("ASPECT_UNIT", "2") != "2":
        layer.refuse("has GRASS's aspects; write them as degrees clockwise from north")
    if layer.stated_unit("").startswith("rad"):
        layer.refuse("has aspects in radians; write them as degrees clockwise from north")
    steep = (measured_slope > 3) & (values >= 0)
    if steep.sum() < 100:
        turn, reason = round(grid.true_north_deg()), "taking them to be from true north"
    else:
        agreement = np.exp(1j * np.radians(measured_aspect[steep] - values[steep])).mean()
        turn, reason = round(np.angle(agreement, deg=True)), "to agree with the elevations"
        if abs(agreement) < 0.4 or abs(turn) > 60:
            layer.refuse("does not agree with the elevations; write degrees clockwise from north, or leave it out")
    if turn:
        note(f"the aspects of {layer.path} are turned by {turn} degrees, {reason}")
    return (values + turn) % 360


def unit_of_heights(layer, options, header):
    """Empty if neither the scenario nor the file says."""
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
    return unit


def unit_of_trees(layer, values, options):
    """LANDFIRE's, unless something else is said. Where the signs leave a doubt, the user must say."""
    unit, tallest = unit_of_heights(layer, options, "CANOPY_HT_UNIT_NAME"), np.nanmax(values, initial=0)
    if "canopy_height_unit" in options or tallest <= 0:
        return unit or "dm"
    if layer.scale != 1 and unit in ("", "dm", "ft/10"):
        layer.refuse(f"has a scale of {layer.scale:g}; set canopy_height_unit to the unit that its heights then have")
    # GDAL gives the unit of a vertical coordinate system to every band.
    if layer.vertical_unit and unit in ("m", "ft") and tallest > 60:
        layer.refuse(f'may have "{unit}" only from its vertical coordinate system; set canopy_height_unit')
    import_values.check_trees(values * METRES[unit or "dm"], unit or "dm", layer.refuse)
    return unit or "dm"


def whole(values, most):
    """Values beyond the range have been refused, or noted, wherever the fuel burns."""
    return np.clip(np.floor(np.nan_to_num(values) + 0.5), 0, most)


def lay_terrain(ground, layers, values, measured, grid, options):
    """The elevations stand in wherever the slope or the aspect is missing."""
    slope, aspect = measured
    fuel = burnable(ground["fuel"])
    if "slope" in layers:
        check_cover(layers["slope"], values["slope"], fuel & ~(slope < 1))
        import_values.check_range(values["slope"][fuel], -1, 5000, "slope", layers["slope"].refuse)
        import_values.check_for_marks(values["slope"][fuel], layers["slope"].refuse)
        given = slope_in_degrees(layers["slope"], values["slope"], slope, options)
        import_values.check_slopes(given[fuel], slope[fuel], layers["slope"].refuse)
        slope = np.where(np.isnan(given), slope, given)
    elif "elevation" not in layers:
        return note("there is no slope or elevation, so the land is level")
    elif "elevation_unit" not in options:
        import_values.check_relief(slope[fuel], layers["elevation"].refuse)
    import_values.check_steepness(slope[fuel], (layers.get("slope") or layers["elevation"]).refuse, note)
    if "aspect" in layers:
        # Level ground faces no way, which some tools write as nodata, and LANDFIRE as -1.
        check_cover(layers["aspect"], values["aspect"], fuel & (slope > 3))
        given = aspect_on_grid(layers["aspect"], values["aspect"], *measured, grid)
        import_values.check_aspects(values["aspect"][fuel], layers["aspect"].refuse)
        aspect = np.where((values["aspect"] >= 0) | np.isnan(aspect), given, aspect)
    elif "elevation" not in layers:
        refuse("landscape.aspect", "is missing; a slope needs an aspect, or an elevation to work that out from")
    # Whole degrees, as in FlamMap.
    ground["slope"] = whole(np.where(np.isnan(aspect), 0, slope), 80)
    ground["aspect"] = whole(aspect, 360) % 360


def read_cover(layer, values, fuel, options):
    check_cover(layer, values, fuel)
    stated = {"0": "classes", "1": "percent"}.get(layer.metadata.get("CANOPY_COV_UNIT"), layer.stated_unit(""))
    import_values.check_range(values[fuel], 0, 100.5, "cover", layer.refuse)
    unit = choice(options, "canopy_cover_unit", import_values.COVER_UNITS, "")
    if not unit:
        unit = import_values.cover_unit(
            values[fuel], stated if stated in import_values.COVER_UNITS else "", layer.refuse
        )
        if unit == "fraction":
            note(f"{layer.path} is never above 1, so it is taken as a fraction")
    if most := {"fraction": 1.005, "classes": 4}.get(unit):
        import_values.check_range(values[fuel], 0, most, "such cover", layer.refuse, "correct canopy_cover_unit or ")
    return whole(import_values.cover_in_percent(np.nan_to_num(values), unit), 100)


def lay_canopy(ground, layers, values, options):
    if "canopy_cover" not in layers:
        return
    fuel = burnable(ground["fuel"])
    ground["cover"] = read_cover(layers["canopy_cover"], values["canopy_cover"], fuel, options)
    if "canopy_height" in layers:
        layer, heights = layers["canopy_height"], values["canopy_height"][fuel]
        check_cover(layer, values["canopy_height"], fuel & (ground["cover"] > 0))
        import_values.check_for_marks(heights, layer.refuse)
        metres = METRES[unit_of_trees(layer, heights, options)]
        # Heights from lidar dip a little below the ground.
        least, most = -2 / metres, import_values.TALLEST_M / metres
        import_values.check_range(heights, least, most, "tree", layer.refuse, "set canopy_height_unit or ")
        ground["height"] = whole(values["canopy_height"] * metres, 150)
    else:
        note("there is no canopy height, so trees are taken to be 15 m tall")
        ground["height"] = 15


def read_landscape(options):
    layers = open_layers(options)
    supply_missing_crs(layers, options)
    grid = choose_grid(layers["fuel"])
    ground = np.zeros((grid.rows, grid.columns), GROUND)
    ground["fuel"], margin = read_fuel(layers["fuel"], grid, options)
    values = {key: layer.read(grid) for key, layer in layers.items() if key not in ("fuel", "elevation")}
    elevation, measured = np.zeros(ground.shape), np.full((2, *ground.shape), math.nan, "f4")
    if "elevation" in layers:
        elevation, measured = read_elevation(layers["elevation"], grid, burnable(ground["fuel"]), options)
    lay_terrain(ground, layers, values, measured, grid, options)
    lay_canopy(ground, layers, values, options)
    return grid, ground, elevation, margin


def read_landscape_twice(options):
    """Several of GDAL's drivers give an empty block for a read that fails, and say nothing."""

    def checksums(grid, ground, elevation, margin):
        return facts_of(grid), margin, zlib.crc32(ground), zlib.crc32(np.ascontiguousarray(elevation))

    first = checksums(*read_landscape(options))
    landscape = read_landscape(options)
    if checksums(*landscape) != first:
        refuse("landscape", "two readings of its files differ; check their disk or share, and try again")
    return landscape


def read_ignitions(options, grid):
    import import_ignitions

    def place(points, named_crs):
        # GeoJSON is in longitude and latitude, unless it names another system or its numbers rule that out.
        in_degrees = all(abs(point[0]) <= 180 and abs(point[1]) <= 90 for point in points)
        crs = parse_crs(named_crs, "ignitions") if named_crs else lon_lat_crs() if in_degrees else grid.crs
        plots = grid.plots(points, crs)
        xs, ys = zip(*plots)
        if not (max(xs) >= 0 and min(xs) < grid.columns and max(ys) >= 0 and min(ys) < grid.rows):
            (west, north), (east, south) = grid.lon_lat([(0, 0), (grid.columns, grid.rows)])
            extent = f"longitude {west:.4f} to {east:.4f} and latitude {south:.4f} to {north:.4f}"
            mend = "write the longitude first, or remove the feature"
            raise import_ignitions.Refusal(f"{points[0]} is outside the landscape, which spans about {extent}; {mend}")
        return plots

    time_s = float(options["ignitions_time_s"]) if "ignitions_time_s" in options else None
    try:
        return import_ignitions.read(options["ignitions"], time_s, place, note)
    except import_ignitions.Refusal as refusal:
        refuse("ignitions", str(refusal))


def warn_of_barren_ignitions(ignitions, fuel):
    for ignition in ignitions:
        if "x" in ignition and not burnable(code := fuel[int(ignition["y"]), int(ignition["x"])]):
            note(
                f"the ignition in column {ignition['x']:.0f}, row {ignition['y']:.0f} is on {code}, which does not burn"
            )


def facts_of(grid):
    shares = np.linspace(0, 1, CONTROL_POINTS)
    authority, code = grid.crs.GetAuthorityName(None), grid.crs.GetAuthorityCode(None)
    mesh = grid.lon_lat([(x * grid.columns, y * grid.rows) for y in shares for x in shares])
    return {
        "crs": f"{authority}:{code}" if authority == "EPSG" else grid.crs.ExportToWkt(),
        "west_m": grid.west,
        "north_m": grid.north,
        "plot_m": grid.plot_m,
        "columns": grid.columns,
        "rows": grid.rows,
        "true_north_deg": grid.true_north_deg(),
        "lon_lat": np.round(mesh, 9).tolist(),
    }


def overview_of(ground, elevation):
    step = math.ceil(max(ground.shape) / OVERVIEW_SIDE)
    heights = np.nan_to_num(elevation, nan=np.nanmean(elevation))[step // 2 :: step, step // 2 :: step]
    facts = {"plots_per_pixel": step, "overview_width": heights.shape[1], "overview_height": heights.shape[0]}
    return facts, heights.astype("<i2").tobytes() + ground["fuel"][step // 2 :: step, step // 2 :: step].tobytes()


def steepest_of(ground):
    """[fuel, slope in degrees] for each fuel that burns. The model limits the length of a tick by them."""
    codes = np.flatnonzero(np.bincount(ground["fuel"].ravel()))
    return [[int(code), int(ground["slope"][ground["fuel"] == code].max())] for code in codes[burnable(codes)]]


def pages_of(ground):
    for row in range(0, ground.shape[0], PAGE_SIDE):
        for column in range(0, ground.shape[1], PAGE_SIDE):
            part = ground[row : row + PAGE_SIDE, column : column + PAGE_SIDE]
            page = np.zeros((PAGE_SIDE, PAGE_SIDE), GROUND)
            page[: part.shape[0], : part.shape[1]] = part
            yield page.tobytes()


def file_on_disk(name):
    """The archive that holds a raster such as /vsizip/land.zip/fuel.tif. Any other name is left as it is."""
    inner, archived = re.subn(r"^(/vsi(zip|tar|gzip)/)+", "", name)
    holders = [path for path in (Path(inner), *Path(inner).parents) if archived and path.is_file()]
    return str(holders[0]) if holders else name


def parts_of(dataset):
    """GDAL's own list leaves out each source of a .vrt whose name is not a plain path, such as GPKG:file:table."""
    parts, driver = dataset.GetFileList() or [], dataset.GetDriver().ShortName
    if driver not in CACHED_FORMATS or (driver == "Zarr" and not os.path.isdir(dataset.GetDescription())):
        return [NO_FILE]
    if driver == "VRT":
        for element in ElementTree.fromstring(dataset.GetMetadata("xml:VRT")[0]).iter():
            if element.tag in ("SourceFilename", "SourceDataset"):
                folder = os.path.dirname(dataset.GetDescription()) if element.get("relativeToVRT") == "1" else ""
                parts.append(os.path.join(folder, element.text))
            elif element.tag in ("GeoLocTransformer", "RPCTransformer"):
                parts.append(NO_FILE)
    return parts


def bytes_at(name, offset, count):
    """Fewer if the file ends first."""
    if not (file := gdal.VSIFOpenL(name, "rb")):
        return b""
    try:
        gdal.VSIFSeekL(file, offset, os.SEEK_SET)
        return gdal.VSIFReadL(1, count, file) or b""
    except RuntimeError:
        return b""
    finally:
        gdal.VSIFCloseL(file)


def holds_only_overviews(ige, dataset):
    """Its header gives the sides of the first raster that it holds."""
    sides = bytes_at(ige, 31, 8)
    return len(sides) == 8 and 0 < math.prod(struct.unpack("<II", sides)) < dataset.RasterXSize * dataset.RasterYSize


def require_whole(dataset):
    """ENVI, classic netCDF and the .ige of an .img read as zeros beyond the end of the file, which must at least have
    room for the pixels."""
    driver, files, start = dataset.GetDriver().ShortName, dataset.GetFileList() or [""], 0
    name, sides = files[0], (dataset.RasterXSize, dataset.RasterYSize)
    spilt = [file for file in files if file.lower().endswith(".ige")]
    if driver == "ENVI":
        header = dataset.GetMetadata("ENVI")
        start = int(re.match(r"\d*", header.get("header_offset", ""))[0] or 0)
        name = f"/vsigzip/{name}" if header.get("file_compression") == "1" else name
    elif driver == "HFA" and spilt and not holds_only_overviews(spilt[0], dataset):
        blocks = dataset.GetRasterBand(1).GetBlockSize()
        name, sides = spilt[0], [-(-side // block) * block for side, block in zip(sides, blocks)]
    elif driver != "netCDF" or not dataset.RasterCount or bytes_at(name, 0, 3) != b"CDF":
        return
    band = dataset.GetRasterBand(1)
    bits = int(band.GetMetadataItem("NBITS", "IMAGE_STRUCTURE") or gdal.GetDataTypeSize(band.DataType))
    needed = start + math.prod(sides) * dataset.RasterCount * bits // 8
    if not bytes_at(name, needed - 1, 1):
        refuse("landscape", f"{name} is cut short of the {needed} bytes that its header describes; copy it again")


def files_of_rasters(names):
    """With their sidecars, and the rasters under mosaics. A name that is no file's prevents caching.

    The second set is of those whose failed reads GDAL may not report.
    """
    seen, sidecars, unreported, pending = set(), set(), set(), list(names)
    while pending:
        if (name := pending.pop()) in seen:
            continue
        seen.add(name)
        # It may be a sidecar, or a part of a mosaic that is missing.
        with suppress(RuntimeError):
            dataset = gdal.Open(name)
            # GDAL opens any file as ENVI if a header of its name lies beside it.
            if name not in sidecars:
                require_whole(dataset)
            if dataset.GetDriver().ShortName != "VRT":
                sidecars.update((dataset.GetFileList() or [])[1:])
            if dataset.GetDriver().ShortName not in REPORTING_FORMATS:
                unreported.update(file for file in dataset.GetFileList() or [] if not file.endswith(OVERVIEW_FILES))
            pending += parts_of(dataset)
    return set(map(file_on_disk, seen)), set(map(file_on_disk, unreported))


def sources_of(options):
    files, unreported = files_of_rasters(options[key] for key in ("file", *import_bands.LAYERS) if key in options)
    if "ignitions" in options:
        files.add(options["ignitions"])
    if os.path.isfile(options.get("crs", "")):
        files.add(options["crs"])
    return sorted(files), unreported


def versions_of(sources):
    files = [*sources, *(file for source in sources if os.path.isdir(source) for file in Path(source).rglob("*"))]
    return {file: (os.stat(file).st_ino, os.stat(file).st_mtime_ns) for file in files if os.path.isfile(file)}


def require_readable(files, unreported):
    """A fault that lasts makes two readings agree. A huge file is spared only if GDAL would have reported the fault."""
    bytes_left = MOST_BYTES_TO_TRY
    for name in sorted(files, key=os.path.getsize):
        if (bytes_left := bytes_left - os.path.getsize(name)) < 0 and name not in unreported:
            continue
        try:
            with open(name, "rb") as file:
                while file.read(1 << 24):
                    pass
        except OSError as error:
            refuse("landscape", f"cannot read {name}: {error.strerror}")


def records(options):
    sources, unreported = sources_of(options)
    versions = versions_of(sources)
    yield b"".join(os.fsencode(path) + b"\0" for path in sources)
    yield from contents(options)
    if versions_of(sources) != versions:
        refuse("landscape", "its files changed while they were being read; try again")
    require_readable(versions, versions_of(unreported))


def contents(options):
    if "made_up_plots" in options:
        plots = int(options["made_up_plots"])
        grid = Grid(parse_crs("EPSG:3857", "landscape"), 0, 0, 30, plots, plots)
        yield from (json.dumps({"ignitions": read_ignitions(options, grid)}).encode(), b"")
        return
    grid, ground, elevation, margin = read_landscape_twice(options)
    ignitions = read_ignitions(options, grid) if "ignitions" in options else []
    warn_of_barren_ignitions(ignitions, ground["fuel"])
    overview_facts, overview = overview_of(ground, elevation)
    facts = facts_of(grid) | overview_facts | {"ignitions": ignitions, "steepest": steepest_of(ground)}
    facts |= {"margin": margin} if margin else {}
    yield from (json.dumps(facts).encode(), overview)
    yield from pages_of(ground)


if __name__ == "__main__":
    gdal.UseExceptions()
    osr.UseExceptions()
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    with os.fdopen(3, "wb") as output:
        try:
            for record in records(dict(argument.split("=", 1) for argument in sys.argv[1:])):
                output.write(struct.pack("<I", len(record)) + record)
        except RuntimeError as error:
            refuse("landscape", f"GDAL cannot use these files: {error}")
