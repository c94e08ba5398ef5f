"""Slopes and aspects, from their own layers and from the elevations."""

import math
import re
from collections.abc import Iterator

import import_values
import numpy as np
from import_layers import Array, Grid, Layer, METRES, ask_for_unit, burnable, check_cover, grown, unit_of_heights, whole
from import_messages import Options, choice, note, refuse
from osgeo import gdal

MOST_PLOTS_IN_A_PIXEL = 100
ROWS_IN_CACHE = 8
ELEVATION_HEADER = "ELEVATION_UNIT_NAME"
# Such as LC20_SlpP_220 and US_220SLPD.
LANDFIRES_SLOPES = re.compile(r"(?<![a-z])(l[acfhv](20)?\d\d|us|ak|hi)_\d*slp[dp]")
HIGHEST_FUEL_OF_LANDFIRE_M = 4450  # Mount Whitney has 4,421, and what is higher in Alaska is under ice.


def arctan2_deg(y: Array, x: Array | float) -> Array:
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


def filled(values: Array, grid: Grid, plots: int) -> Array:
    """Gaps take their values from as far away as so many plots."""
    raster = grid.raster(gdal.GDT_Float32)
    band = raster.GetRasterBand(1)
    band.SetNoDataValue(math.nan)
    band.WriteArray(values)
    gdal.FillNodata(band, None, plots, 0, options=["TEMP_FILE_DRIVER=MEM"])
    return np.asarray(band.ReadAsArray())


def rises_on_another_grid(layer: Layer, grid: Grid) -> Iterator[Array]:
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


def read_elevation(layer: Layer, grid: Grid, fuel: Array, options: Options) -> tuple[Array, tuple[Array, Array]]:
    """The heights in metres, and the slope and the aspect that they make. lay_terrain() checks a unit that is unsaid."""
    metres = METRES[unit_of_heights(layer, options, ELEVATION_HEADER) or "m"]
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
    slope, aspect = np.empty_like(eastwards), np.empty_like(eastwards)
    for row in range(0, grid.rows, ROWS_IN_CACHE):
        rows = slice(row, row + ROWS_IN_CACHE)
        east, south = eastwards[rows], southwards[rows]
        slope[rows] = arctan2_deg(np.sqrt(east * east + south * south), 1)
        aspect[rows] = arctan2_deg(-east, south) % 360
    return heights * metres, (slope, aspect)


def unit_that_fits(slopes_deg: dict[str, Array], measured_deg: Array) -> str | None:
    """Of the slopes as read in each unit, the one that agrees with the elevations, if any.

    Smooth elevations are less steep on the whole, much as degrees are when read as percent. So they must also agree
    plot by plot, and most closely for percent.
    """
    known = ~np.isnan(measured_deg + slopes_deg["degrees"])
    if not known.any() or (mean_deg := measured_deg[known].mean(dtype="f8")) < 1:
        return None

    def error(reading_deg: Array) -> float:
        misses = (reading_deg - measured_deg)[known] / mean_deg
        return float(np.abs(misses).mean(dtype="f8")) if -0.2 < misses.mean(dtype="f8") < 0.25 else math.inf

    # Steep slopes in percent look much like degrees if the elevations are in feet and do not say so.
    percent_over_feet = arctan2_deg(slopes_deg["degrees"], 100 * METRES["ft"])
    if error(slopes_deg["degrees"]) < min(0.3, error(percent_over_feet)):
        return "degrees"
    if error(slopes_deg["percent"]) < 0.15:
        return "percent"
    return "percent over feet" if error(percent_over_feet) < 0.15 else None


def check_stated_slope_unit(
    layer: Layer, unit: str, signs: set[str], slopes_deg: dict[str, Array], measured_deg: Array
) -> None:
    """Tools write a unit into a header without looking at the values."""
    fitting = unit_that_fits(slopes_deg, measured_deg)
    ratio = import_values.steepness_ratio(slopes_deg[unit], measured_deg)
    if signs - {unit} or fitting not in (unit, None) or not 0.7 < ratio < 1.5:
        layer.refuse(
            f"says that its slopes are in {unit}, but {'its name says' if signs - {unit} else 'the elevations say'} "
            'otherwise; set slope_unit = "degrees" or "percent", and elevation_unit if that is what is wrong'
        )


