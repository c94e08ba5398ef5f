"""Turns a landscape's rasters and its other files into pages. See tickgrid/pages.hpp and landscape.cpp.

The arguments are KEY=VALUE, with the keys of the scenario's [wildfire.landscape] table.
"""

import itertools
import json
import math
import os
import struct
import sys

from import_messages import SUBJECT, choice, refuse

try:
    import import_barriers
    import import_fuels
    import import_ignitions
    import import_margins
    import import_places
    import numpy as np
    from import_canopy import lay_canopy, note_missing_crowns
    from import_ignitions import Refusal
    from import_layers import (
        CONTROL_POINTS,
        PAGE_SIDE,
        Grid,
        burnable,
        choose_grid,
        grown,
        lon_lat_crs,
        open_layers,
        parse_crs,
        supply_missing_crs,
    )
    from import_news import read_news
    from import_sources import require_readable, sources_of, versions_of
    from import_terrain import lay_terrain, read_elevation
    from import_weather import read_weather
    from osgeo import gdal, ogr, osr
except ImportError:
    refuse("landscape", "reading rasters and GeoJSON needs GDAL; install it with: apt install python3-gdal")

OVERVIEW_SIDE = 800
WITHOUT_CROWNS = [("fuel", "u1"), ("slope", "u1"), ("aspect", "<u2"), ("cover", "u1"), ("height", "u1")]
GROUND = np.dtype([*WITHOUT_CROWNS, ("base", "u1"), ("density", "u1")])


def join_barriers(fuel, layer, grid, known):
    """Fire does not pass between two plots of a road that touch at a corner. On another grid they may not touch.

    So a line is drawn across each such corner.
    """
    width, height = layer.view.RasterXSize, layer.view.RasterYSize
    codes = np.nan_to_num(layer.read(None)).round()
    is_open = burnable(codes) & np.isin(codes, known)
    for east in (0, 1):
        upper, lower = np.s_[:-1, east : width - 1 + east], np.s_[1:height, 1 - east : width - east]
        beside_upper, beside_lower = np.s_[:-1, lower[1]], np.s_[1:, upper[1]]
        rows, columns = np.nonzero(~is_open[upper] & ~is_open[lower] & is_open[beside_upper] & is_open[beside_lower])
        if len(rows) == 0:
            continue
        start = layer.corners_on(grid, zip(columns + east + 0.5, rows + 0.5))
        end = layer.corners_on(grid, zip(columns + 1.5 - east, rows + 1.5))
        road = codes[upper][rows, columns]
        road[~np.isin(road, known)] = 0
        steps = np.ceil(np.abs(end - start).max(axis=1, keepdims=True))
        for step in range(int(steps.max()) + 1):
            x, y = np.floor(start + (end - start) * np.minimum(step / steps, 1)).astype(int).T
            x, y = np.clip(x, 0, grid.columns - 1), np.clip(y, 0, grid.rows - 1)
            fuel[y, x] = np.where(burnable(fuel[y, x]), road, fuel[y, x])


def require_american_codes(layer, codes, grid):
    present = {int(code) for code in np.unique(codes)}
    [middle] = grid.lon_lat([(grid.columns / 2, grid.rows / 2)])
    doubt = import_fuels.doubt_about_labels(present, layer.source.GetRasterBand(layer.band))
    if doubt := doubt or import_fuels.doubt_about(present, layer.name, *middle):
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
    custom = list(map(int, options.get("custom_fuels", "").split()))
    known = import_fuels.KNOWN + custom
    unknown = ~np.isin(codes, known)
    lenient = choice(options, "unknown_fuel", ["refuse", "unburnable"], "refuse") == "unburnable"
    if np.isin([*range(110, 121), *range(125, 141)], codes).all() and not lenient:
        layer.refuse("has every code between the real ones; if it is a fuel map, resample it by nearest neighbour")
    if not choice(options, "fuel_codes", ["us"], ""):
        require_american_codes(layer, np.where(np.isin(codes, custom), 0, codes) if custom else codes, grid)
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
        join_barriers(fuel, layer, grid, known)
    return fuel, import_margins.boxes_of(margins & grown(burnable(fuel), 1))


def read_again(layers, grid, options):
    """Several of GDAL's drivers give an empty block for a read that fails, and say nothing."""
    again = open_layers(options)
    supply_missing_crs(again, options)
    is_alike = again.keys() == layers.keys() and facts_of(choose_grid(again["fuel"])) == facts_of(grid)
    if not (is_alike and all(again[key].repeats(layers[key]) for key in layers)):
        refuse("landscape", "two readings of its files differ; check their disk or share, and try again")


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
    lay_terrain(ground, layers, values, elevation, measured, grid, options)
    lay_canopy(ground, layers, values, options)
    note_missing_crowns(ground)
    read_again(layers, grid, options)
    return grid, ground, elevation, margin


def plots_of(points, named_crs, grid, key):
    # GeoJSON is in longitude and latitude, unless it names another system or its numbers rule that out.
    in_degrees = all(abs(point[0]) <= 180 and abs(point[1]) <= 90 for point in points)
    return grid.plots(points, parse_crs(named_crs, key) if named_crs else lon_lat_crs() if in_degrees else grid.crs)


