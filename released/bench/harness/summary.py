"""A run's figures, for people."""

from .aftermath import SOON_S, describe_gap, describe_protection
from .figures import BUSY_ENOUGH_MS, LATE_GAP_MS, WELL_BALANCED
from .usage import MIB


def percentiles(spread):
    return f"p50 {spread['p50']:.1f}  p99 {spread['p99']:.1f}  max {spread['max']:.1f} ms"


def verdict(totals):
    if totals["wrong"]:
        return f"WRONG in {len(totals['wrong'])} ticks, first in {totals['wrong'][0]}: no figure counts"
    if not totals["checked"]:
        return "NOT CHECKED: no figure counts"
    return f"right in {totals['checked']} of {totals['seen']} ticks, all that {totals['against']} has"


def timing_rows(figures):
    gaps = figures["gap_ms"]
    yield "finish", "{:.2f} s from tick {} to {}".format(figures["finish_s"], *figures["timed_ticks"])
    for kind in ("all", "move", "checkpoint", "quiet", "start-up"):
        if some := gaps[kind]:
            yield f"gap, {kind}", f"{percentiles(some)}; {some['late']} of {some['count']} over {LATE_GAP_MS}"
    yield "worst gaps", ", ".join(
        " ".join([f"{gap['gap_ms']:.0f} at {gap['tick']}", *gap["during"]]) for gap in gaps["worst"]
    )
    if figures["lag_ms"]:
        yield "lag", percentiles(figures["lag_ms"])


def work_rows(figures):
    if balance := figures["balance"]:
        yield "balance", (
            f"{balance['overall']:.3f}x = {balance['busiest_total_s']:.2f} s busiest / {balance['mean_total_s']:.2f} s"
            f" mean; longest {balance['busiest_ms']:.1f} ms"
        )
        if loaded := balance["loaded"]:
            yield f"  over {BUSY_ENOUGH_MS} ms", (
                f"p50 {loaded['p50']:.3f}x  p95 {loaded['p95']:.3f}x;"
                f" {balance['loaded_share_within']:.1%} of {loaded['count']} ticks within {WELL_BALANCED}x"
            )
    yield "moves", (
        f"{figures['moved_bytes'] / MIB:.0f} MiB = {figures['moved_over_peak_state']:.2f}x the peak state"
        f" of {figures['peak_state_bytes'] / MIB:.0f} MiB; {figures['epochs']} epochs"
    )
    yield "peak", f"{figures['peak_cells']:,} cells, {figures['peak_cross_worker']:,} cross-worker messages a tick"
    yield "saving", (
        f"{figures['checkpoints']} checkpoints; saved tick up to {figures['oldest_saved_s']:.1f} s old;"
        f" {figures['rollbacks']} rollbacks"
    )
    for role, used in figures["usage"].items():
        yield role, f"{used['cpu_s']:.1f} CPU s; peak {used['peak_mib_one']:.0f} MiB, {used['peak_mib_all']:.0f} in all"


def fault_rows(figures):
    for fault in figures["faults"]:
        delay = f"; inputs took up to {fault['worst_input_delay_ms']:.0f} ms" if fault["worst_input_delay_ms"] else ""
        yield "fault", (
            f"{fault['what']} ({' '.join(fault['victims'])}) at tick {fault['tick']}:"
            f" worst gap in {SOON_S} s {fault['worst_gap_soon_ms']:.0f} ms; {fault['rollbacks']} rollbacks;"
            f" protection {fault['protection']}{delay}"
        )
    for what in figures["faults_missed"]:
        yield "fault", f"{what}: NEVER STRUCK"
    if any(change["unprotected_shards"] for change in figures["protection"]):
        yield "unprotected", describe_protection(figures["protection"])
    for gap in figures["long_gaps"] if figures["faults"] else ():
        yield "long gap", describe_gap(gap)


def client_rows(figures):
    for slow in sorted(figures["slow_ticks"], key=lambda slow: -slow["gap_ms"])[:3]:
        yield "slow tick", f"{slow['tick']}, {slow['gap_ms']:.0f} ms: {slow['why']}"
    for event in figures["events"]:
        if "gap_ms" in event:
            recovery = f"; recovered in {event['recovery_s']:.2f} s" if event["action"] == "kill" else ""
            if event["action"] == "drain":
                recovery = f"; gone in {event['drain_s']:.2f} s" if event["drain_s"] else "; never gone"
            what = f"{event['subject']} at tick {event['tick']}"
            yield event["action"], f"{what}: longest gap {event['gap_ms']:.0f} ms{recovery}"
    if figures["input_delay_ms"]:
        yield "input delay", f"{percentiles(figures['input_delay_ms'])} of {figures['input_delay_ms']['count']}"
    if figures["inputs_unseen"]:
        yield "inputs", f"{figures['inputs_unseen']} NEVER SHOWED"
    if queries := figures["queries"]:
        latency = percentiles(queries["latency_ms"]) if queries["latency_ms"] else "none answered"
        yield "queries", (
            f"{latency}; {queries['answered_per_s']:.0f}/s; errors {queries['errors'] or 0};"
            f" {queries['went_back']} went back"
        )
        yield "  p99 by kind", ", ".join(f"{kind} {some['p99']:.0f}" for kind, some in queries["by_kind"].items())
        phases = queries["phases"]
        yield "  p90 / p99", ", ".join(f"{phase} {ms}" for phase, ms in phases["p90_p99_within_ms"].items())
        yield "  rebound", ", ".join(f"{cause} {count}" for cause, count in phases["rebound"].items())


def summary(title, figures):
    rows = [*timing_rows(figures), *work_rows(figures), *client_rows(figures), *fault_rows(figures)]
    rows.append(("totals", verdict(figures["totals"])))
    return "\n".join([title, *(f"  {name:<16}{text}" for name, text in rows)])
