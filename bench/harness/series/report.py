"""Merges the machines' results into figures, and prints them as Markdown tables."""

import json
import sys
from bisect import bisect_left
from collections import Counter
from pathlib import Path
from statistics import mean, median

from ..aftermath import LONG_GAP_MS, describe_gap, describe_protection
from ..query_phases import PHASES, query_phases
from ..usage import MIB
from . import critical_path, pace, phases
from .client import counts
from .meter import NEIGHBOURS
from .neighbours import neighbours
from .pace import FAULT_COLUMNS, PACE_COLUMNS, cell
from .plan import WORKER_IDS_PER_MACHINE, read_results

# ---- Figures ----


def value_at(samples, at_s, read):
    """Interpolated between the two nearest samples."""
    after = min(max(bisect_left([sample["at_s"] for sample in samples], at_s), 1), len(samples) - 1)
    a, b = samples[after - 1], samples[after]
    return read(a) + (read(b) - read(a)) * min((at_s - a["at_s"]) / max(b["at_s"] - a["at_s"], 1e-9), 1)


def machine_figures(result, number, window, interface, by_table):
    """`window` holds the records of its first and last ticks, and `by_table` each worker's neighbours."""
    samples, (first, last) = result["samples"], window
    seconds, ticks = last["at_s"] - first["at_s"], last["tick"] - first["tick"]

    def growth(read):
        return value_at(samples, last["at_s"], read) - value_at(samples, first["at_s"], read)

    def around(kept):
        """The samples in the window, and the one after it, so that there is one however short the window is."""
        times = [sample["at_s"] for sample in kept]
        return kept[bisect_left(times, first["at_s"]) : bisect_left(times, last["at_s"]) + 1] or kept[-1:]

    found = {"host": result["host"], "connections": max(sample["connections"] for sample in around(samples))}
    for name in ("workers", "user", "kernel", "stolen", "disk"):
        found[f"{name}_cores"] = growth(lambda sample: sample[f"{name}_s"]) / seconds
    found["linked_machines"] = samples[-1].get("linked_machines")
    found["retransmits"] = growth(lambda sample: sample["retransmits"])
    found["workers_peak_mib"] = result["usage"].get("worker", {}).get("peak_mib_all")
    found["others_peak_mib"] = sum(used["peak_mib_all"] for role, used in result["usage"].items() if role != "worker")

    found["interface"] = interface = interface or result["interface"]
    if interface in samples[0]["traffic"]:
        bytes_in, packets_in, bytes_out, packets_out = (
            growth(lambda sample: sample["traffic"][interface][column]) for column in range(4)
        )
        found["packets_out_per_s"] = packets_out / seconds
        found["packets_out_per_tick"], found["packets_in_per_tick"] = packets_out / ticks, packets_in / ticks
        found["mib_out_per_tick"], found["mib_in_per_tick"] = bytes_out / MIB / ticks, bytes_in / MIB / ticks

    if linked := [metrics for metrics in result["metrics"].values() if NEIGHBOURS in metrics]:
        links = [sum(value for name, value in each.items() if name.startswith("tickgrid_links")) for each in linked]
        found["links"] = mean(links)
        found["excess_links"] = max(count - 3 * each[NEIGHBOURS] for count, each in zip(links, linked))

    own = [others for worker, others in by_table.items() if worker // WORKER_IDS_PER_MACHINE == number]
    scraped = around([sample for sample in samples if sample.get("neighbours")])
    each = [count for sample in scraped for count in sample["neighbours"].values()] or [len(others) for others in own]
    if each:
        found["neighbours"], found["most_neighbours"] = mean(each), max(each)
    if own:
        machines = {worker // WORKER_IDS_PER_MACHINE for others in own for worker in others}
        found["neighbour_machines"] = len(machines - {number})
    return found


def window_figures(ticks):
    first, last = ticks[0], ticks[-1]
    found = {
        "window": [first["tick"], last["tick"]],
        "rate": (last["tick"] - first["tick"]) / (last["at_s"] - first["at_s"]),
        "cells": mean(tick["cells"] for tick in ticks),
    }
    if worked := [tick for tick in ticks[1:] if "busy_ms" in tick]:
        found["mean_busy_ms"] = mean(tick["busy_ms"]["mean"] for tick in worked)
        found["max_busy_ms"] = mean(tick["busy_ms"]["max"] for tick in worked)
        found["workers"] = round(median(tick["workers"] for tick in worked))
    return found


def event_sums(hosts):
    sums = Counter()
    for metrics in (metrics for host in hosts for metrics in host["metrics"].values()):
        for name, value in metrics.items():
            if name.startswith("tickgrid_notes_total"):
                sums[name.split('"')[1]] += int(value)
    return sums


def run_figures(client, hosts, options):
    run, ticks = client["run"], client["ticks"]
    found = {key: client[key] for key in ("attempt", "number", "run", "outcome", "totals")}
    answers = [bool(metrics) for host in hosts for metrics in host["metrics"].values()]
    found.update(counts=counts(client), machines=[], heads=[], clients=[], late=[])
    found.update(log_events=event_sums(hosts), scraped=f"{sum(answers)} of {len(answers)}")
    if not pace.has_figures(client):
        return found
    found.update(pace.of_run(client, options.fault_at))
    found["remarks"] = client["notes"] + [f"{host} had vanished by the end" for host in client["vanished"]]
    found["remarks"] += [f"{found['inputs_unseen']} inputs NEVER SHOWED"] * bool(found["inputs_unseen"])
    found["query_phases"] = query_phases([host["gateway_metrics"] for host in hosts if "gateway_metrics" in host])
    found["late"] = list(pace.late_gaps(client))
    found["critical_path"] = critical_path.critical_path(client, hosts)
    first, last = options.window or run["window"] or found["timed_ticks"]
    if len(inside := ticks[first : last + 1]) < 2:
        return found
    found.update(window_figures(inside))
    found["phases"] = phases.phases(hosts, first, last)
    known = "table" in client and run["reach"] is not None
    by_table = neighbours(client["table"]["ranges"], max(run["reach"], 1)) if known else {}
    for host in sorted(hosts, key=lambda host: host["index"]):
        number = None if host["role"] == "client" else client["members"].index(host["host"])
        one = machine_figures(host, number, (inside[0], inside[-1]), options.interface, by_table)
        found[{"client": "clients", "head": "heads", "worker": "machines"}[host["role"]]].append(one)
    found["client_cores"] = max((one["user_cores"] + one["kernel_cores"] for one in found["clients"]), default=None)
    return found


# ---- Tables ----


def table(columns, rows):
    rows = [list(columns), ["---"] * len(columns), *rows]
    widths = [max(len(row[column]) for row in rows) for column in range(len(columns))]
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows)


def title(found):
    run = found["run"]
    replicas = f", {run['replicas']} replicas" if (run["replicas"] or 1) > 1 else ""
    pace = f"{run['tick_ms']} ms" if run["tick_ms"] else "unpaced"
    return f"{run['name']}, {Path(run['scenario']).stem}, {run['machines']} machines{replicas}, {pace}"


def ticks_right(found):
    totals = found["totals"]
    if totals["wrong"]:
        return f"WRONG from tick {totals['wrong'][0]}"
    return f"{totals['checked']} of {totals['seen']}" + ("" if found["counts"] else ", UNFINISHED")


RUN_COLUMNS = {
    "tick 0 after, s": "{first_tick_s:.1f}",
    "tick 29 to end, s": "{finish_s:.2f}",
    "window": "{window[0]}-{window[1]}",
    "ticks/s": "{rate:.2f}",
    "gap p50/p99/max, ms": PACE_COLUMNS["gap p50/p99/max, ms"],
    "checkpoints": "{checkpoints}",
    "oldest saved, s": "{oldest_saved_s:.1f}",
    "workers": "{workers}",
    "mean/busiest, ms": "{mean_busy_ms:.1f} / {max_busy_ms:.1f}",
    "rollbacks": "{rollbacks}",
}
MACHINE_COLUMNS = {
    "neighbours of a worker": ("neighbours", ".1f"),
    "neighbour machines": ("neighbour_machines", ".1f"),
    "linked machines": ("linked_machines", ".0f"),
    "connections": ("connections", ".0f"),
    "links of a worker": ("links", ".1f"),
    "links beyond 3 x neighbours": ("excess_links", ".0f"),
    "packets out/s": ("packets_out_per_s", ".0f"),
    "packets out/tick": ("packets_out_per_tick", ".0f"),
    "MiB out/tick": ("mib_out_per_tick", ".2f"),
    "workers' cores": ("workers_cores", ".2f"),
    "all user": ("user_cores", ".2f"),
    "all kernel": ("kernel_cores", ".2f"),
    "stolen": ("stolen_cores", ".2f"),
    "disk busy": ("disk_cores", ".2f"),
    "workers' peak MiB": ("workers_peak_mib", ".0f"),
}


def runs_table(runs):
    rows = [
        [f"{run['number']}: {title(run)}", ticks_right(run), *(cell(form, run) for form in RUN_COLUMNS.values())]
        for run in runs
    ]
    return table(["run", "ticks right", *RUN_COLUMNS], rows)


def figures_table(runs, columns):
    rows = [[f"{run['number']}: {title(run)}", *(cell(form, run) for form in columns.values())] for run in runs]
    return table(["run", *columns], rows)


def queries_table(runs):
    kinds = dict.fromkeys(kind for run in runs for kind in run["queries"]["by_kind"])
    form = "{{queries[by_kind][{0}][p50]:.0f}} / {{queries[by_kind][{0}][p99]:.0f}}"
    columns = {"answered/s": "{queries[answered_per_s]:.0f}", "errors": "{queries[errors]}"}
    columns.update({"went back": "{queries[went_back]}", "busiest client's cores": "{client_cores:.2f}"})
    columns.update({kind: form.format(kind) for kind in kinds})
    columns["slow readers"] = "{queries[slow_readers_ms][p50]:.0f} / {queries[slow_readers_ms][p99]:.0f}"
    return figures_table(runs, columns)


def query_phases_table(runs):
    columns = {phase: f"{{query_phases[p90_p99_within_ms][{phase}]}}" for phase in PHASES}
    return figures_table(runs, {**columns, "bound again": "{query_phases[rebound]}"})


def machines_table(runs):
    def mean_and_most(machines, key, form):
        values = [machine[key] for machine in machines if machine.get(key) is not None]
        return f"{mean(values):{form}} / {max(values):{form}}" if values else "-"

    rows = [
        [f"{run['number']}: {title(run)}", f"{len(run['machines'])} of {run['run']['machines']}"]
        + [" ".join(sorted({str(machine["interface"]) for machine in run["machines"]}))]
        + [mean_and_most(run["machines"], *column) for column in MACHINE_COLUMNS.values()]
        for run in runs
    ]
    return table(["run", "reported", "interface", *MACHINE_COLUMNS], rows)


def each_machine_table(run):
    rows = [
        [machine["host"], *(cell(f"{{{key}:{form}}}", machine) for key, form in MACHINE_COLUMNS.values())]
        for machine in run["clients"] + run["heads"] + run["machines"]
    ]
    return table(["machine", *MACHINE_COLUMNS], rows)


def medians_table(runs):
    """Of the runs that count and have the same settings."""
    groups = {}
    for run in runs:
        if run["counts"] and "rate" in run:
            groups.setdefault((title(run), json.dumps({**run["run"], "golden": None})), []).append(run)
    rows = []
    for (name, _), group in groups.items():
        times, rates = [run["finish_s"] for run in group], [run["rate"] for run in group]
        rows.append(
            [
                name,
                str(len(group)),
                f"{median(times):.2f} / {max(times):.2f}",
                f"{median(rates):.2f} / {min(rates):.2f}",
            ]
        )
    return table(["runs", "count", "tick 29 to end, s", "ticks/s"], rows)


def print_pace(runs, options):
    if paced := [run for run in runs if run["run"]["tick_ms"]]:
        print(f"\nPaced runs:\n\n{figures_table(paced, PACE_COLUMNS)}")
    if traced := [run for run in runs if run.get("critical_path")]:
        print(f"\nThe critical path of late ticks, mean ms:\n\n{figures_table(traced, critical_path.COLUMNS)}")
    if traced := [run for run in runs if run.get("phases")]:
        print(f"\nWhen half / 90% / all of the workers had got so far, ms:\n\n{figures_table(traced, phases.COLUMNS)}")
        print(f"\nA tick of the first 90% / of the last worker, ms:\n\n{figures_table(traced, phases.SHARE_COLUMNS)}")
    if queried := [run for run in runs if run.get("queries")]:
        print(f"\nQueries, with p50 / p99 in ms for each kind:\n\n{queries_table(queried)}")
        print(f"\nTheir phases at the gateways, with bounds on p90 / p99 in ms:\n\n{query_phases_table(queried)}")
    faults = [(run, fault) for run in runs for fault in run.get("faults", ())]
    if faults:
        rows = [[str(run["number"]), *(cell(form, fault) for form in FAULT_COLUMNS.values())] for run, fault in faults]
        print(f"\nFaults:\n\n{table(['run', *FAULT_COLUMNS], rows)}")
    for unix_s in set(options.fault_at) - {fault["unix_s"] for _, fault in faults}:
        print(f"\nThe fault at {unix_s} is left out: it did not come during a run with figures.")
    for run in (run for run in paced if "long_gaps" in run):
        print(f"\nRun {run['number']}, unprotected shards: {describe_protection(run['protection'])}")
        print(f"Gaps over {LONG_GAP_MS} ms:", *map(describe_gap, run["long_gaps"]), sep="\n  ")
        print(*run["remarks"], sep="\n", end="\n" * bool(run["remarks"]))
    if options.log_events:
        columns = {
            "processes that answered": "{scraped}",
            **{name: f"{{log_events[{name}]}}" for name in options.log_events},
        }
        print(f"\nNotes of all processes:\n\n{figures_table(runs, columns)}")


def report(options):
    """Returns 1 unless every run counts."""
    runs = []
    for attempt, results in read_results(options.folders).items():
        hosts = [result for result in results.values() if "samples" in result]
        if clients := [result for result in results.values() if "ticks" in result]:
            runs.append(run_figures(clients[0], hosts, options))
        else:
            print(f"{attempt} is left out, since the timing client's file is missing", file=sys.stderr)
    if not runs:
        sys.exit("these folders hold no results of a timing client")
    print(runs_table(runs))
    for run in runs:
        if not run["counts"]:
            print(f"\nRun {run['number']} does not count ({run['outcome']}; ticks right: {ticks_right(run)}).")
    print_pace(runs, options)
    print(f"\nWorker machines during the window, mean / highest:\n\n{machines_table(runs)}")
    print(f"\nMedian / worst:\n\n{medians_table(runs)}")
    for run in runs if options.each_machine else []:
        print(f"\nRun {run['number']}: {title(run)}\n\n{each_machine_table(run)}")
    for run in runs if options.late else []:
        print(f"\nGaps over 200 ms in run {run['number']}: {title(run)}\n", *run["late"] or ["none"], sep="\n")
    if options.json:
        options.json.write_text(json.dumps(runs))
    return int(not all(run["counts"] for run in runs))
