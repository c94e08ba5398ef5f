"""Finds where a landscape's data ends short of its sides, so that an export can say when a fire is cut off there."""

import numpy as np
from numpy.typing import NDArray
from osgeo import gdal, gdal_array

Mask = NDArray[np.bool_]

# A smaller gap that is away from the sides is a pond or a flaw, and the fire goes round it.
FEWEST_PLOTS = 1024
MOST_BOXES = 20_000


def margins_of(unmapped: Mask) -> Mask:
    # The frame joins the gaps that touch a side, and its last rows make it large enough to be kept.
    rows, columns = unmapped.shape
    framed = np.pad(unmapped, [(1, 1 + FEWEST_PLOTS // columns), (1, 1)], constant_values=True).astype("u1")
    raster = gdal_array.OpenArray(framed)
    gdal.SieveFilter(raster.GetRasterBand(1), None, raster.GetRasterBand(1), FEWEST_PLOTS, 8)
    kept: Mask = raster.ReadAsArray(1, 1, columns, rows) == 1
    return kept & unmapped


def boxes_of(mask: Mask) -> list[list[int]]:
    """Each is x, y, width and height. If it is too ragged for that, they take in some plots around it too."""
    rows, columns = np.nonzero(np.diff(mask, prepend=False, append=False))
    boxes: list[list[int]] = []
    by_next_run: dict[tuple[int, int, int], list[int]] = {}
    for y, west, east in zip(rows[::2].tolist(), columns[::2].tolist(), columns[1::2].tolist()):
        if not (box := by_next_run.pop((y, west, east), None)):
            boxes.append(box := [west, y, east - west, 0])
        box[3] += 1
        by_next_run[y + 1, west, east] = box
        if len(boxes) > MOST_BOXES:
            return coarser_boxes_of(mask)
    return boxes


def coarser_boxes_of(mask: Mask) -> list[list[int]]:
    for axis in (0, 1):
        mask = np.logical_or.reduceat(mask, np.arange(0, mask.shape[axis], 2), axis)
    return [[2 * number for number in box] for box in boxes_of(mask)]
