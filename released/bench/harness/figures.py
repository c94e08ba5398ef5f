"""The figures of docs/internals/benchmarking.md, from tick records that carry `at_s`, the time of their arrival."""

import math

LAST_STARTUP_TICK = 29
LATE_GAP_MS = 200
BUSY_ENOUGH_MS = 20
WELL_BALANCED = 1.15
# Ticks that were in flight still arrive after a fault, so the outage is the longest gap among this many.
TICKS_AFTER_AN_EVENT = 100


def spread(values):
    ordered = sorted(values)
    if not ordered:
        return None
    ranks = {f"p{percent}": ordered[math.ceil(len(ordered) * percent / 100) - 1] for percent in (50, 95, 99)}
    return {"count": len(ordered), **ranks, "max": ordered[-1]}


def annotate(ticks, period_ms):
    """Adds `gap_ms`, `saved_age_s` and, in a paced run, `lag_ms` to consecutive records."""
    arrivals = {tick["tick"]: tick["at_s"] for tick in ticks}
    # A client cannot see the schedule's start. No tick comes early, so the most punctual one stands for it.
    start_ms = min(tick["at_s"] * 1000 - tick["tick"] * period_ms for tick in ticks)
    for before, tick in zip(ticks, ticks[1:]):
        tick["gap_ms"] = (tick["at_s"] - before["at_s"]) * 1000
        tick["saved_age_s"] = tick["at_s"] - arrivals.get(tick.get("saved_tick"), ticks[0]["at_s"])
        if period_ms:
            tick["lag_ms"] = tick["at_s"] * 1000 - tick["tick"] * period_ms - start_ms


def gaps(ticks):
    values = [tick["gap_ms"] for tick in ticks]
    return {**spread(values), "late": sum(gap > LATE_GAP_MS for gap in values)} if values else None


def gap_figures(startup, steady):
    # A tick's moved tiles are awaited by the next one.
    shipping = {tick["tick"] + after for tick in startup + steady if tick.get("moved_bytes") for after in (0, 1)}

    def causes(tick):
        return ["move"] * (tick["tick"] in shipping) + ["checkpoint"] * bool(tick.get("checkpointing"))

    worst = sorted(steady, key=lambda tick: -tick["gap_ms"])[:5]
    return {
        "all": gaps(steady),
        "move": gaps([tick for tick in steady if "move" in causes(tick)]),
        "checkpoint": gaps([tick for tick in steady if "checkpoint" in causes(tick)]),
        "quiet": gaps([tick for tick in steady if not causes(tick)]),
        "start-up": gaps(startup),
        "worst": [{"tick": tick["tick"], "gap_ms": tick["gap_ms"], "during": causes(tick)} for tick in worst],
    }


def balance(ticks):
    times = [tick["busy_ms"] for tick in ticks if tick.get("busy_ms", {}).get("mean")]
    if not times:
        return None
    loaded = [busy["max"] / busy["mean"] for busy in times if busy["median"] >= BUSY_ENOUGH_MS]
    return {
        "overall": sum(busy["max"] for busy in times) / sum(busy["mean"] for busy in times),
        "busiest_ms": max(busy["max"] for busy in times),
        "busiest_total_s": sum(busy["max"] for busy in times) / 1000,
        "mean_total_s": sum(busy["mean"] for busy in times) / 1000,
        "loaded": spread(loaded),
        "loaded_share_within": sum(ratio <= WELL_BALANCED for ratio in loaded) / len(loaded) if loaded else None,
    }


def aftermath(event, ticks):
    """An event, with the longest gap soon after it and the time from it to that gap's end."""
    following = [tick for tick in ticks if tick["at_s"] > event["at_s"]][:TICKS_AFTER_AN_EVENT]
    if not following:
        return event
    resumed = max(following, key=lambda tick: tick["gap_ms"])
    drained = {"drain_s": drain_s(event, ticks)} if event.get("action") == "drain" else {}
    return {**event, **drained, "gap_ms": resumed["gap_ms"], "recovery_s": resumed["at_s"] - event["at_s"]}


def drain_s(event, ticks):
    """From the request to the first tick that a worker fewer stepped, if that came."""
    following = [tick for tick in ticks if tick["at_s"] > event["at_s"]]
    return next((tick["at_s"] - event["at_s"] for tick in following if tick["workers"] < following[0]["workers"]), None)


def timing(ticks, period_ms):
    """The figures that any program's stream of totals allows."""
    annotate(ticks, period_ms)
    startup = [tick for tick in ticks[1:] if tick["tick"] <= LAST_STARTUP_TICK]
    steady = ticks[1 + len(startup) :]
    from_tick = ticks[len(startup)]
    return {
        "timed_ticks": [from_tick["tick"], ticks[-1]["tick"]],
        "finish_s": ticks[-1]["at_s"] - from_tick["at_s"],
        "gap_ms": gap_figures(startup, steady),
        "lag_ms": spread([tick["lag_ms"] for tick in steady]) if period_ms else None,
    }


def of_cluster(ticks, period_ms, cell_bytes, events):
    figures = timing(ticks, period_ms)
    peak_cells = max(tick["totals"].get("cells", 0) for tick in ticks)
    moved_bytes = sum(tick["moved_bytes"] for tick in ticks)
    return {
        **figures,
        "balance": balance([tick for tick in ticks if tick["tick"] > LAST_STARTUP_TICK]),
        "peak_cells": peak_cells,
        "peak_state_bytes": peak_cells * cell_bytes,
        "moved_bytes": moved_bytes,
        "moved_over_peak_state": moved_bytes / max(1, peak_cells * cell_bytes),
        "epochs": len({tick["epoch"] for tick in ticks}),
        "rollbacks": ticks[-1]["generation"] - ticks[0]["generation"],
        "peak_cross_worker": max(tick["messages"]["cross_worker"] for tick in ticks),
        "checkpoints": len({tick["saved_tick"] for tick in ticks} - {None}),
        "oldest_saved_s": max(tick.get("saved_age_s", 0) for tick in ticks),
        "events": [aftermath(event, ticks[1:]) for event in events],
    }
