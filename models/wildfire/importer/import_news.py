"""Rasters of weather for a run that has begun, as the keys of an input. See weather_files.cpp and gridded_news.cpp."""

import bisect
import math
from datetime import datetime
from typing import Any

import numpy as np
from import_layers import Array, Grid, parse_crs
from import_messages import Options, note, refuse
from import_weather import MOISTURES, Rasters, facts_of_band, zone_bits_for

MOST_ZONE_BITS = 15


def seconds_between(earlier: str, later: str) -> float:
    return (datetime.fromisoformat(later.rstrip("Z")) - datetime.fromisoformat(earlier.rstrip("Z"))).total_seconds()


def shape_of(grid: Grid, zone_bits: int) -> tuple[int, int]:
    return ((grid.rows - 1) >> zone_bits) + 1, ((grid.columns - 1) >> zone_bits) + 1


def drop_past(rasters: Rasters, options: Options) -> dict[str, float]:
    """Returns the settings that time the bands which are left. The last two tell when the weather runs out."""
    times, now_s = rasters.times, float(options["news.now_s"])
    timing = {key: float(options[key]) for key in ["band_s"] if key in options}
    if rasters.bands > 1 and not times and not timing:
        refuse("weather.band_s", "is missing, and the bands have no dates; give the seconds for which each holds")
    after_first_s = [seconds_between(times[0], time) for time in times]
    after_first_s = after_first_s or [n * timing.get("band_s", 0) for n in range(rasters.bands)]
    if is_dated := bool(times and "news.start" in options and "news.first_band_s" not in options):
        first_s = seconds_between(options["news.start"], times[0])
    elif "news.first_band_s" in options:
        first_s = float(options["news.first_band_s"])
    else:
        return timing
    past = max(min(bisect.bisect_right(after_first_s, now_s - first_s) - 1, rasters.bands - 2), 0)
    rasters.drop(past)
    return timing | ({} if is_dated else {"first_band_s": first_s + after_first_s[past]})


def choose_zone_bits(rasters: Rasters, grid: Grid, options: Options) -> int:
    """A scenario's, unless the user asks for wider zones or the log needs them."""
    wanted = zone_bits_for(rasters, grid)
    if "news.square_m" in options:
        plots = float(options["news.square_m"]) / grid.plot_m
        wanted = min(math.floor(math.log2(max(plots, 2)) + 0.01), MOST_ZONE_BITS)
    bits = max(wanted, int(options["news.fuel_bits"]))
    while math.prod(shape_of(grid, bits)) * rasters.bands > float(options["news.most_zones"]):
        bits += 1
    if bits > wanted:
        note(f"the weather is sampled every {grid.plot_m * 2**bits:g} m, so that it fits the run's log")
    return bits


def as_numbers(values: Array, needed: Array) -> Any:
    """Zones with no fuel repeat one that has some, so that they add no extremes and take little room."""
    if values[needed].min() == values[needed].max():
        return float(values[needed][0])
    sources = np.maximum.accumulate(np.where(needed.ravel(), np.arange(needed.size), needed.argmax()))
    return values.ravel()[sources].reshape(values.shape).tolist()


def read_news(options: Options) -> dict[str, Any]:
    west, north, plot_m, columns, rows, true_north_deg, fuel_bits = (
        float(options[f"news.{key}"])
        for key in ("west_m", "north_m", "plot_m", "columns", "rows", "true_north_deg", "fuel_bits")
    )
    grid = Grid(parse_crs(options["news.crs"], "landscape"), west, north, plot_m, int(columns), int(rows))
    fuel_shape = shape_of(grid, int(fuel_bits))
    fours = np.frombuffer(options["news.fuel"].encode(), "u1")[:, None] - ord("a")
    fuel = (fours >> np.arange(4) & 1).ravel()[: math.prod(fuel_shape)].reshape(fuel_shape).astype(bool)

    rasters = Rasters(options, needs_moisture=False)
    rasters.date_a_lone_wind()
    timing = drop_past(rasters, options)
    zone_bits = choose_zone_bits(rasters, grid, options)
    weather, needed = rasters.read(grid, zone_bits, fuel, int(fuel_bits))
    within = tuple(map(slice, shape_of(grid, zone_bits)))
    bands = []
    for band in weather:
        values = {"wind_m_s": band["speed"] / 100}
        values["wind_from_deg"] = np.round((band["bearing"] / 10 - 180 - true_north_deg) % 360, 2)
        values |= {key: band["moistures"][..., n] / 10 for n, key in enumerate(MOISTURES) if key in rasters.keys}
        facts = facts_of_band(band[needed])
        means = {key: facts[key] for key in ("east_m_s", "south_m_s")}
        bands.append(means | {key: as_numbers(plane[within], needed[within]) for key, plane in values.items()})
    if MOISTURES[0] not in rasters.keys:
        note("the new weather has only the wind, so the fuel moistures stay those of the run's forecast")
    rasters.add_dates(bands)
    return timing | {"square_m": plot_m * 2**zone_bits, "bands": bands}
