"""What faults cost, from annotated tick records that carry `unix_s`, and from what monitors.py keeps."""

import math
from typing import Optional

from .documents import Document, SentInput
from .figures import LAST_STARTUP_TICK, LATE_GAP_MS, spread

LONG_GAP_MS = 150
SOON_S = 10
# After a fault, the lag at the first of these times is compared with that at the second.
LAG_TREND_S = (20, 25)
# Faults that are closer together than this count as simultaneous.
TOGETHER_S = 1


def after_fault(
    ticks: list[Document], unix_s: float, period_ms: float, next_fault_s: float = math.inf
) -> Optional[Document]:
    """The figures of the gaps that end after this fault, and begin before the next. None unless it came in the run."""
    if not ticks[0]["unix_s"] <= unix_s < ticks[-1]["unix_s"]:
        return None

    def gaps_until(end_s: float) -> list[Document]:
        pairs = zip(ticks, ticks[1:])
        return [tick for before, tick in pairs if tick["unix_s"] > unix_s and before["unix_s"] < end_s]

    after = gaps_until(next_fault_s)
    found = {
        "unix_s": unix_s,
        "tick": after[0]["tick"] - 1,
        "cells": after[0]["cells"],
        "observed_s": after[-1]["unix_s"] - unix_s,
        "worst_gap_soon_ms": max(tick["gap_ms"] for tick in gaps_until(unix_s + SOON_S)),
        "worst_gap_ms": max(tick["gap_ms"] for tick in after),
        "last_late_s": max((tick["unix_s"] - unix_s for tick in after if tick["gap_ms"] > LATE_GAP_MS), default=0),
        "oldest_saved_s": max(tick["saved_age_s"] for tick in after),
        "rollbacks": after[-1]["generation"] - ticks[after[0]["tick"] - 1 - ticks[0]["tick"]]["generation"],
    }
    if period_ms and found["observed_s"] >= LAG_TREND_S[1]:
        first, second = (next(tick["lag_ms"] for tick in after if tick["unix_s"] - unix_s >= s) for s in LAG_TREND_S)
        trend = "caught up" if second < period_ms else "shrinking" if second < first else "NOT shrinking"
        found.update(lag_ms=[first, second], lag_trend=trend)
    return found


def protection_after(changes: list[Document], unix_s: float, next_fault_s: float) -> Document:
    """The most shards that were unprotected before the next fault, and how long after this one none was any more."""
    before = [change for change in changes if change["unix_s"] <= unix_s][-1:]
    during = before + [change for change in changes if unix_s < change["unix_s"] < next_fault_s]
    if not (exposed := [change for change in during if change["unprotected_shards"]]):
        return {"most_unprotected": 0, "protection": "kept"}
    later = (change for change in changes if change["unix_s"] > exposed[-1]["unix_s"])
    back_s = next((change["unix_s"] - unix_s for change in later if not change["unprotected_shards"]), None)
    return {
        "most_unprotected": max(change["unprotected_shards"] for change in exposed),
        "protected_after_s": back_s,
        "protection": "NEVER back" if back_s is None else f"back after {back_s:.1f} s",
    }


def unprotected_in_quiet(changes: list[Document], first_fault_s: float) -> Optional[int]:
    """The most shards that were unprotected from the end of start-up until the first fault."""
    quiet = [change for change in changes if change["unix_s"] < first_fault_s]
    at_start = [change for change in quiet if change["tick"] <= LAST_STARTUP_TICK + 1][-1:]
    later = [change for change in quiet if change["tick"] > LAST_STARTUP_TICK + 1]
    return max((change["unprotected_shards"] for change in at_start + later), default=None)


def input_delays(ticks: list[Document], inputs: list[SentInput]) -> list[tuple[float, float]]:
    """(when it was sent, the milliseconds until its tick arrived) for each input that showed."""
    arrivals = {tick["tick"]: tick["unix_s"] for tick in ticks}
    return [(sent_s, (arrivals[tick] - sent_s) * 1000) for sent_s, tick in inputs if tick in arrivals]


def of_run(
    ticks: list[Document], period_ms: float, faults: list[Document], changes: list[Document], inputs: list[SentInput]
) -> Document:
    """A fault is {"what", "victims", "unix_s"}. Those that came outside the run are left out."""
    faults = [fault for fault in faults if ticks[0]["unix_s"] <= fault["unix_s"] < ticks[-1]["unix_s"]]
    faults.sort(key=lambda fault: fault["unix_s"])
    delays, found = input_delays(ticks, inputs), []
    for fault in faults:
        began_s = fault["unix_s"]
        end_s = min((other["unix_s"] for other in faults if other["unix_s"] > began_s + TOGETHER_S), default=math.inf)
        # An input that was on its way when the fault came belongs to it too.
        met = [delay for sent_s, delay in delays if sent_s + delay / 1000 > began_s and sent_s < end_s]
        figures = after_fault(ticks, began_s, period_ms, end_s)
        assert figures is not None
        figures.update(protection_after(changes, began_s, end_s))
        found.append({**fault, **figures, "worst_input_delay_ms": max(met, default=None)})
    first_fault_s = faults[0]["unix_s"] if faults else math.inf
    return {
        "faults": found,
        "long_gaps": [
            {key: tick[key] for key in ("tick", "unix_s", "gap_ms")}
            for tick in ticks[1:]
            if tick["tick"] > LAST_STARTUP_TICK and tick["gap_ms"] > LONG_GAP_MS
        ],
        "protection": changes,
        "unprotected_before_faults": unprotected_in_quiet(changes, first_fault_s),
        "input_delay_ms": spread([delay for sent_s, delay in delays if sent_s + delay / 1000 <= first_fault_s]),
        "inputs_unseen": len(inputs) - len(delays),
    }


def describe_gap(gap: Document) -> str:
    return f"{gap['gap_ms']:.0f} ms before tick {gap['tick']}, which came at Unix time {gap['unix_s']:.3f}"


def describe_protection(changes: list[Document]) -> str:
    return ", ".join(f"{change['unprotected_shards']} from tick {change['tick']}" for change in changes) or "unknown"
