"""How well a run kept its pace, from the timing client's result alone."""

from .. import figures
from ..figures import LAST_STARTUP_TICK, LATE_GAP_MS
from .plan import WORKER_IDS_PER_MACHINE

UNBALANCED_RATIO, UNBALANCED_ABOVE_MS = 2, 10
# After a fault, the lag at the first of these times is compared with that at the second.
LAG_TREND_S = (20, 25)
WORKERS_SHOWN = 3

PACE_COLUMNS = {
    "gap p50/p99/max, ms": "{gap_ms[all][p50]:.0f} / {gap_ms[all][p99]:.0f} / {gap_ms[all][max]:.0f}",
    "gaps over 200 ms": "{gap_ms[all][late]}",
    "worst/final lag, ms": "{lag_ms[max]:.0f} / {final_lag_ms:.0f}",
    "oldest saved, s": "{oldest_saved_s:.1f}",
    "rollbacks": "{rollbacks}",
    "named slow": "{slow_names}",
    "evicted": "{evicted_names}",
    "query p50/p99, ms": "{queries[latency_ms][p50]:.0f} / {queries[latency_ms][p99]:.0f}",
    "failed queries": "{failed_queries}",
    "moved/peak state, all/unforced": "{moved_over_peak_state:.2f} / {unforced_over_peak_state:.2f}",
    "longest imbalance, ticks": "{longest_imbalance}",
}
FAULT_COLUMNS = {
    "fault at tick": "{fault[tick]}",
    "cells then": "{fault[cells]:,}",
    "worst gap after it, ms": "{fault[worst_gap_ms]:.0f}",
    "last late gap after, s": "{fault[last_late_s]:.1f} of {fault[observed_s]:.1f}",
    "lag after 20 and 25 s, ms": "{fault[lag_ms][0]:.0f} to {fault[lag_ms][1]:.0f}, {fault[lag_trend]}",
    "oldest saved after it, s": "{fault[oldest_saved_s]:.1f}",
}


def cell(form, source):
    """A dash if a figure that it names is missing."""
    try:
        return form.format(**source)
    except (KeyError, TypeError):
        return "-"


def has_figures(client):
    """A run that was cut off has figures as far as it got. One with a wrong tick has none."""
    return not client["totals"]["wrong"] and len(client["ticks"]) > LAST_STARTUP_TICK + 1


def longest_imbalance(ticks):
    """The most consecutive ticks after tick 30 in which the busiest worker took over twice a median of over 10 ms."""
    longest = length = 0
    for tick in ticks[LAST_STARTUP_TICK + 2 :]:
        busy = tick.get("busy_ms")
        unbalanced = busy and busy["median"] > UNBALANCED_ABOVE_MS and busy["max"] > UNBALANCED_RATIO * busy["median"]
        length = length + 1 if unbalanced else 0
        longest = max(longest, length)
    return longest


def after_fault(ticks, unix_s, period_ms):
    """From annotated records. None unless the fault came while they did."""
    if not ticks[0]["unix_s"] <= unix_s < ticks[-1]["unix_s"]:
        return None
    after = [tick for tick in ticks if tick["unix_s"] > unix_s]
    found = {
        "unix_s": unix_s,
        "tick": after[0]["tick"] - 1,
        "cells": after[0]["cells"],
        "observed_s": after[-1]["unix_s"] - unix_s,
        "worst_gap_ms": max(tick["gap_ms"] for tick in after),
        "last_late_s": max((tick["unix_s"] - unix_s for tick in after if tick["gap_ms"] > LATE_GAP_MS), default=0),
        "oldest_saved_s": max(tick["saved_age_s"] for tick in after),
    }
    if period_ms and found["observed_s"] >= LAG_TREND_S[1]:
        first, second = (next(tick["lag_ms"] for tick in after if tick["unix_s"] - unix_s >= s) for s in LAG_TREND_S)
        trend = "caught up" if second < period_ms else "shrinking" if second < first else "NOT shrinking"
        found.update(lag_ms=[first, second], lag_trend=trend)
    return found


