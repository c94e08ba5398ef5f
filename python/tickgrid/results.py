"""The folder that `export`, `forecast`, `ensemble` or `merge` has written, as xarray Datasets."""

from __future__ import annotations

import codecs
import csv
import json
import os
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from .earth import coordinates_on, raster_of

ARRIVAL = re.compile(r"arrival(_earliest|_p\d+)?_s")
# These are the same in every row of places.csv.
FACTS = ("time_s", "time", "cut_off", "weather_ran_out_s")


@dataclass(frozen=True)
class Results:
    """`cells` has a variable for each raster, `places` one for each column of places.csv, and `members` one for each
    of members.csv. Each is None if there is no such file."""

    folder: Path
    cells: Any
    places: Any
    members: Any


def columns_of(path: Path) -> dict[str, list[str]]:
    with open(path, encoding="utf-8-sig", newline="") as file:
        headings, *rows = csv.reader(file)
    return dict(zip(headings, map(list, zip(*rows))))


def facts_in(texts: dict[str, str]) -> dict[str, Any]:
    return {
        key: int(text) if key == "tick" else float(text) if key.endswith("_s") else text for key, text in texts.items()
    }


def read_cells(paths: list[Path]) -> Any:
    import rasterio  # Both are slow to load, and needed only here.
    import xarray

    variables = {}
    for path in paths:
        with rasterio.open(path) as raster:
            unit, corner, shape, crs = raster.units[0] or "", raster.transform, raster.shape, raster.crs
            variable = raster_of(raster.read(1), unit, True, unit == "s" and bool(ARRIVAL.fullmatch(path.stem)))
            facts = facts_in({key: text for key, text in raster.tags().items() if key != "AREA_OR_POINT"})
            variable[2].update(facts, long_name=raster.descriptions[0])
            variables[path.stem] = variable
    place = {"crs": crs.to_wkt(), "west_m": corner.c, "north_m": corner.f, "cell_m": corner.a}
    coordinates = coordinates_on(place, np.arange(shape[1]), np.arange(shape[0]))
    del coordinates["column"], coordinates["row"]  # An export may have been sampled.
    latest = max((attributes for *_, attributes in variables.values()), key=lambda own: own.get("time_s", 0))
    shared = {key: value for key, value in latest.items() if key not in ("units", "grid_mapping", "long_name")}
    return xarray.Dataset(variables, coordinates, shared | {"crs": crs.to_string()})


def read_places(path: Path) -> Any:
    import xarray

    columns = columns_of(path)
    # The apostrophe keeps a spreadsheet from running the name as a formula.
    names = [re.sub(r"^'(?=[\s']*[-=+@])", "", name) for name in columns.pop("name")]
    facts = facts_in({key: columns.pop(key)[0] for key in FACTS if key in columns})
    variables = {}
    for key, texts in columns.items():
        if key.startswith("arrival") and not key.endswith("_s"):
            variables[key] = "place", np.array([text.rstrip("Z") or "NaT" for text in texts], "datetime64[ns]")
        else:
            variables[key] = "place", np.array([text or "nan" for text in texts], "f4" if key.endswith("_s") else "f8")
    degrees = {key: variables.pop(key) for key in ("longitude", "latitude")}
    return xarray.Dataset(variables, {"place": np.array(names, object), **degrees}, facts)


def read_members(path: Path) -> Any:
    import xarray

    def values_of(texts: list[str]) -> Any:
        if all(re.fullmatch("[0-9a-f]{16}", text) for text in texts):
            return np.array(texts, object)
        return np.array(json.loads(f"[{','.join(texts)}]"))

    return xarray.Dataset({key: ("member", values_of(texts)) for key, texts in columns_of(path).items()})


def open_results(folder: str | os.PathLike[str]) -> Results:
    """Reads all of it into memory. An arrival is NaN, or NaT, where there is none."""
    folder = Path(folder)
    rasters, places, members = sorted(folder.glob("*.tif")), folder / "places.csv", folder / "members.csv"
    if not rasters and not members.exists():
        raise FileNotFoundError(f"{folder} has no results; the folder of a part has none until it is merged")
    has_odds = places.exists() and places.read_bytes().removeprefix(codecs.BOM_UTF8).startswith(b"name,odds,")
    return Results(
        folder,
        read_cells(rasters) if rasters else None,
        read_places(places) if has_odds else None,
        read_members(members) if members.exists() else None,
    )
