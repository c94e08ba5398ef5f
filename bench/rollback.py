#!/usr/bin/env python3
"""Kills a worker of a paced local cluster, and breaks down the gap between new ticks that a client then sees.

The run gets to --paced-from as fast as it can, stops, and is started from cold at its pace.
Options that are not listed here go to `tickgrid up`. The exit status is 1 if any tick was wrong.
"""

import argparse
import os
import signal
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack

from harness import golden
from harness.documents import Document
from harness.local import TICKGRID, LocalCluster, victim

# A client hears of a save a tick or two after it is made, and each save takes a little longer or shorter than the last.
TICKS_BEFORE_A_SAVE = 3


def parse(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("scenario", help="one that has a file in tests/golden")
    add("--workers", type=int, required=True)
    add("--paced-from", type=int, required=True, metavar="TICK", help="at least three checkpoints before --kill-from")
    add("--kill-from", type=int, required=True, metavar="TICK", help="the kill comes at the next such --moment")
    add("--moment", choices=["midway", "before-save"], required=True, help="in the time between two saves")
    add("--tickgrid", default=TICKGRID, metavar="PROGRAM", help="the build to measure")
    options, others = parser.parse_known_args(words)
    options.for_up = others
    return options


def has_come(moment: str, records: list[Document]) -> bool:
    """Goes by the age of the saved tick, which is compared with its age just before and just after the last save."""
    ages = [record["tick"] - record["saved_tick"] for record in records]
    oldest, youngest = [(age, following) for age, following in zip(ages, ages[1:]) if following < age][-1]
    return ages[-1] == (oldest + youngest) // 2 if moment == "midway" else ages[-1] >= oldest - TICKS_BEFORE_A_SAVE


def follow_until_recovered(cluster: LocalCluster, options: argparse.Namespace) -> tuple[list[Document], list[Document]]:
    """The records from before the rollback, and those after it through the first new tick. Each has its time."""
    before: list[Document] = []
    after: list[Document] = []
    killed = False
    for at_s, record in cluster.gateway.ticks(check=cluster.check, replays=True):
        if record["tick"] < options.paced_from:
            continue
        is_after = killed and record["generation"] > before[-1]["generation"]
        (after if is_after else before).append({**record, "at_s": at_s})
        if record["tick"] > before[-1]["tick"]:
            return before, after
        if not killed and record["tick"] >= options.kill_from and has_come(options.moment, before):
            os.kill(victim(cluster, "worker")["pid"], signal.SIGKILL)
            killed = True
    sys.exit("The run ended before it had recovered.")


def describe(started_s: float, before: list[Document], after: list[Document]) -> str:
    gaps_ms = [1000 * (second["at_s"] - first["at_s"]) for first, second in zip(before, before[1:])]
    saves_ms = [
        round(1000 * (second["at_s"] - before[second["saved_tick"] - before[0]["tick"]]["at_s"]))
        for first, second in zip(before, before[1:])
        if second["saved_tick"] > first["saved_tick"] >= before[0]["tick"] - 1
    ]
    tick_ms = 1000 * (after[-1]["at_s"] - after[0]["at_s"]) / max(len(after) - 1, 1)
    busy_ms = {kind: statistics.mean(record["busy_ms"][kind] for record in after) for kind in ("mean", "max")}
    return (
        f"first tick {before[0]['at_s'] - started_s:.1f} s after a cold start; worst gap then {max(gaps_ms):.0f} ms;"
        f" saves took {saves_ms} ms\n"
        f"killed after tick {before[-1]['tick']}: {after[0]['at_s'] - before[-1]['at_s']:.2f} s to the first replayed"
        f" tick, then {len(after) - 1} more at {tick_ms:.1f} ms on {after[-1]['workers']} workers"
        f" (the mean one stepped for {busy_ms['mean']:.1f}, the busiest for {busy_ms['max']:.1f})\n"
        f"gap {after[-1]['at_s'] - before[-1]['at_s']:.2f} s"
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
        before, after = follow_until_recovered(start("--stay"), options)
    checked, wrong = golden.compare(before + after, golden.read(golden.golden_file(options.scenario)))
    print(describe(started_s, before, after), f"; {len(wrong)} wrong of {checked} ticks checked", sep="")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(main())
