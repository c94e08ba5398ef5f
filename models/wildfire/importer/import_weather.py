"""Wind and dead fuel moisture from rasters that have a band for each time. See landscape.hpp and weather.cpp."""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from import_labels import DIRECTION, MOISTURE, SPEED, SPEED_UNITS
from import_layers import ASSIGN_CRS, Array, Grid, Layer, PAGE_SIDE, band_names, supply_missing_crs
from import_messages import Options, note, refuse
from import_sources import open_raster
from import_weather_labels import check_labels, check_speed_unit, factor_for_height
from import_weather_times import shared_times, times_of
from import_winds import find_wind, from_true_north, speeds_and_directions

M_S = {key: m_s for key, (_, m_s) in SPEED_UNITS.items()}
MOISTURES = ["m1_pct", "m10_pct", "m100_pct"]
LOCAL_WEATHER = np.dtype([("speed", "<u2"), ("bearing", "<u2"), ("moistures", "<u2", 3)])
HURRICANE_M_S = 70
MOST_BANDS = 2000
MOST_PAGE_BYTES = 1 << 16
# Zones are made wider than the rasters' pixels if they would otherwise take more.
USUAL_BYTES = 1 << 26


def require_few(key: str, bands: int) -> None:
    if bands > MOST_BANDS:
        refuse(key, f"has {bands} bands; keep {MOST_BANDS} at most")


def open_bands(key: str, options: Options) -> list[Layer]:
    dataset = open_raster(f"weather.{key}", path := options[f"weather.{key}"])
    count = len(band_names(dataset))
    # The last of four bands of bytes is called alpha, whatever it holds. No weather fills a byte, as a mask does.
    if count < dataset.RasterCount and dataset.GetRasterBand(count + 1).ComputeRasterMinMax()[1] < 255:
        count += 1
    require_few(f"weather.{key}", count)
    bands = [Layer(f"weather.{key}", path, dataset, n + 1, count < dataset.RasterCount) for n in range(count)]
    check_labels(SPEED if key in M_S else MOISTURE if key in MOISTURES else DIRECTION, bands, options)
    for layer in bands if key in M_S else []:
        check_speed_unit(key, layer)
    return bands


def place(bands: list[Layer], options: Options) -> None:
    for layer in bands:
        if not layer.source.GetProjection() and "crs" not in options and not layer.has_axes_in_degrees():
            layer.refuse(f"has no coordinate system; {ASSIGN_CRS}")
    supply_missing_crs({str(n): layer for n, layer in enumerate(bands)}, options)


def keys_of(options: Options, needs_moisture: bool) -> list[str]:
    """The speed's comes first, unless the wind has files of its own."""
    given = {key.split(".")[1] for key in options if key.startswith("weather")}
    if len(speeds := sorted(given & {*M_S, "wind"})) != 1 or {"wind", "wind_from_deg"} <= given:
        refuse("weather", "must have either wind, or wind_from_deg and one of " + ", ".join(M_S))
    keys = [] if "wind" in given else [*speeds, "wind_from_deg"]
    keys += MOISTURES if needs_moisture or given & {*MOISTURES} else []
    if missing := [key for key in keys if key not in given]:
        refuse(f"weather.{missing[0]}", "is missing; give a number or a raster")
    return keys


def boxes_around(flags: Array) -> Iterator[tuple[slice, slice]]:
    """The last row that has any, and then the rest. Most often only that row and one column jut out of a raster.

    Each has a margin, as GDAL warps nothing into a box that barely touches the raster.
    """
    rows, columns = np.nonzero(flags)
    in_last = rows == rows.max(initial=0)
    for part in (part for part in (in_last, ~in_last) if part.any()):
        down, across = (slice(max(at[part].min() - 2, 0), at[part].max() + 3) for at in (rows, columns))
        yield down, across


def read_band(layer: Layer, zones: Grid, needed: Array) -> Array:
    """The value at the middle of each zone, or else any that the zone has, which is slow to find."""
    values = layer.read(zones)
    for rows, columns in boxes_around(np.isnan(values) & needed):
        west, north = zones.west + columns.start * zones.plot_m, zones.north - rows.start * zones.plot_m
        box = values[rows, columns]
        modes = layer.read(replace(zones, west=west, north=north, rows=box.shape[0], columns=box.shape[1]), "mode")
        box[:] = np.where(np.isnan(box), modes, box)
    if missing := np.isnan(values[needed]).mean():
        layer.refuse(
            f"has no values over {missing:.1%} of the fuel in band {layer.band}; fill them, or cut the landscape"
        )
    return np.where(needed, values, 0).astype("f8")


def check_values(key: str, values: Array, setting: str) -> None:
    """Of every band, wherever there is fuel."""
    least, most = (1, 250) if key in MOISTURES else (0, HURRICANE_M_S / M_S[key]) if key in M_S else (0, 360)
    if values.min() < least or values.max() > most:
        worst = values.min() if values.min() < least else values.max()
        mend = "write percentages, and not fractions" if key in MOISTURES and worst < 1 else "check its unit"
        refuse(f"weather.{setting}", f"has the value {worst:g}, but must be from {least} to {most:.0f}; {mend}")
    if key == "wind_from_deg" and values.max() <= 2 * math.pi + 0.02 and (values * 2 % 1).any():
        refuse(f"weather.{setting}", "seems to be in radians; write degrees")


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


