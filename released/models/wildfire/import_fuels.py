"""Tells the American fuel models' codes from those of other maps, which use many of the same numbers."""

import re

import numpy as np
from osgeo import gdal

KNOWN = [
    code
    for first, last in [(0, 13), (90, 99), (101, 109), (121, 124), (141, 149), (161, 165), (181, 189), (201, 204)]
    for code in range(first, last + 1)
]
UNBURNABLE = set(range(90, 100))
ANDERSON = set(range(1, 14))
# Canada's FBP system, as Prometheus and Burn-P3 number it, and as the national map does.
FBP_NOT_FUEL = set(range(100, 107))
FBP = {*range(1, 8), 11, 12, 13, 21, 22, 23, 31, 32, *range(40, 100, 10), *FBP_NOT_FUEL, *range(400, 1000, 5)}
FBP_NATIONAL = set(range(101, 123))
# Longitudes and latitudes along Canada's southern border, roughly.
BORDER = [
    *[(-141, 60.2), (-135, 59.5), (-130, 55.9), (-129.9, 50), (-124, 48.3), (-123.2, 48.3), (-123.1, 49), (-95, 49)],
    *[(-89, 48), (-84.5, 46.5), (-82.5, 45.3), (-82.4, 42), (-79, 42.8), (-78.9, 43.6), (-76.8, 43.6), (-75, 45)],
    *[(-71.5, 45), (-69.2, 47.5), (-67.8, 47.1), (-67.7, 45.6), (-66.9, 44.8), (-66.8, 43), (-52, 43)],
]
# The same along the south of the contiguous states.
SOUTHERN_BORDER = [
    *[(-125, 32.5), (-114.8, 32.5), (-111, 31.3), (-108.2, 31.3), (-106.5, 31.7), (-104.5, 29.6), (-103.2, 28.9)],
    *[(-101.5, 29.7), (-99.1, 26.4), (-97.2, 25.8), (-82, 24.3), (-79.8, 24.3), (-79.5, 30), (-66.8, 42)],
]
# West, south, east and north of Alaska, Hawaii, and Puerto Rico with the Virgin Islands.
OUTLYING_STATES = [(-180, 51, -130, 72), (-161, 18, -154, 23), (-68, 17, -64.5, 19)]
# Scott and Burgan's GR2 is 102, and Anderson's FBFM2 is 2.
FIRST_CODES = {"nb": 90, "gr": 100, "gs": 120, "sh": 140, "tu": 160, "tl": 180, "sb": 200, "fm": 0, "fbfm": 0}
MODELS_NAME = re.compile(rf"({'|'.join(FIRST_CODES)}|[cdmos])[ -]?(\d+)[ab]?\b")


def is_in_canada(lon: float, lat: float) -> bool:
    lons, lats = zip(*BORDER)
    return bool(lat > np.interp(lon, lons, lats, left=90, right=90))


def is_in_the_states(lon: float, lat: float) -> bool:
    lons, lats = zip(*SOUTHERN_BORDER)
    is_outlying = any(west <= lon <= east and south <= lat <= north for west, south, east, north in OUTLYING_STATES)
    return bool(is_outlying or lat > np.interp(lon, lons, lats, left=90, right=90)) and not is_in_canada(lon, lat)


def legend_of(band: gdal.Band) -> list[tuple[int, str]]:
    """Codes with their names, from its categories and its table of attributes."""
    legend = list(enumerate(band.GetCategoryNames() or []))
    if table := band.GetDefaultRAT():
        columns = range(table.GetColumnCount())
        values = [n for n in columns if table.GetNameOfCol(n).lower() == "value"]
        values += [n for n in columns if table.GetUsageOfCol(n) in (gdal.GFU_MinMax, gdal.GFU_Min)]
        texts = [n for n in columns if table.GetTypeOfCol(n) == gdal.GFT_String]
        for row in range(table.GetRowCount()):
            code = table.GetValueAsInt(row, values[0]) if values else row
            legend += [(code, table.GetValueAsString(row, n)) for n in texts]
    return legend


def doubt_about_labels(present: set[int], band: gdal.Band) -> str | None:
    """Why, by what it says of itself, a band with these codes is not of the American models."""
    if (band.GetMetadataItem("FUEL_MODEL_OPTION") or "0") not in ("0", "1"):
        return f'its header says "{band.GetMetadataItem("FUEL_MODEL_OPTION_DESC")}"'
    for code, name in legend_of(band):
        if code in present and (model := MODELS_NAME.match(name.strip().lower())):
            if model[1] not in FIRST_CODES or FIRST_CODES[model[1]] + int(model[2]) != code:
                return f'its legend calls {code} "{name:.40}"'
    return None


def doubt_about(present: set[int], name: str, lon: float, lat: float) -> str | None:
    """Why a map with these codes, this name and this middle may not be of the American models."""
    codes = present - {0}
    fuels, unknown = codes - UNBURNABLE, codes - set(KNOWN)
    if "fbp" in name or "cffdrs" in name:
        return "its name is that of Canada's FBP codes"
    if fuels <= FBP and fuels & FBP_NOT_FUEL and fuels & ANDERSON:
        return "they fit Canada's FBP codes, in which 2 is spruce, 101 does not burn and 102 is water"
    if (codes <= FBP or codes <= FBP_NATIONAL) and (unknown or is_in_canada(lon, lat)):
        return "they fit Canada's FBP codes" + ("" if unknown else ", and it lies in Canada")
    if len(unknown) >= max(3, len(codes - unknown)):
        return "most of them are not among those"
    is_named = re.search(r"fbfm|f13|anderson|nffl|\.lcp", name)
    if fuels and fuels <= ANDERSON and not is_named and not is_in_the_states(lon, lat):
        return "it lies outside the United States, and many countries number their fuels from 1"
    return None