def extent_of(grid):
    (west, north), (east, south) = grid.lon_lat([(0, 0), (grid.columns, grid.rows)])
    return f"longitude {west:.4f} to {east:.4f} and latitude {south:.4f} to {north:.4f}"


def read_ignitions(options, grid):
    time_s = float(options["ignitions_time_s"]) if "ignitions_time_s" in options else None
    try:
        return import_ignitions.read(
            options["ignitions"], time_s, grid, extent_of(grid), lambda *placed: plots_of(*placed, grid, "ignitions")
        )
    except Refusal as refusal:
        refuse("ignitions", str(refusal))


def read_barriers(path, grid):
    try:
        barriers = import_barriers.read(
            path, lambda *placed: plots_of(*placed, grid, "barriers"), grid.columns, grid.rows
        )
    except Refusal as refusal:
        refuse("barriers", str(refusal))
    if not barriers["features"]:
        refuse("barriers", f"{path} has no line or outline on the landscape, which spans about {extent_of(grid)}")
    return barriers


def read_places(path, grid):
    try:
        return import_places.read(
            path, lambda *placed: plots_of(*placed, grid, "places"), grid.columns, grid.rows, extent_of(grid)
        )
    except Refusal as refusal:
        refuse("places", str(refusal))


def read_vectors(options, grid):
    facts = read_ignitions(options, grid) if "ignitions" in options else {"ignitions": []}
    facts |= read_places(options["places"], grid) if "places" in options else {}
    return facts | ({"barriers": read_barriers(options["barriers"], grid)} if "barriers" in options else {})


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
    """[fuel, slope in degrees] for each fuel that burns, and for the steepest plot that has crowns.

    That one also has its crowns' density, and the greatest anywhere. The model limits the length of a tick by them.
    """
    codes = np.flatnonzero(np.bincount(ground["fuel"].ravel()))
    steepest = [[int(code), int(ground["slope"][ground["fuel"] == code].max())] for code in codes[burnable(codes)]]
    if len(crowned := ground[ground["density"] > 0]):
        steepest.append([int(crowned[crowned["slope"].argmax()][key]) for key in ("fuel", "slope", "density")])
        steepest[-1].append(int(crowned["density"].max()))
    return steepest


def pages_of(ground):
    layout = GROUND if ground["density"].any() else np.dtype(WITHOUT_CROWNS)
    for row in range(0, ground.shape[0], PAGE_SIDE):
        for column in range(0, ground.shape[1], PAGE_SIDE):
            part = ground[row : row + PAGE_SIDE, column : column + PAGE_SIDE]
            page = np.zeros((PAGE_SIDE, PAGE_SIDE), layout)
            page[: part.shape[0], : part.shape[1]] = part[list(layout.names)]
            yield page.tobytes()


def records(options, sources):
    for record in itertools.chain([b"".join(os.fsencode(path) + b"\0" for path in sources)], contents(options)):
        yield struct.pack("<I", len(record)) + record


def output_of(options):
    sources, unreported = sources_of(options)
    versions = versions_of(sources)
    if SUBJECT == "weather":
        yield json.dumps(read_news(options), separators=(",", ":")).encode()
    elif SUBJECT == "places":
        sizes = (float(options[f"grid.{key}"]) for key in ("west_m", "north_m", "plot_m", "columns", "rows"))
        grid = Grid(parse_crs(options["grid.crs"], "places"), *sizes)
        yield json.dumps(read_places(options["places"], grid)).encode()
    else:
        yield from records(options, sources)
    if versions_of(sources) != versions:
        refuse("landscape", "its files changed while they were being read; try again")
    require_readable(versions, versions_of(unreported))


def contents(options):
    if "made_up_plots" in options:
        plots = int(options["made_up_plots"])
        grid = Grid(parse_crs("EPSG:3857", "landscape"), 0, 0, 30, plots, plots)
        yield from (json.dumps(read_vectors(options, grid)).encode(), b"")
        return
    grid, ground, elevation, margin = read_landscape(options)
    lit = read_vectors(options, grid)
    overview_facts, overview = overview_of(ground, elevation)
    facts = facts_of(grid) | overview_facts | lit | {"steepest": steepest_of(ground)}
    # The facts are part of a run's identity, which a landscape that is all mapped keeps from earlier releases.
    facts |= {} if ground["fuel"].all() else {"margin": margin}
    if (turns := grid.north_turns_deg()) is not None:
        facts["north_turns_deg"] = turns.tolist()
    weather_facts, weather_pages = read_weather(options, grid, burnable(ground["fuel"]))
    yield from (json.dumps(facts | weather_facts).encode(), overview)
    yield from pages_of(ground)
    yield from weather_pages


if __name__ == "__main__":
    gdal.UseExceptions()
    ogr.UseExceptions()
    osr.UseExceptions()
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    with os.fdopen(3, "wb") as output:
        try:
            output.writelines(output_of(dict(argument.split("=", 1) for argument in sys.argv[1:])))
        except RuntimeError as error:
            refuse("landscape", f"GDAL cannot use these files: {error}")
