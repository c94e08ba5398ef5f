#!/usr/bin/env python3
"""Runs builds and the yardsticks of docs/internals/benchmarking.md in turn, and prints medians, worst runs and ratios.

Options that are not listed here go to measure.py, for every build and variant.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

import measure
from harness import figures, golden

LIMITS = ["ceiling", "peer"]


def run_yardstick(command, period_ms, options):
    """Times a program that prints each tick's totals, as a client of the cluster would."""
    environment = {**os.environ, "OMP_NUM_THREADS": str(options.workers)}
    with subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, env=environment) as process:
        ticks = [{"at_s": time.monotonic(), **json.loads(line)} for line in process.stdout]
    if process.returncode or len(ticks) != options.ticks:
        sys.exit(f"{command} exited with {process.returncode} after {len(ticks)} ticks")
    return {
        **figures.timing(ticks, period_ms),
        "totals": golden.check(ticks, *measure.expected_totals(options)),
    }


def run_peer(program, checkpoint_ticks, options):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", options.workers]
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        flags = ["--checkpoint-every", checkpoint_ticks, "--dir", folder, "--tick-ms", options.tick_ms]
        found = run_yardstick([*mpirun, program, options.scenario, options.ticks, *flags], options.tick_ms, options)
    return {**found, "checkpoints": options.ticks // checkpoint_ticks if checkpoint_ticks else 0}


def contestants(own, shared):
    """By name, functions that each make one run and return its figures."""
    options = measure.parse(shared)
    found = {}
    for name, _, words in (variant.partition("=") for variant in ["tickgrid", *own.variant]):
        found[name] = lambda words=words: measure.measure(measure.parse(shared + shlex.split(words)))[0]
    if not own.yardsticks:
        return found
    ceiling, peer = own.yardsticks / "ceiling", own.yardsticks / "peer"
    if not options.tick_ms:
        found["ceiling"] = lambda: run_yardstick(
            ["stdbuf", "-oL", ceiling, options.scenario, options.ticks], 0, options
        )
    if peer.exists():
        found["peer"] = lambda: run_peer(peer, 0, options)
        every = own.peer_saves_every or (5000 // options.tick_ms if options.tick_ms else 250)
        found["peer, saving"] = lambda: run_peer(peer, every, options)
    return found


def table(runs):
    finish = {name: [run["finish_s"] for run in some] for name, some in runs.items()}
    base = min((name for name in LIMITS if name in runs), key=lambda name: median(finish[name]), default="tickgrid")
    yield f"{'median (worst)':<16}{'finish, s':>16}{'/ ' + base:>12}{'gap p99, ms':>18}{'gap max, ms':>18}  late  saves"
    for name, some in runs.items():
        gaps = {key: [run["gap_ms"]["all"][key] for run in some] for key in ("p99", "max", "late")}
        yield (
            f"{name:<16}{both(finish[name], 2):>16}{median(finish[name]) / median(finish[base]):>11.3f}x"
            f"{both(gaps['p99'], 1):>18}{both(gaps['max'], 1):>18}{max(gaps['late']):>6}"
            f"{median(run.get('checkpoints', 0) for run in some):>7.0f}"
        )


def both(values, places):
    return f"{median(values):.{places}f} ({max(values):.{places}f})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("--yardsticks", type=Path, metavar="FOLDER", help="holds `ceiling`, and perhaps `peer`")
    add("--variant", action="append", default=[], metavar="NAME=OPTIONS", help="such as 'off=--balance off'")
    add("--peer-saves-every", type=int, metavar="TICKS", help="by default 5 s if paced, else 250")
    add("--rounds", type=int, default=3)
    add("--out", metavar="FILE", help="write every run's figures as JSON")
    own, shared = parser.parse_known_args()

    field = contestants(own, shared)
    runs = {name: [] for name in field}
    for _ in range(own.rounds):
        for name, run in field.items():
            found = run()
            if found["totals"]["wrong"]:
                sys.exit(f"{name} was wrong in tick {found['totals']['wrong'][0]}")
            print(f"{name}: {found['finish_s']:.2f} s, {found['totals']['checked']} ticks checked", flush=True)
            runs[name].append(found)
    if own.out:
        Path(own.out).write_text(json.dumps(runs))
    print(" ".join(shared), *table(runs), sep="\n")


if __name__ == "__main__":
    main()
