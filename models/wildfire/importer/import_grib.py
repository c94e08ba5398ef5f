"""What each message of a GRIB says of its own grid and period, which GDAL does not show."""

import functools
import re
from collections.abc import Iterator
from dataclasses import dataclass

from import_layers import Layer
from import_sources import bytes_at
from osgeo import gdal

# By its template, where section 3 has the flags of table 3.3.
PLACES_OF_FLAGS = dict.fromkeys([0, 1, 2, 3, 40, 41, 42, 43, 140], 54) | dict.fromkeys(
    [10, 12, 20, 30, 31, 90, 110], 46
)
# The axes of these point east and north anyway.
UPRIGHT_TEMPLATES = [0, 10, 40]
FOLLOWS_GRID = 0x08
# Table 4.4, which GRIB1's table 4 shares.
UNITS_S = {0: 60, 1: 3600, 2: 86_400, 10: 10_800, 11: 21_600, 12: 43_200}
GRIB1_MEAN, GRIB2_SECOND = 3, 13
SEARCHED_AT_ONCE = 1024


@dataclass(frozen=True)
class Field:
    """GDAL makes a band of each."""

    offset: int  # of its message
    grid: bytes  # without the flags
    # Whether components follow the grid. None if that is not known, as in a copy by GDAL, which clears the flag.
    follows_grid: bool | None
    # Only for a mean in GRIB1. It is None if its unit is not known.
    period_s: int | None = 0


def number_in(digits: bytes) -> int:
    return int.from_bytes(digits, "big")


def without_byte(section: bytes, place: int | None) -> bytes:
    return section if place is None else section[:place] + section[place + 1 :]


def field_of_grib1(path: str, offset: int) -> Field:
    product = bytes_at(path, offset + 8, 28)
    grid = bytes_at(path, offset + 8 + number_in(product[:3]), 42) if product[7] & 0x80 else b""
    # The list of vertical coordinates, which may follow, is no part of the map.
    end = min(number_in(grid[:3]), grid[4] - 1 if grid[3] else len(grid)) if grid else 0
    unit_s = UNITS_S.get(product[17])
    period_s = unit_s and unit_s * (product[19] - product[18]) if product[20] == GRIB1_MEAN else 0
    return Field(offset, without_byte(grid[:end], 16)[5:] or product[6:7], None, period_s)


def fields_of_grib2(path: str, offset: int, end: int) -> Iterator[Field]:
    at, is_copy, field = offset + 16, False, Field(offset, b"", None)
    while at + 5 <= end - 4 and (length := number_in((head := bytes_at(path, at, 5))[:4])) >= 5:
        is_copy |= head == b"\0\0\0\x05\x02"
        if head[4] == 3:
            section = bytes_at(path, at, length)
            place = PLACES_OF_FLAGS.get(template := number_in(section[12:14]))
            is_set = place is not None and bool(section[place] & FOLLOWS_GRID)
            is_known = place is not None and (is_set or not is_copy)
            follows = is_set and template not in UPRIGHT_TEMPLATES
            field = Field(offset, without_byte(section, place), follows if is_known else None)
        if head[4] == 4:
            yield field
        at += length


@functools.cache
def fields_of(path: str) -> list[Field]:
    """A bulletin's heading may stand between two messages, as in NDFD's files."""
    fields: list[Field] = []
    at = 0
    while len(piece := bytes_at(path, at, SEARCHED_AT_ONCE)) >= 16:
        if not (found := re.search(b"GRIB...[\x01\x02]", piece, re.DOTALL)):
            at += len(piece) - 7
            continue
        head = bytes_at(path, at := at + found.start(), 16)
        length = number_in(head[4:7] if head[7] == 1 else head[8:])
        if bytes_at(path, at + min(length, 1 << 40) - 4, 4) != b"7777" or length < 40:
            at += 4
            continue
        fields += [field_of_grib1(path, at)] if head[7] == 1 else fields_of_grib2(path, at, at + length)
        at += length
    return fields


def field_of(layer: Layer) -> Field | None:
    """None unless it is a GRIB's own band."""
    if layer.source.GetDriver().ShortName != "GRIB":
        return None
    fields = fields_of(layer.source.GetDescription())
    return fields[layer.band - 1] if len(fields) == layer.source.RasterCount else None


def components_follow_grid(layer: Layer) -> bool | None:
    """A message that has lost its flag has that of any other on its grid."""
    if not (field := field_of(layer)) or field.follows_grid is not None:
        return field.follows_grid if field else None
    others = fields_of(layer.source.GetDescription())
    return any(one.follows_grid for one in others if one.grid == field.grid) or None


def check_grid(layer: Layer) -> None:
    """GDAL lays every message on the grid of the first. Through a .vrt, it also believes any index."""
    field, is_direct = field_of(layer), layer.source.GetDriver().ShortName == "GRIB"
    named = [layer.source.GetDescription()] if is_direct else layer.source.GetFileList() or []
    for path in (path for path in named if is_direct or is_grib(path)):
        fields = fields_of(path)
        if any(one.grid != fields[0].grid for one in ([field] if field else fields)):
            layer.refuse(
                f"has messages on different grids, as when {path} is joined from others; name each of those by itself"
            )
        index = bytes_at(path + ".idx", 0, 1 << 20) if not is_direct else b""
        if index and [int(at) for at in re.findall(rb"(?m)^[\d.]+:(\d+):", index)] != [one.offset for one in fields]:
            layer.refuse(f"would be read by {path}.idx, which is of another file; remove that")


@functools.cache
def is_grib(path: str) -> bool:
    return not path.endswith(".idx") and bool(gdal.IdentifyDriverEx(path, gdal.OF_RASTER, ["GRIB"]))


def period_s_of(layer: Layer, place: int | None) -> int | None:
    """Of a mean, or else 0. `place` is that of its statistic among the values of its product's template."""
    if not place:
        return field.period_s if (field := field_of(layer)) else 0
    values = layer.metadata.get("GRIB_PDS_TEMPLATE_ASSEMBLED_VALUES", "").split()[place + 2 : place + 4]
    unit_s = (UNITS_S | {GRIB2_SECOND: 1}).get(int(values[0])) if len(values) == 2 else None
    return unit_s and unit_s * int(values[1])
