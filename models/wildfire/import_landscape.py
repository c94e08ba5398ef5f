"""Turns a landscape's rasters and a GeoJSON file of ignitions into pages. See tickgrid/pages.hpp and landscape.cpp.

The arguments are KEY=VALUE, with the keys of the scenario's [wildfire.landscape] table. `not_a_table` says that the
scenario has only the name of a file in place of that table.
"""

import json
import math
import os
import re
import struct
import sys
from dataclasses import dataclass
from pathlib import Path


def refuse(key, fix):
    print(f"{key}: {fix}", file=sys.stderr)
    sys.exit(2)


try:
    import numpy as np
    from osgeo import gdal, osr
except ImportError:
    refuse("landscape", "reading rasters and GeoJSON needs GDAL; install it with: apt install python3-gdal")

PAGE_SIDE = 64
OVERVIEW_SIDE = 800
CONTROL_POINTS = 17
EARTH_RADIUS_M = 6_371_000
GROUND = np.dtype([("fuel", "u1"), ("slope", "u1"), ("aspect", "<u2"), ("cover", "u1"), ("height", "u1")])
FUEL_CODES = [
    code
    for first, last in [(0, 13), (90, 99), (101, 109), (121, 124), (141, 149), (161, 165), (181, 189), (201, 204)]
    for code in range(first, last + 1)
]
# In the order of a FARSITE landscape's bands, with the names that LANDFIRE and GDAL give them.
BAND_NAMES = {
    "elevation": "elev|dem",
    "slope": "slp|slope",
    "aspect": "asp",
    "fuel": "fbfm|f40|f13|fuel",
    "canopy_cover": "(?<![a-z])cc(?![a-z])|cover",
    "canopy_height": "(?<![a-z])ch(?![a-z])|canopy.?height",
}
METRES = {"m": 1, "dm": 0.1, "ft": 0.3048, "ft/10": 0.03048}
UNIT_NAMES = {"meters x 10": "dm", "feet x 10": "ft/10"}
UNIT_NAMES |= dict.fromkeys(["m", "meters", "metre"], "m") | dict.fromkeys(["ft", "feet", "foot"], "ft")


def note(text):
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
        return [[(x - self.west) / self.plot_m, (self.north - y) / self.plot_m] for x, y, _ in placed]

    def is_true_to_scale(self):
        """Whether a plot in the middle is as wide, as high and as square on the ground as the grid says."""
        x, y = self.columns / 2, self.rows / 2
        corners = np.radians(self.lon_lat([(x, y), (x + 1, y), (x, y + 1)]))
        sides = (corners[1:] - corners[0]) * [math.cos(corners[0, 1]), 1] * EARTH_RADIUS_M / self.plot_m
        return np.allclose(np.linalg.svd(sides, compute_uv=False), 1, atol=0.03)

    def true_north_deg(self):
        [(lon, lat)] = self.lon_lat([(self.columns / 2, self.rows / 2)])
        (x, y), (north_x, north_y) = self.plots([(lon, lat), (lon, lat + 0.001)], lon_lat_crs())
        return round(math.degrees(math.atan2(north_x - x, y - north_y)), 3)


class Layer:
    """One band of a raster."""

    def __init__(self, key, path, dataset, band, in_table=True):
        self.key, self.path, self.in_table = f"landscape.{key}", path, in_table
        if band > dataset.RasterCount:
            self.refuse(f"has no band {band}, only {dataset.RasterCount}")
        if dataset.GetGeoTransform(can_return_null=True) is None:
            self.refuse("does not say where it lies or how large its cells are; georeference it")
        if min(dataset.RasterXSize, dataset.RasterYSize) < 2:
            self.refuse("must be at least two cells wide and high")
        self.metadata = dataset.GetRasterBand(band).GetMetadata()
        self.unit = dataset.GetRasterBand(band).GetUnitType()
        self.name = f"{os.path.basename(path)} {dataset.GetRasterBand(band).GetDescription()}".lower()
        self.source = dataset  # The view reads through it.
        self.view = gdal.Translate("", dataset, format="VRT", bandList=[band])

    def refuse(self, fix, setting=None):
        """`setting` is the TOML that `fix` asks for. The message then says where to write it."""
        if setting and self.in_table:
            fix += ". That key goes in the landscape's table, beside its files"
        elif setting:
            table = f"{{ file = {json.dumps(self.path, ensure_ascii=False)}, {setting} }}"
            fix += f". To do so, replace the landscape's line with: landscape = {table}"
        refuse(self.key, f"{self.path} {fix}")

    def shares_grid_with(self, other):
        sizes = [(layer.view.RasterXSize, layer.view.RasterYSize) for layer in (self, other)]
        return sizes[0] == sizes[1] and np.allclose(self.view.GetGeoTransform(), other.view.GetGeoTransform(), 1e-9)

    def read(self, grid):
        """Resamples the layer to the grid by nearest neighbour. Plots with no data are NaN."""
        target = gdal.GetDriverByName("MEM").Create("", grid.columns, grid.rows, 1, gdal.GDT_Float32)
        target.SetSpatialRef(grid.crs)
        target.SetGeoTransform(grid.geotransform())
        target.GetRasterBand(1).Fill(math.nan)
        gdal.Warp(target, self.view, resampleAlg="near", errorThreshold=0)
        values = target.ReadAsArray()
        # These mean no data even where the file does not declare them.
        values[(values <= -9999) | (values >= 32767)] = math.nan
        return values


