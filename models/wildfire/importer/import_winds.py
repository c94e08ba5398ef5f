"""Finds the wind among the bands of a producer's own files, such as HRRR's, NDFD's and ERA5's."""

import re
from collections.abc import Callable

import numpy as np
from import_labels import DIRECTION, GRIB_TEMPLATES, SPEED, SPEED_UNITS, U, V, Quantity
from import_layers import Array, Grid, Layer, parse_crs
from import_messages import Options, refuse
from import_sources import bytes_at, open_raster, rasters_in
from import_terrain import arctan2_deg
from import_weather_labels import (
    check_labels,
    codes_of,
    heights_m_of,
    is_code_of,
    plain_unit,
    speed_unit_named,
    stated_unit,
    statistic_of,
    wind_height_named,
)
from import_weather_times import dates_of, in_order_of_time

KEY = "weather.wind"


def quantity_of(metadata: dict[str, str]) -> Quantity | None:
    code = [*codes_of(metadata), metadata.get("NETCDF_VARNAME", "")][0]
    found = next((one for one in (U, V, SPEED, DIRECTION) if is_code_of(one, code)), None)
    return None if statistic_of(metadata) else found


def without_means(bands: list[Layer]) -> list[Layer]:
    """If it has the wind of each moment too, as HRRR's files of every quarter of an hour do."""
    return [band for band in bands if not GRIB_TEMPLATES[band.metadata.get("GRIB_PDS_PDTN", "0")]] or bands


def require_all(wind: dict[Quantity, list[Layer]], rasters: dict[str, list[str]]) -> None:
    """Or an hour that has not been downloaded whole would have the wind of the one before."""
    first, second = wind.values()
    in_use = {layer.path for layer in first + second}
    for path in (path for path, names in rasters.items() if in_use.isdisjoint(names)):
        refuse(KEY, f"{path} lacks the wind that {first[0].path} has; download it again, or leave it out")
    if unpaired := set(dates_of(first)) ^ set(dates_of(second)):
        when = min(str(time or "no date") for time in unpaired)
        refuse(KEY, f"has only one half of the wind at {when}; list the files of both halves for every time")


def find_wind(paths: list[str], options: Options) -> dict[Quantity, list[Layer]]:
    """Its two components, or else its speed and its direction, in the order of their times."""
    found: dict[tuple[Quantity, str | None], list[Layer]] = {}
    rasters = {path: rasters_in(path) for path in paths}
    for name in (name for names in rasters.values() for name in names):
        dataset = open_raster(KEY, name)
        for band in range(1, dataset.RasterCount + 1):
            if quantity := quantity_of(dataset.GetRasterBand(band).GetMetadata()):
                layer = Layer(KEY, name, dataset, band, False)
                heights = set(map(wind_height_named, heights_m_of(layer).values())) or {""}
                found.setdefault((quantity, heights.pop() if len(heights) == 1 else None), []).append(layer)
    for height in (options.get("wind_height", "20ft"), "10m", ""):
        for pair in ((U, V), (SPEED, DIRECTION)):
            first, second = found.get((pair[0], height)), found.get((pair[1], height)) or found.get((pair[1], ""))
            if first and second:
                wind = dict(zip(pair, (in_order_of_time(without_means(bands)) for bands in (first, second))))
                for quantity, bands in wind.items():
                    check_labels(quantity, bands, options)
                require_all(wind, rasters)
                return wind
    refuse(
        KEY,
        f"no bands of {', '.join(paths[:3])} are labelled as both components of the wind at 10 m or 20 ft, or as its "
        "sustained speed and its direction there; list the files that have them, or name two rasters as wind_from_deg "
        "and one of wind_m_s, wind_km_h, wind_mph and wind_knots",
    )


def m_s_in_unit_of(layer: Layer) -> float:
    if not (key := speed_unit_named(plain_unit(stated_unit(layer)))):
        layer.refuse(f'has the unit "{stated_unit(layer):.40}" in band {layer.band}; label it m/s, km/h, mph or knots')
    return SPEED_UNITS[key][1]


