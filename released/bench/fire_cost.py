#!/usr/bin/python3
"""Prints what a wildfire costs: in `reference`, or with --up, unpaced on one worker. docs/wildfire.md has results."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path


def processor_s(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def in_reference(program: str, scenario: Path, threads: str) -> str:
    with subprocess.Popen([program, "reference", scenario, "--threads", threads], stdout=subprocess.PIPE) as run:
        assert run.stdout is not None
        ticks = [(processor_s(run.pid), line) for line in run.stdout]
        _, status, usage = os.wait4(run.pid, 0)
    if status != 0:
        raise SystemExit(f"{scenario} failed")
    worst_s = max(after[0] - before[0] for before, after in zip(ticks, ticks[1:]))
    last = json.loads(ticks[-1][1])
    return (
        f"{usage.ru_utime + usage.ru_stime:.2f} s, worst tick {worst_s:.2f} s, {usage.ru_maxrss >> 10} MiB; "
        + "{cells} cells, {burnt_cells} burnt, {smoke_airborne_ug:.5g} ug; ".format(**last["totals"])
        + last["digest"]
    )


def through_up(program: str, scenario: Path, threads: str) -> str:
    def timed(*arguments: str | Path) -> tuple[float, list[str]]:
        began = time.monotonic()
        lines = subprocess.check_output([program, *arguments], text=True).splitlines()
        return time.monotonic() - began, lines

    with tempfile.TemporaryDirectory() as folder:
        where = ["--dir", f"{folder}/run"]
        unpaced = ["--tick-ms", "0", "--checkpoint-every", "20", "--json", "--listen", "127.0.0.1:0"]
        run_s, records = timed("up", scenario, *where, "--workers", "1", "--threads", threads, *unpaced)
        saved = next(line for line in timed("verify", *where)[1] if "add up to the published digest" in line)
        export_s, _ = timed("export", *where, "--out", f"{folder}/export")
    return f"{len(records)} records in {run_s:.1f} s, export {export_s:.1f} s; {saved}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--program", default="build/bin/tickgrid")
    parser.add_argument("--threads", default="1")
    parser.add_argument("--up", action="store_true", help="give wall times, and the size of the last checkpoint")
    options = parser.parse_args()
    measure = through_up if options.up else in_reference
    print(f"{options.scenario.stem}: {measure(options.program, options.scenario, options.threads)}")
