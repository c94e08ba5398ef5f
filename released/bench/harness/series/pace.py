"""How well a run kept its pace, from the timing client's result alone."""

from .. import aftermath, figures
from ..figures import LAST_STARTUP_TICK, LATE_GAP_MS
from .plan import WORKER_IDS_PER_MACHINE

UNBALANCED_RATIO, UNBALANCED_ABOVE_MS = 2, 10
WORKERS_SHOWN = 3

PACE_COLUMNS = {
    "gap p50/p99/max, ms": "{gap_ms[all][p50]:.0f} / {gap_ms[all][p99]:.0f} / {gap_ms[all][max]:.0f}",
    "gaps over 200 ms": "{gap_ms[all][late]}",
    "worst/final lag, ms": "{lag_ms[max]:.0f} / {final_lag_ms:.0f}",
    "oldest saved, s": "{oldest_saved_s:.1f}",
    "rollbacks": "{rollbacks}",
    "unprotected before faults": "{unprotected_before_faults:d}",
    "input delay p50/max before faults, ms": "{input_delay_ms[p50]:.0f} / {input_delay_ms[max]:.0f}",
    "named slow": "{slow_names}",
    "evicted": "{evicted_names}",
    "query p50/p99, ms": "{queries[latency_ms][p50]:.0f} / {queries[latency_ms][p99]:.0f}",
    "failed queries": "{failed_queries}",
    "moved/peak state, all/unforced": "{moved_over_peak_state:.2f} / {unforced_over_peak_state:.2f}",
    "longest imbalance, ticks": "{longest_imbalance}",
}
FAULT_COLUMNS = {
    "fault": "{what}",
    "victims": "{victim_names}",
    "at tick": "{tick}",
    "Unix time": "{unix_s:.3f}",
    "cells then": "{cells:,}",
    f"worst gap in {aftermath.SOON_S} s, ms": "{worst_gap_soon_ms:.0f}",
    "until the next fault, ms": "{worst_gap_ms:.0f}",
    "last late gap after, s": "{last_late_s:.1f} of {observed_s:.1f}",
    "rollbacks": "{rollbacks}",
    "most unprotected": "{most_unprotected}",
    "protection": "{protection}",
    "worst input delay, ms": "{worst_input_delay_ms:.0f}",
    "lag after 20 and 25 s, ms": "{lag_ms[0]:.0f} to {lag_ms[1]:.0f}, {lag_trend}",
    "oldest saved, s": "{oldest_saved_s:.1f}",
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


def names(machines):
    return " ".join(machines[:6]) + f" and {len(machines) - 6} more" * (len(machines) > 6) or "none"


def of_run(client, fault_times=()):
    """`fault_times` are the Unix times of faults from outside. Those that fall within the run count as its own."""
    run, ticks, queries = client["run"], client["ticks"], client["queries"]
    found = figures.of_cluster(ticks, run["tick_ms"], run["cell_bytes"], [])
    named = [slow for status in client["statuses"] for slow in status["slow_machines"] or ()]
    slow = sorted({each["machine"] for each in named})
    evicted = sorted({each["machine"] for each in named if each["share"] == 0})
    unforced = found["moved_bytes"] - client.get("moved_by_reason", {}).get("requested", 0)
    faults = client["faults"] + [{"what": "from outside", "victims": [], "unix_s": unix_s} for unix_s in fault_times]
    faults = [{**fault, "victim_names": names(fault["victims"]) if fault["victims"] else "-"} for fault in faults]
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
        **aftermath.of_run(ticks, run["tick_ms"], faults, client["protection"], client["inputs"]),
    }


def in_words(found):
    cells = {name: cell(form, found) for name, form in PACE_COLUMNS.items()}
    words = [f"{name}: {text}" for name, text in cells.items() if text != "-"]
    words += [f"{found['inputs_unseen']} inputs NEVER SHOWED"] * bool(found["inputs_unseen"])
    form = "{what} at tick {tick}: worst gap {worst_gap_ms:.0f} ms, protection {protection}"
    return words + [form.format(**fault) for fault in found["faults"]]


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
