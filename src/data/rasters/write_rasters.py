"""Writes one tick's cells as a GeoTIFF for each field and GeoJSON perimeters. See raster_writer.hpp."""

import csv
import errno
import fcntl
import io
import json
import math
import os
import re
import shutil
import struct
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime, timedelta
from typing import BinaryIO


def refuse(fix):
    print(fix, file=sys.stderr)
    sys.exit(2)


try:
    import numpy as np
    from osgeo import gdal, gdal_array, ogr, osr
except ImportError:
    refuse("writing GeoTIFFs needs GDAL; install it with: apt install python3-gdal")

BLOCK = 256
TILE = 64
DRAFT = ".unfinished-"
TURN = ".placing"
TURN_PATIENCE_S = 10
EDGE_FOLLOWS, SQUARE_FOLLOWS, MORE_FOLLOWS = b"edge", b"square", b"more"  # They are shorter than any row.
THREADS_ALLOWED = os.environ.get("GDAL_NUM_THREADS", "")
CORES = max(int(THREADS_ALLOWED), 1) if THREADS_ALLOWED.isdecimal() else len(os.sched_getaffinity(0))
HOUR_S = 3600
MOST_PERIMETERS = 240
ARRIVALS = [f"arrival_{rank}" for rank in ("earliest", "p10", "p50", "p90")]
ENSEMBLE_FIELDS = ["burn_probability", *(f"{name}_s" for name in ARRIVALS)]
FORECAST_FILES = ["forecast.json", "forecast_inputs.jsonl"]
PLACES_FILE, PLACES_BEGIN = "places.csv", b"name,odds,"
BYTE_ORDER_MARK = "\ufeff"
OPTIONS = ["TILED=YES", "SPARSE_OK=YES", "COMPRESS=DEFLATE", "ZLEVEL=1", "BIGTIFF=IF_SAFER", f"NUM_THREADS={CORES}"]


def system_named(name: str) -> osr.SpatialReference:
    crs = osr.SpatialReference()
    crs.SetFromUserInput(name)
    crs.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return crs


def read_record(channel):
    length = channel.read(4)
    if len(length) < 4:
        sys.exit(1)
    return channel.read(struct.unpack("<I", length)[0])


class Edge:
    """The cells beyond which the model has no data, and the first time at which one of them was reached."""

    def __init__(self, boxes: list[list[int]]) -> None:
        x, y, width, height = np.array(boxes, "i8").T
        self.bounds = np.array([x, y, x + width, y + height])
        self.reached_s = math.inf

    def look_at(self, x: np.ndarray, y: np.ndarray, reached_s: np.ndarray) -> None:
        if len(x) == 0:
            return
        west, north, east, south = self.bounds
        near = (west <= x.max()) & (east > x.min()) & (north <= y.max()) & (south > y.min())
        for west, north, east, south in self.bounds.T[near]:
            inside = (x >= west) & (x < east) & (y >= north) & (y < south)
            self.reached_s = float(reached_s[inside].min(initial=self.reached_s))


