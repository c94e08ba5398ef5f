"""A named place's history, as a table."""

from typing import Any

import numpy as np

from .moment import moment_at


def table_of(history: dict[str, Any], model: dict[str, Any]) -> Any:
    """Smoke shows the moment at which its tick began."""
    import xarray  # Slow to load, and needed only here.

    ticks = np.arange(history["tick"] + 1)
    coordinates: dict[str, Any] = {"tick": ticks}
    if model["tick_s"]:
        coordinates["time_s"] = ("tick", ticks * model["tick_s"], {"units": "s"})
    variables = {
        field["name"]: ("tick", np.array(history[field["name"]], field["type"]), {"units": field["unit"]})
        for field in model["fields"]
        if isinstance(history.get(field["name"]), list)
    }
    attributes = {key: history[key] for key in ("name", "x", "y", "arrival_s")}
    if model["tick_s"] and (start := model.get("start")):
        since = np.rint(ticks * model["tick_s"] * 1000).astype("timedelta64[ms]")
        coordinates["time"] = ("tick", np.datetime64(start.rstrip("Z"), "ns") + since)
        arrival_s = history["arrival_s"]
        attributes |= {"start": start, "arrival": None if arrival_s is None else moment_at(model, arrival_s)["time"]}
    return xarray.Dataset(variables, coordinates, attributes)