class Rasters:
    """All those of one forecast. Each has as many bands as the others, or only one."""

    def __init__(self, options: Options, needs_moisture: bool = True) -> None:
        self.options, self.keys = options, keys_of(options, needs_moisture)
        self.layers = {key: open_bands(key, options) for key in self.keys if f"weather.{key}" in options}
        paths = [path for key, path in options.items() if key.startswith("weather.wind.")]
        self.wind = find_wind(paths, options) if paths else {}
        self.layers |= zip(["wind", "wind's other half"], self.wind.values())
        self.bands = max(map(len, self.layers.values()))
        require_few("weather", self.bands)
        for layers in self.layers.values():
            place(layers, options)
            if len(layers) not in (1, self.bands):
                layers[0].refuse(
                    f"has {len(layers)} bands, but another has {self.bands}; give each as many, or only one"
                )
        self.times = shared_times(list(self.layers.values()), float(options["band_s"]) if "band_s" in options else None)

    def date_a_lone_wind(self) -> None:
        if self.bands == 1 and "band_s" not in self.options:
            dated = [times_of(layers, None) for key, layers in self.layers.items() if key.startswith("wind")]
            self.times = max(dated, default=[])

    def drop(self, first_bands: int) -> None:
        for layers in (layers for layers in self.layers.values() if len(layers) > 1):
            del layers[:first_bands]
        self.bands, self.times = self.bands - first_bands, self.times[first_bands:]

    def read(self, grid: Grid, zone_bits: int, fuel: Array, fuel_bits: int = 0) -> tuple[Array, Array]:
        """The weather by band and zone, and which zones have fuel. They fill whole pages.

        `fuel` has a flag for each square of 2 to the power `fuel_bits` plots.
        """
        options, flags = self.options, 1 << zone_bits - fuel_bits
        whole_pages = np.pad(fuel, [(0, -count % max(PAGE_SIDE >> fuel_bits, flags)) for count in fuel.shape])
        needed = whole_pages.reshape(len(whole_pages) // flags, flags, -1, flags).any(axis=(1, 3))
        zones = replace(grid, plot_m=grid.plot_m * (1 << zone_bits), rows=needed.shape[0], columns=needed.shape[1])

        def values_of(key: str) -> Array:
            if key in self.layers:
                values = np.array([read_band(layer, zones, needed) for layer in self.layers[key]])
            else:
                values = np.full((1, *needed.shape), float(options[f"weather_everywhere.{key}"]))
            check_values(key, values[:, needed], key)
            return values

        weather = np.zeros((self.bands, *needed.shape), LOCAL_WEATHER)
        to_height = factor_for_height(self.layers.get("wind" if self.wind else self.keys[0], []), options)
        if self.wind:
            speeds_m_s, from_deg = speeds_and_directions(
                self.wind, lambda layer: read_band(layer, zones, needed), zones, options
            )
            check_values("wind_m_s", speeds_m_s[:, needed], "wind")
            if DIRECTION in self.wind:
                check_values("wind_from_deg", from_deg[:, needed], "wind")
        else:
            speeds_m_s = values_of(self.keys[0]) * M_S[self.keys[0]]
            directions = self.layers.get("wind_from_deg", [])
            from_deg = from_true_north(values_of("wind_from_deg"), directions, False, zones, options)
        weather["speed"] = np.rint(speeds_m_s * to_height * 100)
        weather["bearing"] = np.rint((from_deg + 180 + grid.true_north_deg()) * 10) % 3600
        for n, key in enumerate(MOISTURES if MOISTURES[0] in self.keys else []):
            weather["moistures"][..., n] = np.rint(values_of(key) * 10)
        return weather, needed

    def add_dates(self, bands: list[dict[str, Any]]) -> None:
        for band, time in zip(bands, self.times):
            band["time"] = time
        alone = {key: times_of(layers, None) for key, layers in self.layers.items() if len(layers) == 1}
        if lone_bands := [{"key": key, "time": dates[0]} for key, dates in alone.items() if dates]:
            bands[0]["lone_bands"] = lone_bands


def zone_bits_for(rasters: Rasters, grid: Grid) -> int:
    finest = min(np.linalg.norm(layers[0].pixel_on(grid)[1], axis=1).min() for layers in rasters.layers.values())
    fitting = math.sqrt(grid.columns * grid.rows * rasters.bands * LOCAL_WEATHER.itemsize / USUAL_BYTES)
    return int(np.clip(max(math.floor(math.log2(finest) + 0.01), math.ceil(math.log2(fitting))), 1, 6))


def read_weather(options: Options, grid: Grid, fuel: Array) -> tuple[dict[str, Any], Iterator[bytes]]:
    """The facts and the pages, of which there are none unless the weather has rasters."""
    if not any(key.startswith("weather.") for key in options):
        return {}, iter(())
    rasters = Rasters(options)
    zone_bits = zone_bits_for(rasters, grid)
    weather, needed = rasters.read(grid, zone_bits, fuel)
    side = PAGE_SIDE >> zone_bits
    bands_in_page = MOST_PAGE_BYTES // (side * side * LOCAL_WEATHER.itemsize)
    facts = {"zone_bits": zone_bits, "bands_in_page": bands_in_page}
    facts_of_bands = [facts_of_band(band[needed]) for band in weather]
    if rasters.bands > 1 and not rasters.times:
        note("the weather's bands have no dates, so the first holds from the run's start")
    rasters.add_dates(facts_of_bands)
    return facts | {"weather_bands": facts_of_bands}, pages_of(weather, side, bands_in_page)