def slope_in_degrees(layer: Layer, values: Array, measured_deg: Array, options: Options) -> Array:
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
        if np.nanmax(values) > 90:
            if not signs and import_values.steepness_ratio(slopes_deg["percent"], measured_deg) > 2:
                layer.refuse(
                    "is over twice as steep as the elevations, as tenths of a degree would be; write degrees or "
                    'percent, or set slope_unit = "percent" if it is so'
                )
            signs.add("percent")
        fitting = unit_that_fits(slopes_deg, measured_deg)
        # Degrees over elevations that are 45% too flat fit just as percent does, so that alone proves nothing.
        if fitting == "degrees" or (fitting and signs):
            signs.add(fitting)
        if len(signs) != 1 and np.nanmax(values) > 0:
            layer.refuse('could be in either unit; set slope_unit = "degrees" or "percent", and check elevation_unit')
        unit = min(signs, default="degrees")
        if fitting:
            note(f"{layer.path} has slopes in {unit}, to judge by the elevations")
    if unit not in slopes_deg:
        layer.refuse(f'has slopes in "{unit}"; convert them, and set slope_unit = "degrees" or "percent"')
    if unit == "degrees" and np.nanmax(values) > 90:
        layer.refuse(f'has slopes of {np.nanmax(values):.0f}, which cannot be degrees; set slope_unit = "percent"')
    return slopes_deg[unit]


def north_turns_of_plots(grid: Grid) -> Array | None:
    """Grid.north_turns_deg() at each plot, in whole degrees."""
    if (mesh := grid.north_turns_deg()) is None:
        return None
    turns = mesh.astype("f4")
    for count in (grid.rows, grid.columns):
        before, share = np.divmod((np.arange(count) + 0.5) / count * (len(mesh) - 1), 1)
        turns = (turns[before.astype(int)] + np.diff(turns, axis=0)[before.astype(int)] * share[:, None].astype("f4")).T
    return np.asarray(np.rint(turns))


def aspect_on_grid(layer: Layer, values: Array, measured_slope: Array, measured_aspect: Array, grid: Grid) -> Array:
    """A file's north may be the true one, its grid's, or that of a grid that it once had. The elevations tell."""
    if layer.metadata.get("ASPECT_UNIT", "2") != "2":
        layer.refuse("has GRASS's aspects; write them as degrees clockwise from north")
    if layer.stated_unit("").startswith("rad"):
        layer.refuse("has aspects in radians; write them as degrees clockwise from north")
    steep = (measured_slope > 3) & (values >= 0)
    turns = north_turns_of_plots(grid)
    from_true_north = values if turns is None else values + turns

    def agreement_of(aspects: Array) -> complex:
        return complex(np.exp(1j * np.radians(measured_aspect[steep] - aspects[steep])).mean(dtype="c16"))

    if steep.sum() < 100:
        aspects, turn, reason = from_true_north, round(grid.true_north_deg()), "taking them to be from true north"
    else:
        aspects = values if turns is None else max(values, from_true_north, key=lambda one: abs(agreement_of(one)))
        agreement = agreement_of(aspects)
        turn, reason = round(np.angle(agreement, deg=True)), "to agree with the elevations"
        if abs(agreement) < 0.4 or abs(turn) > 60:
            layer.refuse("does not agree with the elevations; write degrees clockwise from north, or leave it out")
        import_values.check_aspects_reach_west(values[steep], measured_aspect[steep], layer.refuse)
    if turn:
        note(f"the aspects of {layer.path} are turned by {turn} degrees, {reason}")
    return (aspects + turn) % 360


