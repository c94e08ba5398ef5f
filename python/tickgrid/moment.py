"""The simulated time that a tick shows."""

from datetime import datetime, timedelta
from typing import Any


def moment_after(model: dict[str, Any], ticks: int) -> dict[str, Any]:
    """`time_s` if the model simulates time, with the dates `time` and `start` if the run has them."""
    if not model["tick_s"]:
        return {}
    time_s, start = ticks * model["tick_s"], model.get("start")
    if not start:
        return {"time_s": time_s}
    shown = datetime.fromisoformat(start.rstrip("Z")) + timedelta(seconds=time_s)
    return {"time_s": time_s, "time": shown.isoformat() + "Z" * start.endswith("Z"), "start": start}
