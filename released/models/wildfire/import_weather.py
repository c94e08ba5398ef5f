"""Wind and dead fuel moisture from rasters that have a band for each time. See landscape.hpp and weather.cpp."""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from import_layers import ASSIGN_CRS, Array, Grid, Layer, PAGE_SIDE, band_names, supply_missing_crs
from import_messages import Options, note, refuse
from import_sources import open_raster
from import_weather_labels import check_labels, factor_for_height
from import_weather_times import shared_times

M_S = {"wind_m_s": 1, "wind_km_h": 1 / 3.6, "wind_mph": 0.44704}
MOISTURES = ["m1_pct", "m10_pct", "m100_pct"]
LOCAL_WEATHER = np.dtype([("speed", "<u2"), ("bearing", "<u2"), ("moistures", "<u2", 3)])
HURRICANE_M_S = 70
MOST_BANDS = 2000
MOST_PAGE_BYTES = 1 << 16
# Zones are made wider than the rasters' pixels if they would otherwise take more.
USUAL_BYTES = 1 << 26


def open_bands(key: str, options: Options) -> list[Layer]:
    dataset = open_raster(f"weather.{key}", path := options[f"weather.{key}"])
    count = len(band_names(dataset))
    # The last of four bands of bytes is called alpha, whatever it holds. No weather fills a byte, as a mask does.
    if count < dataset.RasterCount and dataset.GetRasterBand(count + 1).ComputeRasterMinMax()[1] < 255:
        count += 1
    if count > MOST_BANDS:
        refuse(f"weather.{key}", f"{path} has {count} bands; keep {MOST_BANDS} at most")
    bands = [Layer(f"weather.{key}", path, dataset, n + 1, count < dataset.RasterCount) for n in range(count)]
    if not dataset.GetProjection() and "crs" not in options and not bands[0].has_axes_in_degrees():
        bands[0].refuse(f"has no coordinate system; {ASSIGN_CRS}")
    supply_missing_crs({str(layer.band): layer for layer in bands}, options)
    check_labels(key, bands)
    return bands


def keys_of(options: Options) -> list[str]:
    given = {key.partition(".")[2] for key in options if key.startswith("weather")}
    if len(speeds := sorted(given & M_S.keys())) != 1:
        refuse("weather", "must have one of wind_mph, wind_km_h and wind_m_s")
    for key in ["wind_from_deg", *MOISTURES]:
        if key not in given:
            refuse(f"weather.{key}", "is missing; give a number or a raster")
    return [*speeds, "wind_from_deg", *MOISTURES]


def zone_bits_for(rasters: list[list[Layer]], grid: Grid, bands: int) -> int:
    finest = min(np.linalg.norm(layers[0].pixel_on(grid)[1], axis=1).min() for layers in rasters)
    fitting = math.sqrt(grid.columns * grid.rows * bands * LOCAL_WEATHER.itemsize / USUAL_BYTES)
    return int(np.clip(max(math.floor(math.log2(finest) + 0.01), math.ceil(math.log2(fitting))), 1, 6))


def read_band(layer: Layer, zones: Grid, needed: Array) -> Array:
    """The value at the middle of each zone, or else any that the zone has."""
    values = layer.read(zones)
    if np.isnan(values[needed]).any():
        values = np.where(np.isnan(values), layer.read(zones, "mode"), values)
    if missing := np.isnan(values[needed]).mean():
        layer.refuse(
            f"has no values over {missing:.1%} of the fuel in band {layer.band}; fill them, or cut the landscape"
        )
    return np.where(needed, values, 0).astype("f8")


def check_values(key: str, values: Array) -> None:
    """Of every band, wherever there is fuel."""
    least, most = (1, 250) if key in MOISTURES else (0, HURRICANE_M_S / M_S[key]) if key in M_S else (0, 360)
    if values.min() < least or values.max() > most:
        worst = values.min() if values.min() < least else values.max()
        mend = "write percentages, and not fractions" if key in MOISTURES and worst < 1 else "check its unit"
        refuse(f"weather.{key}", f"has the value {worst:g}, but must be from {least} to {most:.0f}; {mend}")
    if key == "wind_from_deg" and values.max() <= 2 * math.pi + 0.02 and (values * 2 % 1).any():
        refuse(f"weather.{key}", "seems to be in radians; write degrees")


