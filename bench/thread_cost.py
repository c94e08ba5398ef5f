#!/usr/bin/env python3
"""Counts what a tick costs each kind of thread on a large machine, with the load of one moment of a large scenario.

Each machine is a `node` with TLS in a network namespace. It has the cells that the scenario gives one of 50, and its
embers fly as far. It needs root. Times are those for which a thread ran, so the machines may share a few cores.
"""

import argparse
import collections
import json
import math
import os
import subprocess
import tempfile
import tomllib
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from harness import golden
from harness.capped import CappedCluster
from harness.documents import Document
from harness.local import TICKGRID
from harness.network import Network

FULL_SIZE = 50
MTU = 60000

Counts = collections.Counter[str]


def key_at(keys: list[list[int]], tick: int) -> list[int]:
    """A spot's x, y, radius and hole."""
    for before, after in zip(keys, keys[1:]):
        if tick < after[0]:
            return [a + (b - a) * (tick - before[0]) // (after[0] - before[0]) for a, b in zip(before[1:], after[1:])]
    return keys[-1][1:]


def held_still(scenario: Document, tick: int, share: float) -> str:
    """The fire as it is at that tick, shrunk about one of its spots to a share of its cells."""
    hotspot, factor = scenario["hotspot"], math.sqrt(share)
    text = f'model = "hotspot"\nseed = {scenario["seed"]}\nticks = 100000\n[hotspot]\n'
    text += f'ember_rate = {hotspot["ember_rate"]}\nember_reach = {hotspot["ember_reach"]}\n'
    _, x0, y0, _, _ = hotspot["spots"][0]["keys"][0]
    for spot in (spot for spot in hotspot["spots"] if spot["keys"][0][0] <= tick):
        x, y, radius, hole = key_at(spot["keys"], tick)
        key = [round(v) for v in (0, x0 + (x - x0) * factor, y0 + (y - y0) * factor, radius * factor, hole * factor)]
        if key[3] > key[4]:
            text += f'[[hotspot.spots]]\nrounds = {spot["rounds"]}\nkeys = [{key}]\n'
    return text


def counts_of(cluster: CappedCluster) -> Counts:
    """So far, of all the working machines together."""
    counts: Counts = collections.Counter()
    for machine in cluster.working:
        counts.update({"KiB sent": machine.sent_bytes() // 1024, "packets": machine.sent_packets()})
        for process in cluster.processes_of(machine):
            pid, role = process["pid"], process["role"]
            for task in Path(f"/proc/{pid}/task").iterdir():
                with suppress(OSError):
                    thread = "loop" if task.name == str(pid) else (task / "comm").read_text().strip()
                    name = f"worker, {thread}" if role == "worker" else role
                    ran_ns, _, turns = map(int, (task / "schedstat").read_text().split())
                    counts.update({f"us: {name}": ran_ns // 1000, f"turns on a core: {name}": turns})
                    counts[f"page faults: {name}"] += int((task / "stat").read_text().rpartition(")")[2].split()[7])
    return counts


def measure(options: argparse.Namespace, cluster: CappedCluster) -> tuple[Document, list[Document]]:
    records, hook = [], None
    for arrival, record in cluster.gateway.ticks():
        records.append(record)
        if record["tick"] == options.warm_up:
            began, before = arrival, counts_of(cluster)
            if options.beside:
                workers = ",".join(str(process["pid"]) for process in cluster.processes("worker"))
                hook = subprocess.Popen(options.beside, shell=True, env={**os.environ, "WORKERS": workers})
        if record["tick"] == options.warm_up + options.ticks:
            break
    shares = options.ticks * options.machines
    result: Document = {name: round((n - before[name]) / shares) for name, n in sorted(counts_of(cluster).items())}
    result["ms between ticks"] = round(1000 * (arrival - began) / options.ticks)
    if hook:
        hook.wait()
    return result, records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="of the hotspot model")
    parser.add_argument("--at", type=int, required=True, metavar="TICK", help="the moment at which the fire is held")
    parser.add_argument("--program", default=TICKGRID)
    parser.add_argument("--machines", type=int, default=8, help="that have a worker; three more have the other roles")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--warm-up", type=int, default=20, metavar="TICKS")
    parser.add_argument("--ticks", type=int, default=20, help="that are counted")
    parser.add_argument("--beside", metavar="COMMAND", help="run it while ticks are counted, with pids in $WORKERS")
    parser.add_argument("--golden", type=Path, help="the fire's totals; the file is computed if it is missing")
    parser.add_argument("--fire", type=Path, help="keep the scenario that is run here")
    parser.add_argument("more", nargs="*", help="options for `tickgrid init`, after --")
    options = parser.parse_intermixed_args()

    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fire = options.fire or folder / "fire.toml"
        scenario = tomllib.loads(options.scenario.read_text())
        fire.write_text(held_still(scenario, options.at, options.machines / FULL_SIZE))
        totals = options.golden or folder / "golden.jsonl"
        if not totals.exists():
            limits = ["--ticks", options.warm_up + options.ticks + 1, "--threads", len(os.sched_getaffinity(0))]
            computed = golden.reference(fire, *limits, program=options.program)
            totals.write_text("".join(json.dumps(record) + "\n" for record in computed))
        init = ["--use-all-workers", "--tick-ms", 0, "--threads", options.threads, "--worker-memory", "8GiB"]
        init += options.more if "--checkpoint-every" in options.more else ["--checkpoint-every", 0, *options.more]
        network = stack.enter_context(closing(Network(MTU)))
        cluster = CappedCluster(network, None, False, fire, options.machines, folder, init, options.program)
        stack.callback(cluster.stop)
        result, records = measure(options, cluster)
        checked, wrong = golden.compare(records, golden.read(totals))
    print(json.dumps(result | {"checked ticks": checked, "wrong ticks": wrong}, indent=1))
    if wrong or checked < len(records):
        raise SystemExit("some ticks were wrong or unchecked")


if __name__ == "__main__":
    main()