def open_raster(key, path):
    try:
        return gdal.Open(path)
    except RuntimeError as error:
        refuse(f"landscape.{key}", f"cannot read {path} as a raster; paths are relative to the scenario ({error})")


def guess_bands(dataset):
    names = [dataset.GetRasterBand(n + 1).GetDescription().lower() for n in range(dataset.RasterCount)]
    bands = {}
    for key, pattern in BAND_NAMES.items():
        matching = [n + 1 for n, name in enumerate(names) if re.search(pattern, name)]
        if matching:
            bands[key] = matching[0]
    if "fuel" not in bands and dataset.RasterCount >= 5:
        note("the bands are not named, so they are taken in FARSITE's order: " + ", ".join(BAND_NAMES))
        return dict(zip(BAND_NAMES, range(1, dataset.RasterCount + 1)))
    if dataset.RasterCount == 1:
        return {"fuel": 1}
    note("by their names, the bands are: " + ", ".join(f"{key} = {band}" for key, band in bands.items()))
    return bands


def open_layers(options):
    layers = {}
    numbered = {key: int(options[f"{key}_band"]) for key in BAND_NAMES if f"{key}_band" in options}
    if "file" in options:
        dataset = open_raster("file", options["file"])
        for key, band in (numbered if "fuel" in numbered else guess_bands(dataset) | numbered).items():
            layers[key] = Layer(key, options["file"], dataset, band, in_table="not_a_table" not in options)
    elif numbered:
        refuse("landscape.file", "is missing; a layer that is given as a number is a band of that file")
    for key in BAND_NAMES:
        if key in options:
            layers[key] = Layer(key, options[key], open_raster(key, options[key]), 1)
    if "fuel" not in layers:
        refuse("landscape.fuel", "is missing; name a raster of fuel models, or give the number of its band")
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
            layer.refuse('has no coordinate system; add one, such as crs = "EPSG:5070"', 'crs = "EPSG:5070"')


def choose_grid(fuel):
    """The fuel's own grid if distances on it are true metres, and otherwise one in the local UTM zone."""
    view, crs = fuel.view, parse_crs(fuel.view.GetProjection(), fuel.key)
    if not crs.IsProjected() and not crs.IsGeographic():
        fuel.refuse(
            "has only a local coordinate system; assign it a geographic or projected one with gdal_edit.py -a_srs"
        )
    west, across, skew_x, north, skew_y, down = view.GetGeoTransform()
    own = Grid(crs, west, north, across, view.RasterXSize, view.RasterYSize)
    if skew_x == skew_y == 0 and math.isclose(across, -down, rel_tol=1e-6) and own.is_true_to_scale():
        return own
    middle = gdal.ApplyGeoTransform(view.GetGeoTransform(), view.RasterXSize / 2, view.RasterYSize / 2)
    lon, lat, _ = osr.CoordinateTransformation(crs, lon_lat_crs()).TransformPoint(*middle)
    if not abs(lat) <= 90:
        fuel.refuse(f"would lie at latitude {lat:.0f}, so its coordinate system is wrong")
    zone = f"EPSG:{(32600 if lat >= 0 else 32700) + int((lon + 180) // 6) % 60 + 1}"
    view = gdal.Warp("", view, format="VRT", dstSRS=zone)
    west, across, _, north, _, _ = view.GetGeoTransform()
    note(f"{fuel.path} does not have square cells in true metres, so it is reprojected to {zone} at {across:.2f} m")
    return Grid(parse_crs(zone, fuel.key), west, north, across, view.RasterXSize, view.RasterYSize)