class Rim:
    """The outlined cells that touch others, and how long ago each was reached. A later run goes on from them."""

    def __init__(self, export: "Export", until_s: float) -> None:
        self.export, self.until_s = export, until_s
        raster = gdal.Open(os.path.join(export.folder, export.outlined["field"] + ".tif"))
        keys, reached_s = map(np.concatenate, zip(*(self.in_block(raster, *at) for at in export.blocks_by(until_s))))
        order = np.argsort(keys)
        self.keys, reached_s = keys[order], reached_s[order].astype("f8")
        now_s = min(until_s, export.moment_of(export.outlined["field"])["time_s"])
        self.ages_s = now_s - reached_s
        earlier_s = max((earlier.get("fire_age_s", 0) for earlier, _ in export.earlier_rims), default=0)
        self.fire_age_s = round(earlier_s + max(0, now_s - float(min(export.first_in_block.values()))))
        for earlier, cells in export.earlier_rims:
            x, y = (cells[:, :2] / export.geotransform[1]).astype("i8").T
            at, is_kept = self.find(y << 32 | x)
            if not is_kept.any():
                continue
            lit_s = export.seconds_until({"time": earlier["time"]}) if "time" in earlier else earlier.get("time_s", 0)
            if lit_s is None:
                # Only the model reads every form of time. It lit the whole rim then.
                lit_s = np.median(reached_s[at[is_kept]])
            is_kept &= np.isclose(reached_s[at], lit_s, rtol=2e-7, atol=0.002)
            self.ages_s[at[is_kept]] = now_s - lit_s + cells[is_kept, 2]

    def in_block(self, raster: gdal.Dataset, west: int, north: int) -> tuple[np.ndarray, np.ndarray]:
        left, top = max(west - 1, 0), max(north - 1, 0)
        right, bottom = min(west + BLOCK + 1, raster.RasterXSize), min(north + BLOCK + 1, raster.RasterYSize)
        values = raster.ReadAsArray(left, top, right - left, bottom - top)
        around = np.pad(drawn := self.export.drawn(values) & (values <= self.until_s), 1)
        around = around[:-2] & around[1:-1] & around[2:]
        y, x = np.nonzero(drawn & ~(around[:, :-2] & around[:, 1:-1] & around[:, 2:]))
        is_own = ((x + left) // BLOCK == west // BLOCK) & ((y + top) // BLOCK == north // BLOCK)
        return ((y + top) << 32 | (x + left))[is_own], values[y, x][is_own]

    def find(self, keys: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        at = np.searchsorted(self.keys, keys).clip(max=len(self.keys) - 1)
        return at, self.keys[at] == keys

    def cells_of(self, patch: ogr.Geometry) -> np.ndarray:
        """The numbers of those that touch its rings."""
        west_m, side_m, _, north_m, *_ = self.export.geotransform
        points, lengths, _ = rings_of(patch)
        turns = np.rint((points - (west_m, north_m)) / (side_m, -side_m)).astype("i8")
        runs = np.diff(turns, axis=0)
        steps = np.abs(runs).sum(axis=1)
        steps[lengths.cumsum()[:-1] - 1] = 0  # from one ring to the next
        along = np.arange(steps.sum()) - (steps.cumsum() - steps).repeat(steps)
        x, y = (turns[:-1].repeat(steps, axis=0) + np.sign(runs).repeat(steps, axis=0) * along[:, None]).T
        at, is_at_rim = self.find(np.unique((y << 32 | x)[:, None] - (0, 1, 1 << 32, (1 << 32) + 1)))
        return at[is_at_rim]

    def facts_of(self, at: np.ndarray | slice) -> dict[str, str | int]:
        """Each cell has its longitude and latitude, in 1e-7 degrees from the last one's, and its age in seconds."""
        west_m, side_m, _, north_m, *_ = self.export.geotransform
        y, x = np.divmod(self.keys[at], 1 << 32)
        centres = np.column_stack([west_m + (x + 0.5) * side_m, north_m - (y + 0.5) * side_m])
        # As one line, since the bindings would make a list of each point.
        line = ogr.CreateGeometryFromWkb(struct.pack("<BII", 1, ogr.wkbLineString, len(centres)) + centres.tobytes())
        line.Transform(self.export.to_degrees)
        places = np.rint(np.frombuffer(line.ExportToWkb(ogr.wkbNDR), "<f8", offset=9).reshape(-1, 2) * 1e7)
        cells = np.column_stack([np.diff(places, axis=0, prepend=0), np.rint(self.ages_s[at]).clip(0)])
        ages = text_of_numbers(cells.ravel(), 0, [",", " "], np.tile([0, 0, 1], len(cells)))
        return {"fire_age_s": self.fire_age_s, "rim_ages": ages[:-1] + "."}


class Export:
    def __init__(self, model, tick, step, folder):
        self.step, self.folder, place = step, folder, model["place"]
        self.fields = {field["name"]: field for field in model["fields"]}
        self.row_type = np.dtype([("x", "<u4"), ("y", "<u4")] + [(n, f["type"]) for n, f in self.fields.items()])
        self.width, self.height = -(-place["width"] // step), -(-place["height"] // step)
        self.crs_name, self.of_thread = place["crs"], threading.local()
        # A pixel is centred on the cell that it samples.
        side, back = place["cell_m"] * step, place["cell_m"] * (step - 1) / 2
        self.geotransform = (place["west_m"] - back, side, 0, place["north_m"] + back, 0, -side)
        self.tick, self.tick_s, self.start = tick, model["tick_s"], model.get("start")
        self.at_tick_start = {layer["field"] for layer in model["layers"] if layer.get("at_tick_start")}
        titles = {layer["field"]: layer["title"] for layer in model["layers"]}
        self.rasters = {name: self.create_raster(f, titles.get(name) or name) for name, f in self.fields.items()}
        self.outlined = next((layer for layer in model["layers"] if layer["outlined"]), None)
        self.first_in_block = {}  # The least value that is outlined, by the block's corner.
        self.edge = Edge(model["edge"]) if model.get("edge") and self.outlined and self.tick_s else None
        self.weather_ran_out_s = (model.get("weather") or {}).get("ran_out_s")
        self.earlier_cut_offs = model.get("earlier_cut_offs", [])
        self.earlier_rims = [
            (rim, np.array(rim["ages"].split(), "f8").reshape(-1, 3)) for rim in model.get("earlier_rims", [])
        ]
        self.checksums = {name: {} for name in self.fields}

    @property
    def to_degrees(self) -> osr.CoordinateTransformation:
        """No two threads may share one."""
        if not hasattr(self.of_thread, "to_degrees"):
            self.of_thread.to_degrees = osr.CoordinateTransformation(system_named(self.crs_name), system_named("WGS84"))
        return self.of_thread.to_degrees

    def moment_of(self, name):
        ticks_run = self.tick + (name not in self.at_tick_start)
        moment = {"tick": self.tick} | ({"time_s": ticks_run * self.tick_s} if self.tick_s else {})
        if self.tick_s and self.start:
            moment |= {"time": self.date_at(moment["time_s"]), "start": self.start}
        return moment

    def date_at(self, time_s):
        date = datetime.fromisoformat(self.start.rstrip("Z")) + timedelta(seconds=time_s)
        return date.isoformat() + "Z" * self.start.endswith("Z")

    def add_edge(self, rows):
        """They may be of a later tick."""
        reached_s = rows[self.outlined["field"]]
        by_now = self.drawn(reached_s) & (reached_s <= self.moment_of(self.outlined["field"])["time_s"])
        self.edge.look_at(rows["x"][by_now], rows["y"][by_now], reached_s[by_now].astype("f8"))

    def seconds_until(self, moment: dict) -> float | None:
        """None unless it has a `time_s`, or a `time` that can be compared with the start."""
        with suppress(KeyError, TypeError, ValueError):
            then, start = (datetime.fromisoformat(re.sub("Z$", "+00:00", at)) for at in (moment["time"], self.start))
            return (then - start).total_seconds()
        return moment.get("time_s")

    def edge_facts(self):
        """A fire that goes on from one that was cut off is cut off too, since that one reached its edge."""
        if not self.edge:
            return {}
        reached_s = self.edge.reached_s
        for earlier in self.earlier_cut_offs:
            if (earlier_s := self.seconds_until(earlier)) is None:
                return {"cut_off": "yes"} | ({"reached_edge_at": earlier["time"]} if "time" in earlier else {})
            reached_s = min(reached_s, earlier_s)
        if reached_s == math.inf:
            return {"cut_off": "no"}
        facts = {"cut_off": "yes", "reached_edge_s": round(reached_s, 3)}
        return facts | ({"reached_edge_at": self.date_at(round(reached_s))} if self.start else {})

    def weather_facts(self, time_s: float = math.inf) -> dict[str, float]:
        has_run_out = self.weather_ran_out_s is not None and self.weather_ran_out_s < time_s
        return {"weather_ran_out_s": self.weather_ran_out_s} if has_run_out else {}

    def create_raster(self, field, title):
        # GDAL has no signed bytes before version 3.7.
        stored = np.int16 if np.dtype(field["type"]) == np.int8 else field["type"]
        number = gdal_array.NumericTypeCodeToGDALTypeCode(np.dtype(stored))
        path = os.path.join(self.folder, field["name"] + ".tif")
        raster = gdal.GetDriverByName("GTiff").Create(path, self.width, self.height, 1, number, OPTIONS)
        raster.SetSpatialRef(system_named(self.crs_name))
        raster.SetGeoTransform(self.geotransform)
        raster.SetMetadata({key: str(value) for key, value in self.moment_of(field["name"]).items()})
        band = raster.GetRasterBand(1)
        band.SetNoDataValue(0)
        band.SetDescription(title)
        band.SetUnitType(field["unit"])
        return raster

    def add(self, record):
        rows = np.frombuffer(record, self.row_type)
        rows = rows[(rows["x"] // self.step < self.width) & (rows["y"] // self.step < self.height)]
        blocks = (rows["y"] // self.step // BLOCK).astype("u8") << 32 | rows["x"] // self.step // BLOCK
        order = np.argsort(blocks, kind="stable")
        for members in np.split(order, np.flatnonzero(np.diff(blocks[order])) + 1):
            if len(members):
                self.add_block(rows.take(members))

    def add_block(self, rows):
        x, y = rows["x"] // self.step, rows["y"] // self.step
        west, north = int(x[0]) // BLOCK * BLOCK, int(y[0]) // BLOCK * BLOCK
        for name, raster in self.rasters.items():
            if rows[name].any():
                block = self.read_block(raster, west, north)
                block[y - north, x - west] = rows[name]
                self.write_block(name, block, west, north)
        if self.outlined and self.note_outlined(rows[self.outlined["field"]], west, north) and self.edge:
            self.add_edge(rows)

    def note_outlined(self, values: np.ndarray, west: int, north: int) -> bool:
        if len(drawn := values[self.drawn(values)]):
            self.first_in_block[west, north] = min(drawn.min(), self.first_in_block.get((west, north), math.inf))
        return len(drawn) > 0

    def add_square(self, field: int, west: int, north: int, record: bytes) -> None:
        name = list(self.fields)[field]
        values = np.frombuffer(record, self.fields[name]["type"]).reshape(BLOCK, BLOCK)
        values = values[: max(0, self.height - north), : max(0, self.width - west)]
        if not values.any():
            return
        block = values.astype(gdal_array.GDALTypeCodeToNumericTypeCode(self.rasters[name].GetRasterBand(1).DataType))
        if (west, north) in self.checksums[name]:
            block.view("u1")[:] |= self.read_block(self.rasters[name], west, north).view("u1")
        self.write_block(name, block, west, north)
        if self.outlined and name == self.outlined["field"] and self.note_outlined(values, west, north):
            if self.edge:
                y, x = np.nonzero(self.drawn(values))
                self.add_edge({"x": x + west, "y": y + north, name: values[y, x]})

    def write_block(self, name: str, block: np.ndarray, west: int, north: int) -> None:
        self.rasters[name].GetRasterBand(1).WriteArray(block, west, north)
        self.checksums[name][west, north] = zlib.crc32(block)

    def read_block(self, raster, west, north):
        return raster.ReadAsArray(west, north, min(BLOCK, self.width - west), min(BLOCK, self.height - north))

    def drawn(self, values):
        return values >= self.outlined["stops"][0]["value"]

    def blocks_by(self, until: float) -> set[tuple[int, int]]:
        return {corner for corner, first in self.first_in_block.items() if first <= until}

    def perimeter(self, until: float) -> tuple[list[ogr.Geometry], Rim | None]:
        patches = self.outlines(until)
        return patches, Rim(self, until) if patches and self.edge and self.step == 1 else None

    def outlines(self, until: float) -> list[ogr.Geometry]:
        """A polygon around each patch of the outlined values that are no higher. Any thread may call it."""
        # GDAL 3.11 has renamed the driver.
        source = ogr.GetDriverByName("MEM" if int(gdal.VersionInfo()) >= 3_11_00_00 else "Memory").CreateDataSource("")
        layer = source.CreateLayer("patches", None, ogr.wkbPolygon)
        raster = gdal.Open(os.path.join(self.folder, self.outlined["field"] + ".tif"))
        for blocks in groups_that_touch(self.blocks_by(until)):
            mask = self.mask_of(raster, blocks, until)
            gdal.Polygonize(mask.GetRasterBand(1), mask.GetRasterBand(1), layer, -1)
        return [patch.geometry().Clone() for patch in layer]

    def mask_of(self, raster: gdal.Dataset, blocks: list[tuple[int, int]], until: float) -> gdal.Dataset:
        """The smallest raster that holds these blocks, with 1 where they are outlined."""
        xs, ys = zip(*blocks)
        west, north = min(xs), min(ys)
        mask = gdal.GetDriverByName("MEM").Create("", max(xs) + BLOCK - west, max(ys) + BLOCK - north, 1, gdal.GDT_Byte)
        west_m, side_m, _, north_m, *_ = self.geotransform
        mask.SetGeoTransform((west_m + west * side_m, side_m, 0, north_m - north * side_m, 0, -side_m))
        for x, y in blocks:
            values = self.read_block(raster, x, y)
            mask.GetRasterBand(1).WriteArray((self.drawn(values) & (values <= until)).astype("u1"), x - west, y - north)
        return mask

    def feature_of(self, area: ogr.Geometry, facts: dict) -> str:
        """As RFC 7946 has it. GDAL's own driver is many times slower, and ignores a write that fails."""
        reals = {key: float(value) for key, value in facts.items() if key.endswith("_s")}
        properties = json.dumps(facts | reals | {"area_ha": round(area.Area() / 1e4, 7)})
        (placed := area.Clone()).Transform(self.to_degrees)
        west, east, *_ = placed.GetEnvelope()
        # Looking for longitude 180 takes GDAL milliseconds, and a fire may have a thousand patches.
        if east - west > 180 or max(-west, east) > 180:
            placed = ogr.GeomTransformer(self.to_degrees, ["WRAPDATELINE=YES"]).Transform(area)
        return f'{{"type": "Feature", "properties": {properties}, "geometry": {geojson_of(placed)}}}'

    def write_features(self, name: str, features: Iterable[str]) -> None:
        with open(os.path.join(self.folder, f"{name}.geojson"), "w") as file:
            file.write(f'{{"type": "FeatureCollection", "name": "{name}", "features": [')
            for number, feature in enumerate(features):
                file.write(f'{"," if number else ""}\n{feature}')
            file.write("\n]}\n")
        sync(file.name)

    def hours_s(self) -> range:
        """The whole hours since the start that have passed, or every few of them in a long run."""
        hours = int(self.moment_of(self.outlined["field"])["time_s"] // HOUR_S)
        every_s = HOUR_S * max(1, math.ceil(hours / MOST_PERIMETERS))
        return range(every_s, hours * HOUR_S + 1, every_s)

    def facts_at(self, time_s: int) -> dict:
        facts = {"tick": self.tick, "time_s": time_s} | ({"time": self.date_at(time_s)} if self.start else {})
        facts, now = facts | self.weather_facts(time_s), self.edge_facts()
        return facts | {"cut_off": now["cut_off"] if now.get("reached_edge_s", 0) <= time_s else "no"}

    def last_features(self) -> list[str]:
        facts = self.moment_of(self.outlined["field"]) | self.edge_facts() | self.weather_facts()
        patches, rim = self.perimeter(math.inf)
        return [self.feature_of(one, facts | (rim.facts_of(rim.cells_of(one)) if rim else {})) for one in patches]

    def feature_at(self, at_s: int) -> str | None:
        patches, rim = self.perimeter(at_s)
        facts = self.facts_at(at_s) | (rim.facts_of(slice(None)) if rim else {})
        return self.feature_of(united(patches), facts) if patches else None

    def write_perimeters(self) -> None:
        """A model that has an edge outlines the times at which its cells were reached, so it has hourly ones too."""
        with ThreadPoolExecutor(CORES) as pool:
            last = pool.submit(self.last_features)
            if self.edge:
                self.write_features("hourly_perimeters", filter(None, pool.map(self.feature_at, self.hours_s())))
            self.write_features("perimeter", last.result())

    def finish(self):
        # A raster is written to its end only when its last reference goes, so no variable may keep one.
        for name in self.fields:
            for key, value in (self.edge_facts() | self.weather_facts()).items():
                self.rasters[name].SetMetadataItem(key, str(value))
            self.rasters[name].FlushCache()
        self.rasters.clear()
        for name in self.fields:
            sync(os.path.join(self.folder, name + ".tif"))
            self.read_back(name)
        if self.outlined:
            self.write_perimeters()

    def read_back(self, name):
        """GDAL tells nobody of a write that fails while it closes a file, and a block that is missing reads as empty."""
        path, written = os.path.join(self.folder, name + ".tif"), list(self.checksums[name].items())
        parts = min(CORES, len(written) // 16 + 1)

        def holds(part: int) -> bool:
            raster = gdal.Open(path)
            same = all(zlib.crc32(self.read_block(raster, *corner)) == crc for corner, crc in written[part::parts])
            return same and raster.GetMetadataItem("tick") == str(self.tick)

        with ThreadPoolExecutor(parts) as pool:
            is_whole = all(pool.map(holds, range(parts)))
        if not is_whole:
            raise OSError(f"{name}.tif does not hold what was written to it")


def odds_in_raster(export: Export, places: list[dict]) -> list[list[float]]:
    """For each place, 1 and its arrivals if it has an outlined cell, or else only 0."""
    field = export.fields[export.outlined["field"]]
    raster = gdal.Open(os.path.join(export.folder, field["name"] + ".tif"))

    def first_in(west: int, north: int, cells: str) -> float:
        if (west // BLOCK * BLOCK, north // BLOCK * BLOCK) not in export.first_in_block:
            return math.inf
        values = raster.ReadAsArray(west, north, min(TILE, export.width - west), min(TILE, export.height - north))
        mask = np.unpackbits(np.frombuffer(bytes.fromhex(cells), "u1"), bitorder="little").reshape(TILE, TILE)
        is_reached = mask[: len(values), : len(values[0])].astype(bool) & export.drawn(values) & (values != 0)
        return float(values[is_reached].astype("f8").min(initial=math.inf))

    firsts = [min(first_in(*tile) for tile in place["tiles"]) for place in places]
    times = len(ARRIVALS) if field["unit"] == "s" and export.tick_s else 0
    return [[1, *[first] * times] if first < math.inf else [0] for first in firsts]


def table_of_places(export: Export, places: list[dict], odds: list[list[float]]) -> str:
    """A spreadsheet would run a name that looks like a formula, so that gets an apostrophe. Many split a line at
    semicolons or tabs, so a name with one is quoted. Excel needs a byte-order mark to read anything but ASCII."""
    west_m, side_m, _, north_m, *_ = export.geotransform
    moment = export.moment_of("")
    facts = {key: moment[key] for key in ("time_s", "time") if key in moment}
    facts |= {key: value for key, value in export.edge_facts().items() if key == "cut_off"} | export.weather_facts()
    rows = csv.writer(text := io.StringIO())
    rows.writerow(["name", "odds", *(f"{name}_s" for name in ARRIVALS), *ARRIVALS, "longitude", "latitude", *facts])
    for place, (share, *arrivals_s) in zip(places, odds, strict=True):
        never = [""] * (len(ARRIVALS) - len(arrivals_s))
        seconds = [np.format_float_positional(np.float32(at_s), trim="-") for at_s in arrivals_s]
        dates = [export.date_at(round(at_s)) if export.start else "" for at_s in arrivals_s]
        centre = west_m + (place["x"] + 0.5) * side_m, north_m - (place["y"] + 0.5) * side_m
        degrees = [f"{one:.6f}" for one in export.to_degrees.TransformPoint(*centre)[:2]]
        name = "'" * bool(re.match(r"[\s']*[-=+@]", place["name"])) + place["name"]
        text.write('"{}",'.format(name.replace('"', '""')) if re.search(r'[,;"\t\r\n]', name) else f"{name},")
        rows.writerow([f"{share:.6g}", *seconds, *never, *dates, *never, *degrees, *facts.values()])
    return BYTE_ORDER_MARK * (not text.getvalue().isascii()) + text.getvalue()


def text_of_numbers(numbers: np.ndarray, decimals: int, marks: list[str], mark_after: np.ndarray) -> str:
    """Each number is followed by one of the marks. A perimeter may have millions, so all get a digit at a time."""
    rest = np.rint(np.abs(numbers) * 10**decimals).astype("u8")
    digits = max(len(str(rest.max(initial=0))), decimals + 1)
    rest = rest.astype(np.min_scalar_type(10**digits))
    columns = []  # from the right, with a zero byte where a number has no character
    for place in range(digits):
        is_shown = place <= decimals or rest > 0
        rest, tens = rest // 10, rest
        columns.append(((tens - 10 * rest).astype("u1") + ord("0")) * np.uint8(is_shown))
        if place + 1 == decimals:
            columns.append(np.full(len(rest), ord("."), "u1"))
    columns.append((numbers < 0) * np.uint8(ord("-")))
    after = np.array(marks, "S")[mark_after].view("u1").reshape(len(rest), max(map(len, marks)))
    characters = np.column_stack([*columns[::-1], after]).ravel()
    return characters[characters != 0].tobytes().decode()


def rings_of(area: ogr.Geometry) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """All points of its polygons, how many each ring has, and which rings are holes. A fire may have 10,000 rings,
    which the bindings would take long to walk through."""
    parts = [area] if area.GetGeometryType() == ogr.wkbPolygon else area
    rings, is_hole = [], []
    for wkb in (part.ExportToWkb(ogr.wkbNDR) for part in parts if part.GetGeometryType() == ogr.wkbPolygon):
        at = 9
        for number in range(struct.unpack_from("<I", wkb, 5)[0]):
            rings.append(wkb[at + 4 : (at := at + 4 + 16 * struct.unpack_from("<I", wkb, at)[0])])
            is_hole.append(number > 0)
    points = np.frombuffer(b"".join(rings), "<f8").reshape(-1, 2)
    return points, np.array([len(ring) // 16 for ring in rings]), np.array(is_hole)


def geojson_of(area: ogr.Geometry) -> str:
    """Only a hole runs clockwise."""
    points, lengths, is_hole = rings_of(area)
    ends = lengths.cumsum()
    starts, order = ends - lengths, np.arange(len(points))
    x, y = (points - points[starts].repeat(lengths, axis=0)).T
    is_clockwise = np.add.reduceat(x * np.roll(y, -1) - np.roll(x, -1) * y, starts) < 0
    order = np.where((is_clockwise != is_hole).repeat(lengths), (starts + ends - 1).repeat(lengths) - order, order)
    mark_after = np.tile([0, 1], (len(points), 1))
    mark_after[ends - 1, 1] = np.where(np.roll(is_hole, -1), 2, 3)
    text = text_of_numbers(points[order].ravel(), 8, [",", "],[", "]],[[", "]]],[[["], mark_after.ravel())
    polygons = f"[[[{text.removesuffix(',[[[')}"
    if (~is_hole).sum() == 1:
        return f'{{"type": "Polygon", "coordinates": {polygons}}}'
    return f'{{"type": "MultiPolygon", "coordinates": [{polygons}]}}'


def united(patches: list[ogr.Geometry]) -> ogr.Geometry:
    whole = ogr.Geometry(ogr.wkbMultiPolygon)
    for patch in patches:
        whole.AddGeometry(patch)
    return whole


def groups_that_touch(blocks: set[tuple[int, int]]) -> list[list[tuple[int, int]]]:
    """No patch spans two of them, so the land between need not be searched."""
    groups, left = [], set(blocks)
    for first in sorted(blocks, key=lambda corner: corner[::-1]):
        if first in left:
            left.remove(first)
            groups.append(group := [first])
            for x, y in group:
                beside = sorted(left & {(x - BLOCK, y), (x + BLOCK, y), (x, y - BLOCK), (x, y + BLOCK)})
                left.difference_update(beside)
                group += beside
    return groups


def sync(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def remove_sidecars(name):
    """A GIS keeps overviews, masks and statistics beside a raster, and would show them in place of the new one's."""
    stem = re.escape(os.path.splitext(name)[0])
    sidecar = re.compile(rf"{re.escape(name)}(\.(ovr|msk|aux|aux\.xml))+|{stem}\.(aux|rrd)", re.IGNORECASE)
    for found in filter(sidecar.fullmatch, os.listdir()):
        os.remove(found)


def take_turn(scratch: str, discarded: str) -> None:
    """Renames `scratch` to TURN, which fails while another export's files are there. That needs no lock, and only
    those who may write here can do it. An export that holds its turn for too long has its files moved to `discarded`.
    """
    holders, since = [], time.monotonic()
    while True:
        try:
            return os.rename(scratch, TURN)
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                raise
        with suppress(FileNotFoundError):
            if holders != (holders := os.listdir(TURN)):
                since = time.monotonic()
            if time.monotonic() > since + TURN_PATIENCE_S:
                for holder in holders:
                    os.rename(os.path.join(TURN, holder), os.path.join(discarded, holder))
                with suppress(OSError):
                    os.rmdir(TURN)
        time.sleep(0.05)


def has_earlier_forecast() -> bool:
    with suppress(OSError, ValueError, TypeError), open(FORECAST_FILES[0], "rb") as facts:
        return {"run", "first_tick", "tick"} <= set(json.loads(facts.read(1 << 16)))
    return False


def outdated_files(model: dict) -> list[str]:
    """What an earlier result may have, and this one not. A file of such a name may also be the user's own."""
    names = [*FORECAST_FILES * has_earlier_forecast(), *model.get("outdated", [])]
    with suppress(OSError), open(PLACES_FILE, "rb") as table:
        names += [PLACES_FILE] * table.read(64).removeprefix(BYTE_ORDER_MARK.encode()).startswith(PLACES_BEGIN)
    return names


def place_files(model: dict, scratch: str, lock: BinaryIO) -> None:
    """Files come and go only by way of this export's own folder in TURN. So one that has lost its turn, to another that
    took it for dead, fails and changes nothing more."""
    own = os.path.join(TURN, os.path.basename(scratch))
    take_turn(scratch, os.path.join(scratch, os.path.basename(scratch), "old"))
    lock.close()
    try:
        require_own_folder(model)
        names = os.listdir(os.path.join(own, "new"))
        for name in filter(os.path.isdir, names):
            refuse(f"cannot write the files: {name} is a folder")
        if FORECAST_FILES[0] in names and os.path.exists(FORECAST_FILES[0]) and not has_earlier_forecast():
            refuse(
                f"the folder's {FORECAST_FILES[0]} is no forecast's result, and would be replaced; give another --out"
            )
        for name in {*names, *filter(os.path.isfile, outdated_files(model))}:
            remove_sidecars(name)
            with suppress(FileNotFoundError):
                os.rename(name, os.path.join(own, "old", name))
        # All the old files have gone first, so that an export that is killed leaves those of one tick.
        for name in names:
            os.replace(os.path.join(own, "new", name), name)
    finally:
        shutil.rmtree(own, ignore_errors=True)
        with suppress(OSError):
            os.rmdir(TURN)


def require_own_folder(model: dict) -> None:
    """An export and an ensemble give their perimeters the same names."""
    own = {field["name"] for field in model["fields"]}
    for name in sorted(set(model.get("rivals", [*ENSEMBLE_FIELDS, *(f"{name}_p50" for name in own)])) - own):
        if os.path.exists(f"{name}.tif"):
            refuse(f"the folder has {name}.tif, and an export and an ensemble cannot share one; give another --out")


def write_tables(tables: dict[str, str], folder: str) -> None:
    for name, text in tables.items():
        with open(os.path.join(folder, name), "w", encoding="utf-8", newline="") as file:
            file.write(text)
        sync(file.name)


def open_lock(scratch: str) -> BinaryIO:
    """It is a file, since other machines may not see the lock on a folder."""
    with suppress(FileExistsError):
        os.mkdir(own := os.path.join(scratch, os.path.basename(scratch)))
    return open(os.path.join(own, "lock"), "ab")


@contextmanager
def own_draft() -> Iterator[tuple[str, BinaryIO]]:
    """A new folder, and the lock that shows it to be in use. Until that is taken, another export may remove it."""
    while True:
        with tempfile.TemporaryDirectory(prefix=DRAFT, dir=".") as scratch, ExitStack() as stack:
            with suppress(FileNotFoundError):
                lock = stack.enter_context(open_lock(scratch))
                # Where there are no locks, nobody removes a draft either.
                with suppress(OSError):
                    fcntl.flock(lock, fcntl.LOCK_EX)
            if os.path.exists(scratch):
                yield scratch, lock
                return


def remove_dead_drafts(scratch: str) -> None:
    """Those of exports that were killed. Each is first moved into this one's `scratch`, while it is locked."""
    for name in set(os.listdir()) - {os.path.basename(scratch)}:
        with suppress(OSError):
            if name.startswith(DRAFT) and not os.path.islink(name) and os.stat(name).st_uid == os.stat(scratch).st_uid:
                with open_lock(name) as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    os.rename(name, dead := os.path.join(scratch, os.path.basename(scratch), name))
                shutil.rmtree(dead)


def main(tick, step):
    with os.fdopen(3, "rb") as channel, own_draft() as (scratch, lock):
        remove_dead_drafts(scratch)
        drafts, old = (os.path.join(scratch, os.path.basename(scratch), part) for part in ("new", "old"))
        os.mkdir(drafts)
        os.mkdir(old)
        model = json.loads(read_record(channel))
        require_own_folder(model)
        export = Export(model, int(tick), int(step), drafts)
        while record := read_record(channel):
            if record == SQUARE_FOLLOWS:
                export.add_square(*struct.unpack("<3I", read_record(channel)), read_record(channel))
            elif record == MORE_FOLLOWS:
                model |= json.loads(read_record(channel))
            elif record != EDGE_FOLLOWS:
                export.add(record)
            elif (rows := read_record(channel)) and export.edge:
                export.add_edge(np.frombuffer(rows, export.row_type))
        export.finish()
        write_tables(model.get("tables", {}), drafts)
        if places := model.get("places"):
            odds = model.get("place_odds") or odds_in_raster(export, places)
            write_tables({PLACES_FILE: table_of_places(export, places, odds)}, drafts)
        place_files(model, scratch, lock)
    # Not every file system can sync a folder, and one that cannot has kept either the old files or the new.
    with suppress(OSError):
        sync(".")
    if export.weather_facts():
        print(f"the weather ran out {export.weather_ran_out_s:.0f} s after the start, and its last line was held")
    if export.earlier_cut_offs:
        print(
            "the perimeter is cut off: this run goes on from one that had reached the edge of its data; "
            "run that one again on wider data"
        )
    elif "reached_edge_s" in (facts := export.edge_facts()):
        date = f" ({facts['reached_edge_at']})" if "reached_edge_at" in facts else ""
        print(
            f"the perimeter is cut off: it reached the edge of the data {facts['reached_edge_s']:.0f} s after the "
            f"start{date}, and nothing beyond that edge is computed; run it again on wider data"
        )


if __name__ == "__main__":
    gdal.UseExceptions()
    ogr.UseExceptions()
    try:
        main(*sys.argv[1:])
    except (OSError, RuntimeError) as error:
        refuse(f"cannot write the files: {error}")
