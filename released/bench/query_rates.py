#!/usr/bin/env python3
"""Loads one gateway with queries over HTTPS, on a paced hotspot fire, and prints what it serves and what ticks suffer.

A load is KIND@RATE, where the kind is `point`, `mix` (the forecasters') or `different` (their sizes, no two alike).
The first spot must by then cover a square of 5,120 cells around where it began.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import golden
from harness.documents import Document
from harness.gateway import Gateway
from harness.local import ROOT, TICKGRID, TIED_TO_US, kill_with_children, listed_processes
from harness.usage import cpu_seconds


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("scenario", type=Path)
    add("loads", nargs="+", metavar="KIND@RATE")
    add("--tickgrid", default=TICKGRID, metavar="PROGRAM", help="the build to measure")
    add("--client", default=ROOT / "build/bin/query_load", metavar="PROGRAM")
    add("--workers", type=int, default=4)
    add("--threads", type=int, default=6)
    add("--from-tick", type=int, default=300)
    add("--seconds", type=float, default=5, help="for each load")
    add("--connections", type=int, default=3600)
    add("--client-threads", type=int, default=6)
    add("--base-port", type=int, default=8700)
    return parser.parse_args()


class Cluster:
    """Three loopback addresses with TLS and tokens, and the ticks that a client has had. The first has the workers."""

    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        names = [f"127.{number}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}" for number in (201, 202, 203)]
        self.name, self._data = names[0], folder / names[0]
        self.credentials = folder / "cluster/credentials"
        roles = ["--machines", ",".join(names), "--gateways", self.name, "--no-workers", ",".join(names[1:])]
        shape = ["--workers-per-machine", options.workers, "--threads", options.threads, "--use-all-workers"]
        init = ["init", options.scenario, "--dir", folder / "cluster", "--base-port", options.base_port, *roles, *shape]
        subprocess.run([options.tickgrid, *map(str, init)], check=True, stdout=subprocess.DEVNULL)
        for name in names:
            node = [*TIED_TO_US, options.tickgrid, "node", folder / "cluster", "--name", name, "--data", folder / name]
            started = subprocess.Popen(node, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            stack.callback(kill_with_children, started, folder / name)
        token = (self.credentials / "operator.token").read_text().strip()
        self._gateway = Gateway(
            f"https://{self.name}:{options.base_port}", str(self.credentials / "authority.pem"), token
        )
        self.ticks: list[Document] = []
        self.follower = threading.Thread(target=self._follow, daemon=True)
        self.follower.start()

    def _follow(self) -> None:
        with suppress(TimeoutError):
            for arrival, record in self._gateway.ticks():
                self.ticks.append({**record, "at_s": arrival})

    def cpu_s(self, role: str) -> float:
        return sum(cpu_seconds(process["pid"]) for process in listed_processes(self._data, role))


def measure(load: str, cluster: Cluster, options: argparse.Namespace) -> Document:
    kind, rate = load.split("@")
    _, x, y, *_ = tomllib.loads(options.scenario.read_text())["hotspot"]["spots"][0]["keys"][0]
    # Each query may wait for up to two ticks, and has a connection to itself meanwhile.
    connections = min(options.connections, int(rate) // 5)
    words = [cluster.name, options.base_port, cluster.credentials, kind, rate, options.seconds, connections]
    before = cluster.cpu_s("gateway")
    found: Document = json.loads(
        subprocess.check_output([options.client, *map(str, [*words, options.client_threads, x, y])])
    )
    began = time.monotonic() - found["took_s"]
    arrivals = [tick["at_s"] for tick in cluster.ticks if tick["at_s"] > began - 0.1] + [time.monotonic()]
    found["worst_gap_ms"] = round(1000 * max(later - sooner for sooner, later in zip(arrivals, arrivals[1:])))
    found["gateway_cores"] = round((cluster.cpu_s("gateway") - before) / found.pop("took_s"), 1)
    return found


def main() -> int:
    options = parse()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    bad = 0
    with ExitStack() as stack:
        cluster = Cluster(options, stack)
        while len(cluster.ticks) <= options.from_tick and cluster.follower.is_alive():
            time.sleep(0.1)
        for load in options.loads:
            found = measure(load, cluster, options)
            bad += found["bad"]
            print(load, *(f"{name}={value}" for name, value in found.items()), flush=True)
        ticks = cluster.ticks.copy()
    known = golden.golden_file(options.scenario)
    checked, wrong = golden.compare(ticks, golden.read(known) if known.exists() else [])
    print(
        f"{checked} ticks checked, {len(wrong)} wrong; at tick {ticks[-1]['tick']}, {ticks[-1]['saved_tick']} was saved"
    )
    return int(bool(bad or wrong))


if __name__ == "__main__":
    sys.exit(main())