def read_fuel(layer, grid, options):
    values = np.nan_to_num(layer.read(grid))
    codes = np.rint(values)
    if np.abs(values - codes).max() > 0.01:
        layer.refuse("has codes between whole numbers, as smooth resampling leaves them; use nearest neighbour")
    unknown = ~np.isin(codes, FUEL_CODES)
    lenient = choice(options, "unknown_fuel", ["refuse", "unburnable"], "refuse") == "unburnable"
    if np.isin([*range(110, 121), *range(125, 141)], codes).all() and not lenient:
        layer.refuse(
            "has interpolated codes between the real ones; if it is a fuel map, resample it by nearest neighbour"
        )
    if unknown.any() and not lenient:
        listed = ", ".join(str(int(code)) for code in np.unique(codes[unknown])[:8])
        layer.refuse(
            f"has {unknown.sum()} cells with codes that are not Anderson's or Scott and Burgan's ({listed}); "
            'reclassify them, or set unknown_fuel = "unburnable"',
            'unknown_fuel = "unburnable"',
        )
    codes[unknown] = 0
    if not burnable(codes).any():
        layer.refuse("has no fuel that burns")
    return codes.astype("u1")


def burnable(fuel):
    return (fuel > 0) & ((fuel < 90) | (fuel > 99))


def check_cover(layer, values, needed):
    """Refuses or notes a layer that has no data in too many of the plots where `needed` is true."""
    missing = np.isnan(values[needed]).mean() if needed.any() else 0
    if missing > 0.05 and "canopy" not in layer.key:
        layer.refuse(f"has no values under {missing:.0%} of the fuel; check its extent and its coordinate system")
    if missing > 0.001:
        note(f"{layer.path} has no values under {missing:.1%} of the fuel, which is taken as level or open there")


def slope_and_aspect(elevation, plot_m):
    southwards, eastwards = np.gradient(elevation, plot_m)
    return np.degrees(np.arctan(np.hypot(eastwards, southwards))), np.degrees(np.arctan2(-eastwards, southwards)) % 360


def unit_that_fits(slopes_deg, measured_deg):
    """The unit in which the slopes agree with those computed from the elevations, or None if that is unclear."""
    known = ~np.isnan(measured_deg + slopes_deg["degrees"])
    if not known.any() or measured_deg[known].mean() < 1:
        return None
    ratios = {unit: slope[known].mean() / measured_deg[known].mean() for unit, slope in slopes_deg.items()}
    fitting = [unit for unit, ratio in ratios.items() if 0.8 < ratio < 1.25]
    return fitting[0] if len(fitting) == 1 else None


def slope_in_degrees(layer, values, measured_deg, options):
    """The unit comes from the first that decides it: the scenario, the header, the elevations or the file name."""
    slopes_deg = {"degrees": values, "percent": np.degrees(np.arctan(values / 100))}
    unit = choice(options, "slope_unit", slopes_deg, layer.metadata.get("SLOPE_UNIT_NAME", "").lower())
    if not unit and (unit := unit_that_fits(slopes_deg, measured_deg)):
        note(f"{layer.path} has slopes in {unit}, to judge by the elevations")
    if not unit and (np.nanmax(values) > 90 or "slpp" in layer.name):
        unit = "percent"
    if not unit and (np.nanmax(values) <= 0 or "slpd" in layer.name):
        unit = "degrees"
    if not unit:
        layer.refuse(
            'could be in degrees or in percent; set slope_unit = "degrees" or "percent"', 'slope_unit = "degrees"'
        )
    if unit == "degrees" and np.nanmax(values) > 90:
        layer.refuse(
            f'has slopes of {np.nanmax(values):.0f}, which cannot be degrees; set slope_unit = "percent"',
            'slope_unit = "percent"',
        )
    return slopes_deg[unit]


def aspect_on_grid(layer, values, measured_slope, measured_aspect, grid):
    """Rotates aspects to the grid's north.

    A file may measure them from true north, from its grid's, or from that of a grid from which it was reprojected.
    Comparing them with aspects computed from the elevations shows which.
    """
    if layer.metadata.get("ASPECT_UNIT", "2") != "2":
        layer.refuse("has aspects in GRASS's convention; write them as degrees clockwise from north")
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


def in_metres(layer, values, options, header, usual):
    stated = UNIT_NAMES.get(layer.metadata.get(header, layer.unit).lower())
    unit = choice(options, layer.key.removeprefix("landscape.") + "_unit", METRES, stated)
    if not unit and usual == "dm" and 0 < np.nanmax(values, initial=0) <= 60:
        layer.refuse(
            'is too low for LANDFIRE\'s metres x 10; set canopy_height_unit = "m", or "dm" if it really is that low',
            'canopy_height_unit = "m"',
        )
    return values * METRES[unit or usual]


