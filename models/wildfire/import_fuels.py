"""Tells the American fuel models' codes from those of other maps, which use many of the same numbers."""

import numpy as np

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


def is_in_canada(lon: float, lat: float) -> bool:
    lons, lats = zip(*BORDER)
    return bool(lat > np.interp(lon, lons, lats, left=90, right=90))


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
    return None
