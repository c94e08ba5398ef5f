#!/usr/bin/env python3
"""Kills or freezes a worker of a paced local cluster, and breaks down the gap between new ticks that a client then sees.

The run gets to --paced-from as fast as it can, stops, and is started from cold at its pace.
Options that are not listed here go to `tickgrid up`. The exit status is 1 if any tick was wrong.
"""

import argparse
import json
import os
import re
import signal
import statistics
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack

from harness import golden
from harness.documents import Document
from harness.local import TICKGRID, LocalCluster, frozen
from harness.usage import MIB, cpu_seconds, status_bytes

# A client hears of a save a tick or two after it is made, and each save takes a little longer or shorter than the last.
TICKS_BEFORE_A_SAVE = 3
# For so many ticks after the fault, any gap is put down to it.
TICKS_AFTER_THE_FAULT = 60
REBUILD_STEPS = "rebuild_begun", "replay_loaded", "replayed", "inherited", "shard_rebuilt", "rebuild_abandoned"


def parse(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("scenario", help="its ticks are checked if it has a file in tests/golden")
    add("--workers", type=int, required=True)
    add("--paced-from", type=int, required=True, metavar="TICK", help="at least three checkpoints before --kill-from")
    add("--kill-from", type=int, required=True, metavar="TICK", help="the kill comes at the next such --moment")
    add("--moment", choices=["midway", "before-save"], required=True, help="in the time between two saves")
    add("--fault", choices=["kill", "freeze"], default="kill", help="what is frozen stays so")
    add("--tickgrid", default=TICKGRID, metavar="PROGRAM", help="the build to measure")
    options, others = parser.parse_known_args(words)
    options.for_up = others
    return options


def has_come(moment: str, records: list[Document]) -> bool:
    """Goes by the age of the saved tick, which is compared with its age just before and just after the last save."""
    ages = [record["tick"] - record["saved_tick"] for record in records]
    oldest, youngest = [(age, following) for age, following in zip(ages, ages[1:]) if following < age][-1]
    return ages[-1] == (oldest + youngest) // 2 if moment == "midway" else ages[-1] >= oldest - TICKS_BEFORE_A_SAVE


def sent_bytes(process: Document) -> float:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{process['metrics']}/metrics") as page:
        return sum(map(float, re.findall(r"(?m)^tickgrid_link_sent_bytes_total\S* (\S+)$", page.read().decode())))


def describe_usage(cluster: LocalCluster) -> str:
    workers = [process["pid"] for process in cluster.processes("worker")]
    return (
        f"until the fault: all roles took {sum(cpu_seconds(process['pid']) for process in cluster.processes()):.1f} s"
        f" of processor time; the workers' peaks add up to {sum(status_bytes(pid, 'VmHWM') for pid in workers) // MIB} MiB,"
        f" and they have sent {sum(map(sent_bytes, cluster.processes('worker'))) / MIB:.0f} MiB"
    )


def strike(cluster: LocalCluster, fault: str, stack: ExitStack) -> None:
    stepping = [worker["id"] for worker in cluster.gateway.status()["workers"] if worker["shard"] is not None]
    pid = next(one["pid"] for one in cluster.processes("worker") if str(one["id"]) == str(stepping[len(stepping) // 2]))
    if fault == "kill":
        os.kill(pid, signal.SIGKILL)
    else:
        stack.enter_context(frozen([pid]))


def follow(cluster: LocalCluster, options: argparse.Namespace, stack: ExitStack) -> tuple[list[Document], int]:
    """The records, each with its time, and how many of them came before the fault."""
    records: list[Document] = []
    struck_at = 0

    def check() -> None:
        cluster.check()
        if records and cluster.gateway.status()["state"] == "finished":
            sys.exit("The run ended too soon after --kill-from.")

    for at_s, record in cluster.gateway.ticks(check=check, replays=True):
        if record["tick"] < options.paced_from:
            continue
        records.append({**record, "at_s": at_s})
        if struck_at and record["tick"] >= records[struck_at - 1]["tick"] + TICKS_AFTER_THE_FAULT:
            return records, struck_at
        if not struck_at and record["tick"] == options.kill_from:
            print(describe_usage(cluster))
        if not struck_at and record["tick"] >= options.kill_from and has_come(options.moment, records):
            strike(cluster, options.fault, stack)
            struck_at = len(records)
    sys.exit("The run ended before it had recovered.")


def describe_rebuild(cluster: LocalCluster) -> list[str]:
    """When each step was logged, first and last."""
    lines = [line for log in (cluster.run_dir / "logs").glob("*.log") for line in log.read_text().splitlines()]
    events = [json.loads(line) for line in lines if any(f'"event":"{step}"' in line for step in REBUILD_STEPS)]
    by_step = [sorted((one["time"], one["text"]) for one in events if one["event"] == step) for step in REBUILD_STEPS]
    return [
        f"{step} {seen[0][0]} to {seen[-1][0]}: {seen[-1][1]}" for step, seen in zip(REBUILD_STEPS, by_step) if seen
    ]


def describe_calm(started_s: float, before: list[Document]) -> str:
    gaps_ms = [1000 * (second["at_s"] - first["at_s"]) for first, second in zip(before, before[1:])]
    saves_ms = [
        round(1000 * (second["at_s"] - before[second["saved_tick"] - before[0]["tick"]]["at_s"]))
        for first, second in zip(before, before[1:])
        if second["saved_tick"] > first["saved_tick"] >= before[0]["tick"] - 1
    ]
    return (
        f"first tick {before[0]['at_s'] - started_s:.1f} s after a cold start; worst gap then {max(gaps_ms):.0f} ms;"
        f" saves took {saves_ms} ms"
    )


def describe_recovery(last: Document, after: list[Document]) -> str:
    new = [last]
    replayed: list[Document] = []
    for record in after:
        (new if record["tick"] > new[-1]["tick"] else replayed).append(record)
    gaps_s = sorted(second["at_s"] - first["at_s"] for first, second in zip(new, new[1:]))
    how = "no tick was published again"
    if replayed:
        tick_ms = 1000 * (replayed[-1]["at_s"] - replayed[0]["at_s"]) / max(len(replayed) - 1, 1)
        busy_ms = {kind: statistics.mean(record["busy_ms"][kind] for record in replayed) for kind in ("mean", "max")}
        how = (
            f"{replayed[0]['at_s'] - last['at_s']:.2f} s to the first replayed tick, then {len(replayed) - 1} more at"
            f" {tick_ms:.1f} ms (the mean worker stepped for {busy_ms['mean']:.1f}, the busiest for {busy_ms['max']:.1f})"
        )
    return (
        f"struck after tick {last['tick']} on {last['workers']} workers, with tick {last['saved_tick']} saved: {how}\n"
        f"gap {gaps_s[-1]:.2f} s; the next longest {gaps_s[-2]:.2f} s"
    )


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse(sys.argv[1:])
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())

        def start(*more: object) -> LocalCluster:
            cluster = LocalCluster(
                options.scenario, options.workers, folder, [*options.for_up, *more], options.tickgrid
            )
            stack.callback(cluster.stop)
            return cluster

        run_up = start("--tick-ms", 0, "--ticks", options.paced_from)
        if run_up.up.wait() != 0:
            run_up.check()
        started_s = time.monotonic()
        cluster = start("--stay")
        records, struck_at = follow(cluster, options, stack)
        steps = describe_rebuild(cluster)
    golden_file = golden.golden_file(options.scenario)
    checked, wrong = golden.compare(records, golden.read(golden_file)) if golden_file.exists() else (0, [])
    print(describe_calm(started_s, records[:struck_at]), *steps, sep="\n")
    recovery = describe_recovery(records[struck_at - 1], records[struck_at:])
    print(f"{recovery}; {len(wrong)} wrong of {checked} ticks checked")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(main())