def whole(values, most):
    return np.clip(np.floor(np.nan_to_num(values) + 0.5), 0, most)


def lay_terrain(ground, layers, values, elevation, grid, options):
    """Fills in the slope and the aspect. Where a layer lacks them, they are computed from the elevations."""
    slope, aspect = measured = slope_and_aspect(elevation, grid.plot_m)
    fuel = burnable(ground["fuel"])
    if "slope" in layers:
        check_cover(layers["slope"], values["slope"], fuel & ~(slope < 1))
        given = slope_in_degrees(layers["slope"], values["slope"], slope, options)
        slope = np.where(np.isnan(given), slope, given)
    elif "elevation" not in layers:
        return note("there is no slope or elevation, so the land is level")
    if "aspect" in layers:
        # Level ground has no aspect, which some tools write as nodata, and LANDFIRE as -1.
        check_cover(layers["aspect"], values["aspect"], fuel & (slope > 3))
        given = aspect_on_grid(layers["aspect"], values["aspect"], *measured, grid)
        aspect = np.where((values["aspect"] >= 0) | np.isnan(aspect), given, aspect)
    elif "elevation" not in layers:
        refuse("landscape.aspect", "is missing; a slope needs an aspect, or an elevation to work that out from")
    # Slopes are rounded to whole degrees, as in FlamMap.
    ground["slope"] = whole(np.where(np.isnan(aspect), 0, slope), 80)
    ground["aspect"] = whole(aspect, 360) % 360


def lay_canopy(ground, layers, values, options):
    if "canopy_cover" not in layers:
        return
    cover = np.nan_to_num(values["canopy_cover"])
    check_cover(layers["canopy_cover"], values["canopy_cover"], burnable(ground["fuel"]))
    if layers["canopy_cover"].metadata.get("CANOPY_COV_UNIT") == "0":
        cover = np.array([0, 10, 35, 65, 90])[whole(cover, 4).astype(int)]
    elif 0 < cover.max() <= 1:
        note(f"{layers['canopy_cover'].path} is never above 1, so it is taken as a fraction")
        cover *= 100
    ground["cover"] = whole(cover, 100)
    if "canopy_height" in layers:
        height_m = in_metres(layers["canopy_height"], values["canopy_height"], options, "CANOPY_HT_UNIT_NAME", "dm")
        ground["height"] = whole(height_m, 150)
    else:
        note("there is no canopy height, so trees are taken to be 15 m tall")
        ground["height"] = 15


def read_landscape(options):
    layers = open_layers(options)
    supply_missing_crs(layers, options)
    grid = choose_grid(layers["fuel"])
    ground = np.zeros((grid.rows, grid.columns), GROUND)
    ground["fuel"] = read_fuel(layers["fuel"], grid, options)
    values = {key: layer.read(grid) for key, layer in layers.items() if key != "fuel"}
    elevation = np.full(ground.shape, math.nan, "f4")
    if "elevation" in layers:
        check_cover(layers["elevation"], values["elevation"], burnable(ground["fuel"]))
        elevation = in_metres(layers["elevation"], values["elevation"], options, "ELEVATION_UNIT_NAME", "m")
    lay_terrain(ground, layers, values, elevation, grid, options)
    lay_canopy(ground, layers, values, options)
    return grid, ground, elevation if "elevation" in layers else np.zeros(ground.shape)


def shapes_of(geometry, place):
    """A geometry as the ignitions of a scenario, with positions in plots."""
    if geometry is None:
        return []
    kind, coordinates = geometry["type"], geometry.get("coordinates")
    if kind == "GeometryCollection":
        return [shape for part in geometry["geometries"] for shape in shapes_of(part, place)]
    if kind.startswith("Multi"):
        return [shape for part in coordinates for shape in shapes_of({"type": kind[5:], "coordinates": part}, place)]
    if kind == "Point":
        return [dict(zip("xy", place([coordinates])[0]))]
    return [{"line": place(coordinates)} if kind == "LineString" else {"perimeter": [place(r) for r in coordinates]}]


def settings_of(path, feature):
    """The properties that the model reads. A time under another name is refused, or it would be lit at the start."""
    properties = {key.lower(): value for key, value in (feature.get("properties") or {}).items() if value is not None}
    settings = {key: properties[key] for key in ("time", "time_s", "radius_m") if key in properties}
    if not settings.keys() & {"time", "time_s"}:
        for key in filter(re.compile("time|date").search, properties):
            refuse("ignitions", f'{path} has a feature with "{key}"; rename that to "time", or add "time_s": 0')
    return settings


