"""Writes one tick's cells as a GeoTIFF for each field and GeoJSON perimeters. See raster_writer.hpp."""

import fcntl
import json
import math
import os
import re
import struct
import sys
import tempfile
import time
import zlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timedelta
from functools import cached_property


def refuse(fix):
    print(fix, file=sys.stderr)
    sys.exit(2)


try:
    import numpy as np
    from osgeo import gdal, gdal_array, ogr, osr
except ImportError:
    refuse("writing GeoTIFFs needs GDAL; install it with: apt install python3-gdal")

BLOCK = 256
TURN_PATIENCE_S = 30
EDGE_FOLLOWS, SQUARE_FOLLOWS = b"edge", b"square"  # They are shorter than any row.
CORES = len(os.sched_getaffinity(0))
HOUR_S = 3600
MOST_PERIMETERS = 240
ENSEMBLE_FIELDS = ["burn_probability", *(f"arrival_{rank}_s" for rank in ("earliest", "p10", "p50", "p90"))]
OPTIONS = ["TILED=YES", "SPARSE_OK=YES", "COMPRESS=DEFLATE", "ZLEVEL=1", "BIGTIFF=IF_SAFER", f"NUM_THREADS={CORES}"]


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

    def facts_of(self, *patches: ogr.Geometry) -> dict[str, str | int]:
        """Each cell has its longitude and latitude, in 1e-7 degrees from the last one's, and its age in seconds."""
        west_m, side_m, _, north_m, *_ = self.export.geotransform
        corners = []
        for ring in (ring for patch in patches for ring in patch):
            turns = np.rint((np.array(ring.GetPoints()) - (west_m, north_m)) / (side_m, -side_m)).astype("i8")
            runs = np.diff(turns, axis=0)
            corners.append(turns[0] + np.sign(runs).repeat(np.abs(runs).sum(axis=1), axis=0).cumsum(axis=0))
        x, y = np.concatenate(corners).T
        at, is_at_rim = self.find(np.unique((y << 32 | x)[:, None] - (0, 1, 1 << 32, (1 << 32) + 1)))
        y, x = np.divmod(self.keys[at := at[is_at_rim]], 1 << 32)
        centres = np.column_stack([west_m + (x + 0.5) * side_m, north_m - (y + 0.5) * side_m])
        places = np.rint(np.array(self.export.to_degrees.TransformPoints(centres.tolist()))[:, :2] * 1e7)
        cells = np.column_stack([np.diff(places, axis=0, prepend=0), np.rint(self.ages_s[at]).clip(0)])
        ages = " ".join(f"{lon},{lat},{age_s}" for lon, lat, age_s in cells.astype("i8").tolist())
        return {"fire_age_s": self.fire_age_s, "rim_ages": ages + "."}


