"""Refuses values that no real landscape has, and units that the values contradict.

Each function is given the values of the plots whose fuel burns, with NaN where there is none.
"""

import math
from collections.abc import Callable
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

Values = NDArray[np.float32]
Refuse = Callable[[str], NoReturn]

STEEPEST_DEG = 80
TALLEST_M = 120
TALLEST_STAND_M = 75
COVER_UNITS = ["percent", "fraction", "classes"]
DECLARE_NODATA = "if that means no data, declare it in a copy, with gdal_translate -a_nodata"


def known(values: Values) -> Values:
    present: Values = values[~np.isnan(values)]
    return present


def check_range(values: Values, least: float, most: float, what: str, refuse: Refuse, mend: str = "") -> None:
    if len(beyond := values[(values < least) | (values > most)]):
        worst = beyond[np.abs(beyond).argmax()]
        refuse(
            f"has {len(beyond)} plots of fuel with values that no {what} has, such as {worst:g}; {DECLARE_NODATA} "
            f"{worst:g}, or else {mend}name the right raster"
        )


def check_for_marks(values: Values, refuse: Refuse) -> None:
    """These could be real, but not so far above all the others."""
    top = known(values).max(initial=0)
    if top in (254, 255, 999, 9999) and len(rest := values[values < top]) and rest.max() < 0.8 * top:
        refuse(f"has the value {top:g}, far above its others; {DECLARE_NODATA} {top:g}, or else correct those plots")


def check_aspects(degrees: Values, refuse: Refuse) -> None:
    check_range(degrees, -180, 360.5, "aspect", refuse)
    if known(degrees).max(initial=0) <= 25 and len(np.unique(degrees[degrees > 0])) >= 6:
        refuse("has only small numbers, as radians or classes are; write degrees clockwise from north, or leave it out")


def check_aspects_reach_west(degrees: Values, measured_deg: Values, refuse: Refuse) -> None:
    """For steep plots. A byte cannot hold a bearing over 255, and no turn makes up for that."""
    north_west = ((measured_deg > 295) & (measured_deg < 330)).sum()
    if degrees.max() <= 255 and north_west > max(20, 0.02 * len(degrees)):
        refuse(
            "has no aspect over 255, as if kept in a byte, though hills face that way; write degrees, or leave it out"
        )


def check_steepness(degrees: Values, refuse: Refuse, note: Callable[[str], None]) -> None:
    if (cliffs := (degrees > STEEPEST_DEG + 0.5).sum()) > 0.05 * len(degrees):
        refuse(f"makes cliffs of {cliffs / len(degrees):.0%} of the fuel; correct slope_unit or elevation_unit")
    if cliffs:
        note(f"{cliffs} plots of fuel are cliffs, which burn as slopes of {STEEPEST_DEG} degrees")


def check_relief(measured_deg: Values, refuse: Refuse) -> None:
    """For elevations whose unit the scenario does not give."""
    if (share := (measured_deg > 55).mean()) > 0.1:
        refuse(f"makes {share:.0%} of the fuel steeper than 55 degrees, as feet read as metres do; set elevation_unit")


def steepness_ratio(degrees: Values, measured_deg: Values) -> float:
    """Of the given slopes to those of the elevations. It is 1 if those are too level to tell."""
    both = ~np.isnan(degrees + measured_deg)
    if not both.any() or (mean_deg := measured_deg[both].mean(dtype="f8")) < 1:
        return 1
    return float(degrees[both].mean(dtype="f8") / mean_deg)


def check_slopes(degrees: Values, measured_deg: Values, refuse: Refuse) -> None:
    """Whatever their unit is said to be."""
    both = ~np.isnan(degrees + measured_deg)
    given, measured = degrees[both], measured_deg[both]
    are_tiny = not both.any() and known(degrees).max(initial=0) < math.pi / 2 and len(np.unique(known(degrees))) > 10
    if are_tiny or steepness_ratio(degrees, measured_deg) < 0.1:
        refuse("is nearly level, as radians or rise over run would be; write degrees or percent, or leave it out")
    if len(given) >= 100 and measured.std() > 3 and given.std() > 0 and np.corrcoef(given, measured)[0, 1] < 0.3:
        refuse("is not steep where the elevations are; name the right rasters, or leave one of the two out")


def cover_unit(values: Values, stated: str, refuse: Refuse) -> str:
    """For a cover whose unit the scenario does not give. `stated` is what its file says, if anything."""
    top, are_whole = known(values).max(initial=0), bool((known(values) % 1 == 0).all())
    if top == 0:
        return "percent"
    fitting = "percent" if top > 4 else "fraction" if top <= 1.005 and not are_whole else "classes"
    if (stated and fitting != stated) or (fitting == "classes" and not (stated and are_whole)):
        header = f", though its header says {stated}" if stated else ", which may be classes or a mask"
        refuse(f'has covers up to {top:g}{header}; set canopy_cover_unit = "percent", "fraction" or "classes"')
    return fitting


def cover_in_percent(values: Values, unit: str) -> Values:
    """The classes are FARSITE's."""
    if unit == "classes":
        return np.take(np.array([0, 10, 35, 65, 90], "f4"), np.rint(values).astype(int), mode="clip")
    return values * np.float32(100 if unit == "fraction" else 1)


def check_trees(metres: Values, unit: str, refuse: Refuse) -> None:
    """For heights whose unit the scenario does not give. They have been read as being in `unit`."""
    if len(trees := metres[metres > 0]) == 0:
        return
    if np.percentile(trees, 99) <= 6:
        refuse(
            f'has hardly a tree over 6 m if it is in "{unit}"; set canopy_height_unit = "m", or "{unit}" if it is so'
        )
    if np.percentile(trees, 90) > TALLEST_STAND_M:
        refuse(f'has many trees over 75 m if it is in "{unit}"; set canopy_height_unit to the unit that it has')