def were_made_as_from_metres(given_deg: Array, measured_deg: Array) -> bool:
    """For elevations in feet. Slopes that were made from finer ones are steeper still."""
    as_metres_deg = arctan2_deg(np.tan(np.radians(measured_deg)), METRES["ft"])
    return import_values.steepness_ratio(given_deg, as_metres_deg) > 0.85


def are_whole_metres_in_feet(elevations: Array) -> bool:
    """Rounded or cut off to whole feet, or neither. Only a third of all whole numbers are."""
    rests_m = (np.unique(elevations[~np.isnan(elevations)]).astype("f8") * METRES["ft"] + 0.5) % 1
    return len(rests_m) >= 20 and np.ptp(rests_m) < METRES["ft"] + 0.01


def is_of_landfire(layers: dict[str, Layer], values: Array, elevation: Array, fuel: Array) -> bool:
    """By the name of its slopes, or the classes of its trees. Slopes with fractions are a user's own, and so are
    elevations that no land under LANDFIRE has in metres, or that have been converted from its whole metres."""
    if np.nanmax(elevation[fuel], initial=0) > HIGHEST_FUEL_OF_LANDFIRE_M or are_whole_metres_in_feet(elevation[fuel]):
        return False
    if "slope" in layers and LANDFIRES_SLOPES.search(layers["slope"].name):
        return True
    if "slope" in layers and np.nan_to_num(values["slope"][fuel] % 1).any():
        return False
    return "canopy_height" in layers and import_values.are_landfires_trees(values["canopy_height"][fuel])


def check_elevation_unit(
    layers: dict[str, Layer], given_deg: Array | None, measured_deg: Array, is_landfires: bool, options: Options
) -> None:
    """Elevations with no unit were read as metres.

    Slopes that were made from feet as if from metres agree with them too. So only LANDFIRE's slopes bear that out, and
    those of very steep land do not.
    """
    unit = unit_of_heights(layers["elevation"], options, ELEVATION_HEADER)
    if not (measured_deg >= 0.5).any():
        return
    if given_deg is None:
        return None if unit else ask_for_unit(layers["elevation"], '"m" or "ft"')
    ratio = import_values.steepness_ratio(given_deg, measured_deg)
    if unit == "ft" and ratio > 1.5 and were_made_as_from_metres(given_deg, measured_deg):
        layers["slope"].refuse(
            "is as steep as the elevations would be if they were in metres; leave it out, or correct elevation_unit"
        )
    is_borne_out = ratio >= 0.7 and (given_deg > 45).mean() <= 0.1
    if not unit and not (is_landfires and is_borne_out):
        ask_for_unit(layers["elevation"], '"m" or "ft"')


def lay_terrain(
    ground: Array,
    layers: dict[str, Layer],
    values: Array,
    elevation: Array,
    measured: tuple[Array, Array],
    grid: Grid,
    options: Options,
) -> None:
    """The elevations stand in wherever the slope or the aspect is missing."""
    slope, aspect = measured
    fuel, given_slope = burnable(ground["fuel"]), None
    if "slope" in layers:
        check_cover(layers["slope"], values["slope"], fuel & ~(slope < 1))
        import_values.check_range(values["slope"][fuel], -1, 5000, "slope", layers["slope"].refuse)
        import_values.check_for_marks(values["slope"][fuel], layers["slope"].refuse)
        given = slope_in_degrees(layers["slope"], values["slope"], slope, options)
        import_values.check_slopes(given_slope := given[fuel], slope[fuel], layers["slope"].refuse)
        slope = np.where(np.isnan(given), slope, given)
    elif "elevation" not in layers:
        return note("there is no slope or elevation, so the land is level")
    elif "elevation_unit" not in options:
        import_values.check_relief(slope[fuel], layers["elevation"].refuse)
    if "elevation" in layers:
        check_elevation_unit(
            layers, given_slope, measured[0][fuel], is_of_landfire(layers, values, elevation, fuel), options
        )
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
