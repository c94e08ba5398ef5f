"""What keeps a Dataset's place on the Earth, in the CF conventions that GDAL reads."""

from typing import Any

import numpy as np

GRID_MAPPING = "spatial_ref"


def coordinates_on(place: dict[str, Any], columns: Any, rows: Any) -> dict[str, Any]:
    """For these cells of a model's `place`."""
    cell_m, crs = place["cell_m"], place["crs"]
    x, y = place["west_m"] + (columns + 0.5) * cell_m, place["north_m"] - (rows + 0.5) * cell_m
    # GDAL takes only WKT from the first two, and a name such as EPSG:32611 only from the last.
    names = {"crs_wkt": crs, "spatial_ref": crs} if "[" in crs else {"srid": crs}
    return {
        "x": ("x", x, {"units": "m", "standard_name": "projection_x_coordinate", "axis": "X"}),
        "y": ("y", y, {"units": "m", "standard_name": "projection_y_coordinate", "axis": "Y"}),
        "column": ("x", columns),
        "row": ("y", rows),
        GRID_MAPPING: ((), 0, names),
    }


def raster_of(values: Any, unit: str, is_placed: bool, is_arrival: bool = False) -> tuple[Any, ...]:
    """A variable of a Dataset. An arrival is NaN where nothing has arrived, and not 0."""
    if is_arrival:
        values = np.where(values == 0, np.float32("nan"), values)
    attributes = ({"units": unit} if unit else {}) | ({"grid_mapping": GRID_MAPPING} if is_placed else {})
    return ("y", "x"), values, attributes