class Export:
    def __init__(self, model, tick, step, folder):
        self.step, self.folder, place = step, folder, model["place"]
        self.fields = {field["name"]: field for field in model["fields"]}
        self.row_type = np.dtype([("x", "<u4"), ("y", "<u4")] + [(n, f["type"]) for n, f in self.fields.items()])
        self.width, self.height = -(-place["width"] // step), -(-place["height"] // step)
        self.crs = osr.SpatialReference()
        self.crs.SetFromUserInput(place["crs"])
        self.crs.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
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
        self.earlier_cut_offs = model.get("earlier_cut_offs", [])
        self.earlier_rims = [
            (rim, np.array(rim["ages"].split(), "f8").reshape(-1, 3)) for rim in model.get("earlier_rims", [])
        ]
        self.checksums = {name: {} for name in self.fields}

    @cached_property
    def to_degrees(self) -> osr.CoordinateTransformation:
        lon_lat = osr.SpatialReference()
        lon_lat.SetWellKnownGeogCS("WGS84")
        lon_lat.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
        return osr.CoordinateTransformation(self.crs, lon_lat)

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

    def create_raster(self, field, title):
        # GDAL has no signed bytes before version 3.7.
        stored = np.int16 if np.dtype(field["type"]) == np.int8 else field["type"]
        number = gdal_array.NumericTypeCodeToGDALTypeCode(np.dtype(stored))
        path = os.path.join(self.folder, field["name"] + ".tif")
        raster = gdal.GetDriverByName("GTiff").Create(path, self.width, self.height, 1, number, OPTIONS)
        raster.SetSpatialRef(self.crs)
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

    def write_features(self, name: str, features: Iterable[tuple[ogr.Geometry, dict]]) -> None:
        """As RFC 7946 has it. GDAL's own driver is several times slower, and ignores a write that fails."""
        to_degrees = ogr.GeomTransformer(self.to_degrees, ["WRAPDATELINE=YES"])
        with open(os.path.join(self.folder, f"{name}.geojson"), "w") as file:
            file.write(f'{{"type": "FeatureCollection", "name": "{name}", "features": [')
            for number, (geometry, facts) in enumerate(features):
                reals = {key: float(value) for key, value in facts.items() if key.endswith("_s")}
                properties = json.dumps(facts | reals | {"area_ha": round(geometry.Area() / 1e4, 7)})
                file.write(f'{"," if number else ""}\n{{"type": "Feature", "properties": {properties}, "geometry": ')
                file.write(geojson_of(to_degrees.Transform(geometry)) + "}")
            file.write("\n]}\n")
        sync(file.name)

    def hours_s(self) -> range:
        """The whole hours since the start that have passed, or every few of them in a long run."""
        hours = int(self.moment_of(self.outlined["field"])["time_s"] // HOUR_S)
        every_s = HOUR_S * max(1, math.ceil(hours / MOST_PERIMETERS))
        return range(every_s, hours * HOUR_S + 1, every_s)

    def facts_at(self, time_s: int) -> dict:
        facts = {"tick": self.tick, "time_s": time_s} | ({"time": self.date_at(time_s)} if self.start else {})
        now = self.edge_facts()
        return facts | {"cut_off": now["cut_off"] if now.get("reached_edge_s", 0) <= time_s else "no"}

    def write_perimeters(self) -> None:
        """A model that has an edge outlines the times at which its cells were reached, so it has hourly ones too."""
        hours_s = self.hours_s() if self.edge else []
        with ThreadPoolExecutor(CORES) as pool:
            perimeters = pool.map(self.perimeter, [math.inf, *hours_s])
            facts = self.moment_of(self.outlined["field"]) | self.edge_facts()
            patches, rim = next(perimeters)
            self.write_features("perimeter", ((one, facts | (rim.facts_of(one) if rim else {})) for one in patches))
            hourly = (
                (united(patches), self.facts_at(at_s) | (rim.facts_of(*patches) if rim else {}))
                for at_s, (patches, rim) in zip(hours_s, perimeters)
                if patches
            )
            if self.edge:
                self.write_features("hourly_perimeters", hourly)

    def finish(self):
        # A raster is written to its end only when its last reference goes, so no variable may keep one.
        for name in self.fields:
            for key, value in self.edge_facts().items():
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


def text_of_ring(ring: ogr.Geometry, is_hole: bool) -> str:
    """Only a hole runs clockwise."""
    points = ring.GetPoints()
    # The least point is a convex corner, so the ring turns there as it does on the whole.
    least = points.index(min(points))
    (ax, ay), (x, y), (bx, by) = points[least - 1 if least else -2], points[least], points[least + 1]
    if ((x - ax) * (by - y) < (y - ay) * (bx - x)) != is_hole:
        points.reverse()
    return f"[{','.join(map('[%.8f,%.8f]'.__mod__, points))}]"


def geojson_of(area: ogr.Geometry) -> str:
    def text_of(polygon: ogr.Geometry) -> str:
        return f"[{','.join(text_of_ring(ring, number > 0) for number, ring in enumerate(polygon))}]"

    parts = [area] if area.GetGeometryType() == ogr.wkbPolygon else area
    polygons = [text_of(part) for part in parts if part.GetGeometryType() == ogr.wkbPolygon]
    if len(polygons) == 1:
        return f'{{"type": "Polygon", "coordinates": {polygons[0]}}}'
    return f'{{"type": "MultiPolygon", "coordinates": [{",".join(polygons)}]}}'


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


def await_turn():
    """Locks the folder until this process exits, so that two exports do not mix their files. Anybody who can read a
    folder can lock it, and some file systems have no locks, so neither keeps the files out for good."""
    deadline = time.monotonic() + TURN_PATIENCE_S
    with suppress(OSError):
        folder = os.open(".", os.O_RDONLY)
        while time.monotonic() < deadline:
            with suppress(BlockingIOError):
                fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return
            time.sleep(0.05)


def require_own_folder(model: dict) -> None:
    """An export and an ensemble give their perimeters the same names."""
    for name in sorted(set(model.get("rivals", ENSEMBLE_FIELDS)) - {field["name"] for field in model["fields"]}):
        if os.path.exists(f"{name}.tif"):
            refuse(f"the folder has {name}.tif, and an export and an ensemble cannot share one; give another --out")


def write_tables(tables: dict[str, str], folder: str) -> None:
    for name, text in tables.items():
        with open(os.path.join(folder, name), "w") as file:
            file.write(text)
        sync(file.name)


def main(tick, step):
    with os.fdopen(3, "rb") as channel, tempfile.TemporaryDirectory(prefix=".unfinished-", dir=".") as drafts:
        model = json.loads(read_record(channel))
        require_own_folder(model)
        export = Export(model, int(tick), int(step), drafts)
        while record := read_record(channel):
            if record == SQUARE_FOLLOWS:
                export.add_square(*struct.unpack("<3I", read_record(channel)), read_record(channel))
            elif record != EDGE_FOLLOWS:
                export.add(record)
            elif (rows := read_record(channel)) and export.edge:
                export.add_edge(np.frombuffer(rows, export.row_type))
        export.finish()
        write_tables(model.get("tables", {}), drafts)
        await_turn()
        require_own_folder(model)
        for name in os.listdir(drafts):
            remove_sidecars(name)
            with suppress(FileNotFoundError):
                os.remove(name)
        # All the old files have gone first, so that an export that is killed leaves those of one tick.
        for name in os.listdir(drafts):
            os.replace(os.path.join(drafts, name), name)
    # Not every file system can sync a folder, and one that cannot has kept either the old files or the new.
    with suppress(OSError):
        sync(".")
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
