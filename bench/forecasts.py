#!/usr/bin/python3
"""Times a forecast beside its live run, and an ensemble on Dask while a tenth of its workers are killed."""

import argparse
import json
import logging
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from distributed import Client
from distributed import LocalCluster as Scheduler
from harness import golden
from harness.gateway import UNREACHABLE
from harness.local import ROOT, TICKGRID, TIED_TO_US, LocalCluster

REPEATS = 3


def processor_s() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def timed(*words: object) -> tuple[float, float]:
    """The seconds that a command takes, on the clock and of processors."""
    began, used_s = time.monotonic(), processor_s()
    subprocess.run([TICKGRID, *map(str, words)], check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - began, processor_s() - used_s


def require_true(forecast: Path, scenario: Path) -> None:
    facts = json.loads((forecast / "forecast.json").read_text())
    text = re.sub(r"(?m)^ticks.*", f"ticks = {facts['tick'] + 1}", scenario.read_text())
    with tempfile.NamedTemporaryFile("w", suffix=".toml", dir=scenario.parent) as longer:
        print(text.replace("[wildfire]", "[wildfire]\nhold_last_weather = true"), file=longer, flush=True)
        last = golden.reference(longer.name, "--threads", len(os.sched_getaffinity(0)))[-1]
    if last["digest"] != facts["digest"]:
        sys.exit(f"tick {facts['tick']} differs from reference's")


def beside_live_run(arguments: argparse.Namespace, options: list[str], folder: Path) -> None:
    """Leaves a snapshot in `folder`."""
    cluster = LocalCluster(arguments.scenario, None, folder)
    try:
        while True:
            cluster.check()
            with suppress(*UNREACHABLE):
                if cluster.gateway.request("GET", "/v1/status").json().get("saved_tick"):
                    break
            time.sleep(0.1)
        timed("snapshot", "--dir", cluster.run_dir, "--out", folder / "snapshot")
        for n in range(REPEATS):
            took_s, used_s = timed("forecast", "--dir", cluster.run_dir, *options, "--out", folder / str(n))
            print(f"a forecast: {took_s:.2f} s, {used_s:.1f} core-seconds", flush=True)
    finally:
        cluster.stop()
    for n in range(REPEATS):
        require_true(folder / str(n), arguments.scenario)


def on_dask(options: list[str], folder: Path, cores: list[int], kill_after_s: float) -> float:
    settings = os.environ | {"TICKGRID": TICKGRID, "PYTHONPATH": str(ROOT / "python")}
    with Scheduler(
        n_workers=0, host="127.0.0.1", dashboard_address=None, silence_logs=logging.CRITICAL
    ) as scheduler, ExitStack() as stack:
        address, workers = scheduler.scheduler_address, []
        for core in cores:
            worker = [sys.executable, "-m", "distributed.cli.dask_worker", address, "--host=127.0.0.1", "--nthreads=1"]
            worker += ["--no-nanny", "--no-dashboard", f"--local-directory={folder}"]
            command = [*TIED_TO_US, "taskset", "-c", str(core), *worker]
            workers.append(subprocess.Popen(command, env=settings, stderr=subprocess.DEVNULL, start_new_session=True))
            stack.enter_context(workers[-1])
            stack.callback(workers[-1].terminate)
        with Client(address) as watcher:
            watcher.wait_for_workers(len(cores))
        began = time.monotonic()
        example = [sys.executable, str(ROOT / "examples/dask_members.py"), address, str(folder / "snapshot")]
        with subprocess.Popen([*example, *options, f"--out={folder / 'dask'}"], env=settings) as client:
            time.sleep(kill_after_s)
            for lost in workers[::10]:
                os.killpg(lost.pid, signal.SIGKILL)
        took_s = time.monotonic() - began
    if client.returncode != 0:
        sys.exit("the ensemble has failed")
    return took_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a wildfire, in a folder that you can write to")
    parser.add_argument("--hours", type=float, required=True)
    parser.add_argument("--places", type=Path, required=True)
    parser.add_argument("--members", type=int, default=0)
    arguments = parser.parse_args()
    options, cores = [f"--hours={arguments.hours}", f"--places={arguments.places}"], sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as scratch:
        beside_live_run(arguments, options, folder := Path(scratch))
        if not arguments.members:
            return
        options.append(f"--members={arguments.members}")
        took_s, used_s = timed("forecast", "--from", folder / "snapshot", *options, "--out", folder / "whole")
        print(f"{arguments.members} members in one process: {took_s:.1f} s, {used_s:.0f} core-seconds", flush=True)
        took_s = on_dask(options, folder, cores, kill_after_s=took_s / 2)
        print(f"on Dask: {took_s:.1f} s, {took_s * len(cores) / used_s:.2f} times those over {len(cores)} cores")
        subprocess.run(["diff", "--brief", "--recursive", folder / "whole", folder / "dask"], check=True)


if __name__ == "__main__":
    main()
