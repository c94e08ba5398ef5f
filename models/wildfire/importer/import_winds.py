"""Finds the wind among the bands of a producer's own files, such as HRRR's, NDFD's and ERA5's."""

import math
from collections.abc import Callable

import numpy as np
from import_grib import components_follow_grid
from import_labels import DIRECTION, GRIB_TEMPLATES, SPEED, SPEED_UNITS, U, V, Quantity
from import_layers import Array, Grid, Layer, lon_lat_crs, parse_crs
from import_messages import Options, refuse
from import_sources import open_raster, rasters_in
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
from osgeo import osr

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
    for height in (options.get("wind_height", options.get("news.wind_height", "20ft")), "20ft", "10m", ""):
        for pair in ((U, V), (SPEED, DIRECTION)):
            first, second = found.get((pair[0], height)), found.get((pair[1], height)) or found.get((pair[1], ""))
            if first and second:
                wind = dict(zip(pair, map(without_means, (first, second))))
                for quantity, bands in wind.items():
                    check_labels(quantity, bands, options)
                    bands[:] = in_order_of_time(bands)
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


def has_rotated_pole(crs: osr.SpatialReference) -> bool:
    """GDAL calls such a system geographic, though its north is its own."""
    return bool(crs.IsGeographic()) and "DERIVINGCONVERSION" in crs.ExportToWkt(["FORMAT=WKT2"])


def follows_its_grid(layer: Layer, is_component: bool, options: Options) -> bool:
    """A copy of a GRIB has lost that flag, and perhaps its grid."""
    if "wind_north" in options:
        if options["wind_north"] not in ("true", "grid"):
            refuse("weather.wind_north", 'must be "true" or "grid"')
        return options["wind_north"] == "grid"
    if (flag := components_follow_grid(layer)) and not is_component:
        layer.refuse(
            "has directions on a grid whose components follow its rows and columns. GRIB's directions are from true "
            'north all the same, but not every producer keeps to that; set wind_north = "true" or "grid" in the '
            "weather's table"
        )
    if flag is not None:
        return flag
    code = layer.metadata.get("standard_name", "")
    # cfgrib calls the components eastward and northward on any grid.
    was_on_a_map = not layer.metadata.get("GRIB_gridType", "regular").startswith(("regular", "reduced"))
    is_doubtful = "GRIB_PDS_PDTN" in layer.metadata or (
        was_on_a_map and layer.metadata.get("GRIB_uvRelativeToGrid") != "0"
    )
    crs = parse_crs(layer.view.GetProjection(), KEY)
    is_geographic = crs.IsGeographic() and not has_rotated_pole(crs)
    if not is_component or (not is_doubtful and (is_geographic or code in ("eastward_wind", "northward_wind"))):
        return False
    if code not in ("x_wind", "y_wind"):
        layer.refuse(
            "does not say which way its components point; name the producer's own file. Or, if this is a cut from "
            'HRRR that was never warped, or they otherwise follow its rows and columns, set wind_north = "grid" in the '
            "weather's table. Set \"true\" if they point east and north, as ERA5's do"
        )
    return True


def north_deg_at(crs: osr.SpatialReference, x: float, y: float) -> float:
    if crs.IsProjected():
        return Grid(crs, x, y, 1, 0, 0).true_north_deg()
    lon, lat, _ = osr.CoordinateTransformation(crs, lon_lat_crs()).TransformPoint(x, y)
    (x, y, _), (north_x, north_y, _) = osr.CoordinateTransformation(lon_lat_crs(), crs).TransformPoints(
        [(lon, lat), (lon, lat + 0.001)]
    )
    return round(math.degrees(math.atan2(math.remainder(north_x - x, 360) * math.cos(math.radians(y)), north_y - y)), 3)


def true_north_deg(layer: Layer, zones: Grid) -> Array:
    """In each zone, clockwise from the top of the layer's own grid. It changes evenly across a landscape."""
    crs = parse_crs(layer.view.GetProjection(), KEY)
    if not crs.IsProjected() and not has_rotated_pole(crs):
        layer.refuse("has winds that follow a grid which is no map's; give their directions from true north")
    own = Grid(crs, 0, 0, 1, 0, 0)
    corners = [
        (zones.west + x * zones.columns * zones.plot_m, zones.north - y * zones.rows * zones.plot_m)
        for x, y in [(0, 0), (1, 0), (0, 1)]
    ]
    first, east, south = (north_deg_at(crs, x, -y) for x, y in own.plots(corners, zones.crs))
    down, across = np.arange(zones.rows)[:, None] + 0.5, np.arange(zones.columns) + 0.5
    return np.asarray(first + (east - first) * across / zones.columns + (south - first) * down / zones.rows)


def from_true_north(from_deg: Array, bands: list[Layer], is_component: bool, zones: Grid, options: Options) -> Array:
    """Each band has its own north."""
    turns: dict[str, Array] = {}
    for band, layer in zip(from_deg, bands):
        if follows_its_grid(layer, is_component, options):
            if layer.path not in turns:
                turns[layer.path] = true_north_deg(layer, zones)
            band[:] = (band - turns[layer.path]) % 360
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
    for u, v in zip(wind[U], wind[V]):
        if follows_its_grid(u, True, options) != follows_its_grid(v, True, options):
            v.refuse(
                f"has another north in band {v.band} than the wind's other half; set wind_north, or name other files"
            )
    from_deg = arctan2_deg(-first, -second) % 360
    return np.sqrt(first * first + second * second), from_true_north(from_deg, wind[U], True, zones, options)