def names(machines):
    return " ".join(machines[:6]) + f" and {len(machines) - 6} more" * (len(machines) > 6) or "none"


def of_run(client, fault_times=()):
    """A Unix time in `fault_times` that falls within the run takes the place of the time of the run's own fault."""
    run, ticks, queries = client["run"], client["ticks"], client["queries"]
    found = figures.of_cluster(ticks, run["tick_ms"], run["cell_bytes"], [], [])
    named = [slow for status in client["statuses"] for slow in status["slow_machines"] or ()]
    slow = sorted({each["machine"] for each in named})
    evicted = sorted({each["machine"] for each in named if each["share"] == 0})
    unforced = found["moved_bytes"] - client.get("moved_by_reason", {}).get("requested", 0)
    times = [*fault_times, *([client["fault"]["unix_s"]] if client["fault"] else [])]
    return {
        **found,
        "first_tick_s": ticks[0]["at_s"],
        "final_lag_ms": ticks[-1].get("lag_ms"),
        "slow_machines": slow,
        "slow_names": names(slow),
        "evicted": evicted,
        "evicted_names": names(evicted),
        "queries": queries,
        **({"failed_queries": sum(queries["errors"].values()) + queries["went_back"]} if queries else {}),
        "unforced_over_peak_state": unforced / max(1, found["peak_state_bytes"]),
        "longest_imbalance": longest_imbalance(ticks),
        "fault": next(filter(None, (after_fault(ticks, each, run["tick_ms"]) for each in times)), None),
    }


def in_words(found):
    cells = {name: cell(form, found) for name, form in {**PACE_COLUMNS, **FAULT_COLUMNS}.items()}
    return [f"{name}: {text}" for name, text in cells.items() if text != "-"]


def longest_in_tick(client, tick):
    """Lines on the workers that stepped and waited for longest, if the tick has a trace."""
    traces = client["traces"]
    workers = [dict(zip(traces["columns"], row)) for row in traces["rows"].get(str(tick), ())]
    for worker in workers:
        worker["host"] = client["members"][worker["worker"] // WORKER_IDS_PER_MACHINE]
        worker["waited_for"] = worker["waited_for"] or "no known reason"
    forms = {
        "step": "{worker} ({host}) {step_ms} ms, {busy_ms} busy, {cells:,} cells",
        "wait": "{worker} ({host}) {wait_ms} ms for {waited_for}",
    }
    for kind, form in forms.items() if workers else ():
        longest = sorted(workers, key=lambda worker: -worker[f"{kind}_ms"])[:WORKERS_SHOWN]
        yield f"  {kind}s of tick {tick}: " + "; ".join(form.format(**worker) for worker in longest)


def late_gaps(client):
    """Lines that explain each late gap. of_run() must have annotated the records."""
    # A client gets each tick once, so of a tick that was computed again it has timed the earliest.
    slow_ticks = {slow["tick"]: slow for slow in sorted(client["slow_ticks"], key=lambda slow: -slow["generation"])}
    for record in client["ticks"][LAST_STARTUP_TICK + 1 :]:
        if record["gap_ms"] <= LATE_GAP_MS:
            continue
        tick, slow = record["tick"], slow_ticks.get(record["tick"])
        why = f"{slow['gap_ms']:.0f} ms at the gateway; {slow['why']}" if slow else "the gateway does not call it slow"
        during = ", checkpointing" * bool(record.get("checkpointing")) + ", moving" * bool(record["moved_bytes"])
        during += ", while a trace was fetched" * bool({tick - 1, tick - 2} & set(client["traces_fetched_in_ticks"]))
        yield f"tick {tick}, {record['gap_ms']:.0f} ms{during}: {why}"
        yield from longest_in_tick(client, tick - 1)
        yield from longest_in_tick(client, tick)