def read_ignitions(path, grid):
    def place(points):
        # GeoJSON is in longitude and latitude, unless it names another system or its numbers rule that out.
        in_degrees = all(abs(point[0]) <= 180 and abs(point[1]) <= 90 for point in points)
        crs = parse_crs(named_crs, "ignitions") if named_crs else lon_lat_crs() if in_degrees else grid.crs
        plots = grid.plots(points, crs)
        xs, ys = zip(*plots)
        if not (max(xs) >= 0 and min(xs) < grid.columns and max(ys) >= 0 and min(ys) < grid.rows):
            (west, north), (east, south) = grid.lon_lat([(0, 0), (grid.columns, grid.rows)])
            extent = f"longitude {west:.4f} to {east:.4f} and latitude {south:.4f} to {north:.4f}"
            refuse("ignitions", f"{path} has {points[0]} outside the landscape, which spans about {extent}")
        return plots

    try:
        with open(path, encoding="utf-8-sig") as file:
            document = json.load(file)
        named_crs = (document.get("crs") or {}).get("properties", {}).get("name")
        ignitions = []
        for feature in document.get("features", [document]):
            ignitions += [
                shape | settings_of(path, feature) for shape in shapes_of(feature.get("geometry", feature), place)
            ]
        return ignitions
    except OSError as error:
        refuse("ignitions", f"cannot read {path}; paths are relative to the scenario ({error.strerror})")
    except (ValueError, LookupError, TypeError, AttributeError, RuntimeError) as error:
        refuse(
            "ignitions", f"{path} is not GeoJSON of points, lines or polygons, as ogr2ogr -f GeoJSON makes ({error})"
        )


def facts_of(grid):
    shares = np.linspace(0, 1, CONTROL_POINTS)
    authority, code = grid.crs.GetAuthorityName(None), grid.crs.GetAuthorityCode(None)
    return {
        "crs": f"{authority}:{code}" if authority == "EPSG" else grid.crs.ExportToWkt(),
        "west_m": grid.west,
        "north_m": grid.north,
        "plot_m": grid.plot_m,
        "columns": grid.columns,
        "rows": grid.rows,
        "true_north_deg": grid.true_north_deg(),
        "lon_lat": grid.lon_lat([(x * grid.columns, y * grid.rows) for y in shares for x in shares]),
    }


def overview_of(ground, elevation):
    step = math.ceil(max(ground.shape) / OVERVIEW_SIDE)
    heights = np.nan_to_num(elevation, nan=np.nanmean(elevation))[step // 2 :: step, step // 2 :: step]
    facts = {"plots_per_pixel": step, "overview_width": heights.shape[1], "overview_height": heights.shape[0]}
    return facts, heights.astype("<i2").tobytes() + ground["fuel"][step // 2 :: step, step // 2 :: step].tobytes()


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


def files_of_rasters(names):
    """The rasters' files, with their sidecars and the parts of mosaics. GDAL lists only one level, so this recurses."""
    files, seen, pending = set(), set(), list(names)
    while pending:
        if (name := pending.pop()) in seen:
            continue
        seen.add(name)
        try:
            listed = gdal.Open(name).GetFileList()
        except RuntimeError:
            listed = None  # It is a sidecar, or a part of a mosaic that is missing.
        files.update(map(file_on_disk, listed or [name]))
        pending += listed or []
    return files


def sources_of(options):
    files = files_of_rasters(options[key] for key in ("file", *BAND_NAMES) if key in options)
    if "ignitions" in options:
        files.add(options["ignitions"])
    if os.path.isfile(options.get("crs", "")):
        files.add(options["crs"])
    return b"".join(os.fsencode(path) + b"\0" for path in sorted(files))


def records(options):
    yield sources_of(options)
    if "synthetic_plots" in options:
        plots = int(options["synthetic_plots"])
        grid = Grid(parse_crs("EPSG:3857", "landscape"), 0, 0, 30, plots, plots)
        yield from (json.dumps({"ignitions": read_ignitions(options["ignitions"], grid)}).encode(), b"")
        return
    grid, ground, elevation = read_landscape(options)
    ignitions = read_ignitions(options["ignitions"], grid) if "ignitions" in options else []
    overview_facts, overview = overview_of(ground, elevation)
    yield from (json.dumps(facts_of(grid) | overview_facts | {"ignitions": ignitions}).encode(), overview)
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