def facts_of_band(weather: Array) -> dict[str, Any]:
    speeds_m_s, bearings = weather["speed"] / 100, weather["bearing"]
    # numpy's sines depend on the processor.
    angles = [math.radians(tenths / 10) for tenths in range(int(bearings.max()) + 1)]
    sines, cosines = (np.array(list(map(function, angles)))[bearings] for function in (math.sin, math.cos))
    return {
        "east_m_s": round(float((speeds_m_s * sines).mean()), 3) + 0.0,
        "south_m_s": round(float((speeds_m_s * -cosines).mean()), 3) + 0.0,
        "strongest_m_s": float(speeds_m_s.max()),
        "mean_pct": np.round(weather["moistures"].mean(axis=0) / 10, 2).tolist(),
        "driest_pct": (weather["moistures"].min(axis=0) / 10).tolist(),
    }


def pages_of(weather: Array, side: int, bands_in_page: int) -> Iterator[bytes]:
    for row in range(0, weather.shape[1], side):
        for column in range(0, weather.shape[2], side):
            for band in range(0, len(weather), bands_in_page):
                yield weather[band : band + bands_in_page, row : row + side, column : column + side].tobytes()


def read_weather(options: Options, grid: Grid, fuel: Array) -> tuple[dict[str, Any], Iterator[bytes]]:
    """The facts and the pages, of which there are none unless the weather has rasters."""
    if not any(key.startswith("weather.") for key in options):
        return {}, iter(())
    keys = keys_of(options)
    rasters = {key: open_bands(key, options) for key in keys if f"weather.{key}" in options}
    bands = max(map(len, rasters.values()))
    for layers in rasters.values():
        if len(layers) not in (1, bands):
            layers[0].refuse(f"has {len(layers)} bands, but another has {bands}; give each as many, or only one")
    zone_bits = zone_bits_for(list(rasters.values()), grid, bands)
    plots, side = 1 << zone_bits, PAGE_SIDE >> zone_bits
    whole_pages = np.pad(fuel, [(0, -count % PAGE_SIDE) for count in fuel.shape])
    needed = whole_pages.reshape(len(whole_pages) // plots, plots, -1, plots).any(axis=(1, 3))
    zones = replace(grid, plot_m=grid.plot_m * plots, rows=needed.shape[0], columns=needed.shape[1])

    def values_of(key: str) -> Array:
        if key in rasters:
            values = np.array([read_band(layer, zones, needed) for layer in rasters[key]])
        else:
            values = np.full((1, *needed.shape), float(options[f"weather_everywhere.{key}"]))
        check_values(key, values[:, needed])
        return values

    weather = np.zeros((bands, *needed.shape), LOCAL_WEATHER)
    to_height = factor_for_height(rasters.get(keys[0], []), options)
    weather["speed"] = np.rint(values_of(keys[0]) * M_S[keys[0]] * to_height * 100)
    weather["bearing"] = np.rint((values_of("wind_from_deg") + 180 + grid.true_north_deg()) * 10) % 3600
    for n, key in enumerate(MOISTURES):
        weather["moistures"][..., n] = np.rint(values_of(key) * 10)
    bands_in_page = MOST_PAGE_BYTES // (side * side * LOCAL_WEATHER.itemsize)
    facts = {"zone_bits": zone_bits, "bands_in_page": bands_in_page}
    facts_of_bands = [facts_of_band(band[needed]) for band in weather]
    times = shared_times(list(rasters.values()), float(options["band_s"]) if "band_s" in options else None)
    if bands > 1 and not times:
        note("the weather's bands have no dates, so the first holds from the run's start")
    for band, time in zip(facts_of_bands, times):
        band["time"] = time
    return facts | {"weather_bands": facts_of_bands}, pages_of(weather, side, bands_in_page)