def grib2_follows_its_grid(path: str) -> bool | None:
    """By the flags in section 3 of its first message, which GDAL does not show.

    None if it is no GRIB2, or a copy by GDAL, which clears the flag and leaves section 2 empty.
    """
    if not (start := re.search(b"GRIB...\x02", bytes_at(path, 0, 256), re.DOTALL)):
        return None
    at, flags_by_template = start.start() + 16, {1: 54, 20: 46, 30: 46}  # Rotated, polar and Lambert's grids.
    unless_flagged: bool | None = False
    for _ in range(3):
        if len(section := bytes_at(path, at, 55)) == 55 and section[4] == 3:
            flags = flags_by_template.get(int.from_bytes(section[12:14], "big"))
            return bool(flags and section[flags] & 0x08) or unless_flagged
        if section.startswith(b"\0\0\0\x05\x02"):
            unless_flagged = None
        at += int.from_bytes(section[:4], "big")
    return False


def follows_its_grid(layer: Layer, is_component: bool, options: Options) -> bool:
    """A copy of a GRIB has lost that flag, and perhaps its grid."""
    if "wind_north" in options:
        if options["wind_north"] not in ("true", "grid"):
            refuse("weather.wind_north", 'must be "true" or "grid"')
        return options["wind_north"] == "grid"
    if (flag := grib2_follows_its_grid(layer.path)) is not None:
        return flag
    code = layer.metadata.get("standard_name", "")
    # cfgrib calls the components eastward and northward on any grid.
    was_on_a_map = not layer.metadata.get("GRIB_gridType", "regular").startswith(("regular", "reduced"))
    is_doubtful = "GRIB_PDS_PDTN" in layer.metadata or (
        was_on_a_map and layer.metadata.get("GRIB_uvRelativeToGrid") != "0"
    )
    is_geographic = parse_crs(layer.view.GetProjection(), KEY).IsGeographic()
    if not is_component or (not is_doubtful and (is_geographic or code in ("eastward_wind", "northward_wind"))):
        return False
    if code not in ("x_wind", "y_wind"):
        layer.refuse(
            "does not say which way its components point; name the producer's own file. Or, if this is a cut from "
            'HRRR that was never warped, or they otherwise follow its rows and columns, set wind_north = "grid" in the '
            "weather's table. Set \"true\" if they point east and north, as ERA5's do"
        )
    return True


def true_north_deg(layer: Layer, zones: Grid) -> Array:
    """In each zone, clockwise from the top of the layer's own grid. It changes evenly across a landscape."""
    crs = parse_crs(layer.view.GetProjection(), KEY)
    if not crs.IsProjected():
        layer.refuse("has winds that follow a grid which is no map's; give their directions from true north")
    own = Grid(crs, 0, 0, 1, 0, 0)
    corners = [
        (zones.west + x * zones.columns * zones.plot_m, zones.north - y * zones.rows * zones.plot_m)
        for x, y in [(0, 0), (1, 0), (0, 1)]
    ]
    first, east, south = (Grid(crs, x, -y, 1, 0, 0).true_north_deg() for x, y in own.plots(corners, zones.crs))
    down, across = np.arange(zones.rows)[:, None] + 0.5, np.arange(zones.columns) + 0.5
    return np.asarray(first + (east - first) * across / zones.columns + (south - first) * down / zones.rows)


def from_true_north(from_deg: Array, bands: list[Layer], is_component: bool, zones: Grid, options: Options) -> Array:
    """Each file has its own north."""
    turns = {
        path: true_north_deg(layer, zones) if follows_its_grid(layer, is_component, options) else None
        for path, layer in {layer.path: layer for layer in bands}.items()
    }
    for band, layer in zip(from_deg, bands):
        if (turn := turns[layer.path]) is not None:
            band[:] = (band - turn) % 360
    return from_deg


def speeds_and_directions(
    wind: dict[Quantity, list[Layer]], read: Callable[[Layer], Array], zones: Grid, options: Options
) -> tuple[Array, Array]:
    """For each band and zone, in m/s and in degrees from true north."""
    first, second = (
        np.array([read(layer) * (1 if quantity == DIRECTION else m_s_in_unit_of(layer)) for layer in bands])
        for quantity, bands in wind.items()
    )
    if DIRECTION in wind:
        return first, from_true_north(second, wind[DIRECTION], False, zones, options)
    from_deg = arctan2_deg(-first, -second) % 360
    return np.sqrt(first * first + second * second), from_true_north(from_deg, wind[U], True, zones, options)
