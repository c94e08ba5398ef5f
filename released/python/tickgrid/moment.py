"""The simulated time that a tick shows."""

from datetime import datetime, timedelta
from typing import Any


def moment_after(model: dict[str, Any], ticks: int) -> dict[str, Any]:
    """`time_s` if the model simulates time, with the dates `time` and `start` if the run has them."""
    return moment_at(model, ticks * model["tick_s"]) if model["tick_s"] else {}


def moment_at(model: dict[str, Any], time_s: float) -> dict[str, Any]:
    if not (start := model.get("start")):
        return {"time_s": time_s}
    shown = datetime.fromisoformat(start.rstrip("Z")) + timedelta(seconds=time_s)
    return {"time_s": time_s, "time": shown.isoformat() + "Z" * start.endswith("Z"), "start": start}
