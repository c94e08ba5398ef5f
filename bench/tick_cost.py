#!/usr/bin/env python3
"""Counts what a tick costs a one-core machine of a routed cluster: packets, bytes, wake-ups and processor time.

Each machine is a `node` with TLS in a network namespace, and has the load that storm-600m gives one of 300. It needs
root. Times are those for which a thread ran, so the machines may share a few cores if the period is long enough.
"""

import argparse
import collections
import json
import math
import os
import socket
import statistics
import subprocess
import tempfile
import threading
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from harness import golden
from harness.capped import CappedCluster
from harness.documents import Document
from harness.local import TICKGRID
from harness.network import Network

CELLS_PER_MACHINE = 2e6
MTU = 60000
WORKER_PORT = 8710
ALL_PROTOCOLS = 3
BULK_TOS = 0x28

Counts = collections.Counter[str]


def steady_fire(machines: int, share: float) -> str:
    """One of storm-600m's fires at its plateau. With only a share of the cells, it throws as many embers as far."""
    radius = round(math.sqrt(machines * CELLS_PER_MACHINE * share / math.pi))
    text = 'model = "hotspot"\nseed = 19\nticks = 100000\n[hotspot]\n'
    text += f"ember_rate = {round(1700 / share)}\nember_reach = {round(5000 * math.sqrt(share))}\n"
    for rounds, hole in (16, 0), (96, round(radius * 0.894)):
        text += f"[[hotspot.spots]]\nrounds = {rounds}\nkeys = [[0, 1048000, 1049500, {radius}, {hole}]]\n"
    return text


class PacketCounter:
    """Sorts the packets that one machine sends by their lane, and by whether they carry anything."""

    def __init__(self, device: str, address: str) -> None:
        self.counts: Counts = collections.Counter()
        self._source = socket.inet_aton(address)
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 26)
        self._socket.bind((device, ALL_PROTOCOLS))
        threading.Thread(target=self._count, daemon=True).start()

    def _count(self) -> None:
        with suppress(OSError):
            while True:
                packet = self._socket.recv(64)
                if packet[12:16] != self._source or packet[9] != socket.IPPROTO_TCP:
                    continue
                payload = int.from_bytes(packet[2:4]) - 20 - 4 * (packet[32] >> 4)
                port = min(int.from_bytes(packet[20:22]), int.from_bytes(packet[22:24]))
                link = "bulk" if packet[1] == BULK_TOS else "workers" if port == WORKER_PORT else "others"
                self.counts[f"packets: {link}, {'data' if payload else 'acknowledgements'}"] += 1


def thread_counts(pid: int, role: str) -> Counts:
    counts: Counts = collections.Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = role if role != "worker" else "loop" if task.name == str(pid) else "step"
        with suppress(OSError):
            ran_ns, _, turns = map(int, (task / "schedstat").read_text().split())
            counts[f"us: {name}"] += ran_ns // 1000
            counts[f"turns on a core: {name}"] += turns
    return counts


class Rig:
    def __init__(self, options: argparse.Namespace, scenario: Path, folder: Path, stack: ExitStack) -> None:
        network = stack.enter_context(closing(Network(MTU)))
        # A checkpoint comes every 50 ticks, as by default.
        init = [
            "--use-all-workers",
            "--tick-ms",
            options.tick_ms,
            "--checkpoint-every",
            options.tick_ms / 20,
            *options.more,
        ]
        self._cluster = CappedCluster(
            network, None, True, scenario, options.machines, folder, init, options.program, options.routed
        )
        stack.callback(self._cluster.stop)
        self.gateway = self._cluster.gateway
        self._counters = [PacketCounter(machine.port, machine.address) for machine in self._cluster.working[::-11]]

    def workers(self) -> list[int]:
        return [process["pid"] for process in self._cluster.processes("worker")]

    def counts(self) -> dict[str, float]:
        """So far, for the mean machine."""
        total: Counts = collections.Counter()
        for machine in self._cluster.working:
            total.update({"KiB sent": machine.sent_bytes() // 1024, "packets": machine.sent_packets()})
            for process in self._cluster.processes_of(machine):
                total += thread_counts(process["pid"], process["role"])
        sorted_packets: Counts = sum((each.counts.copy() for each in self._counters), collections.Counter())
        return {name: count / len(self._cluster.working) for name, count in total.items()} | {
            name: count / len(self._counters) for name, count in sorted_packets.items()
        }


def measure(options: argparse.Namespace, rig: Rig) -> tuple[Document, list[Document]]:
    records, arrivals, hook = [], [], None
    for arrival, record in rig.gateway.ticks():
        records.append(record)
        if record["tick"] == options.warm_up:
            before, saved_before = rig.counts(), rig.gateway.status()["saved_tick"]
            if options.beside:
                environment = {**os.environ, "WORKERS": ",".join(map(str, rig.workers()))}
                hook = subprocess.Popen(options.beside, shell=True, env=environment)
        if record["tick"] >= options.warm_up:
            arrivals.append(arrival)
        if record["tick"] == options.warm_up + options.ticks:
            break
    result: Document = {
        name: round((count - before.get(name, 0)) / options.ticks, 1) for name, count in sorted(rig.counts().items())
    }
    result["ms between ticks"] = round(1000 * statistics.mean(b - a for a, b in zip(arrivals, arrivals[1:])))
    result["saved ticks"] = [saved_before, rig.gateway.status()["saved_tick"]]
    if hook:
        hook.wait()
    return result, records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=TICKGRID)
    parser.add_argument("--machines", type=int, default=48, help="that have a worker; three more have the other roles")
    parser.add_argument("--share", type=float, default=1, help="of the cells, with all of the messages; at least 0.03")
    parser.add_argument("--tick-ms", type=int, default=400)
    parser.add_argument("--warm-up", type=int, default=50, metavar="TICKS")
    parser.add_argument("--ticks", type=int, default=50, help="that are counted")
    parser.add_argument("--unrouted", dest="routed", action="store_false", help="for 97 machines at most")
    parser.add_argument("--beside", metavar="COMMAND", help="run it while ticks are counted, with pids in $WORKERS")
    parser.add_argument("--golden", type=Path, help="the fire's totals; the file is computed if it is missing")
    parser.add_argument("more", nargs="*", help="options for `tickgrid init`, after --")
    options = parser.parse_args()

    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        scenario = folder / "fire.toml"
        scenario.write_text(steady_fire(options.machines, options.share))
        last_tick = options.warm_up + options.ticks
        if options.golden and options.golden.exists():
            expected = golden.read(options.golden)
        else:
            expected = golden.reference(
                scenario, "--ticks", last_tick + 1, "--threads", len(os.sched_getaffinity(0)), program=options.program
            )
            if options.golden:
                options.golden.write_text("".join(json.dumps(record) + "\n" for record in expected))
        result, records = measure(options, Rig(options, scenario, folder, stack))
    checked, wrong = golden.compare(records, expected)
    print(json.dumps(result | {"checked ticks": checked, "wrong ticks": wrong}, indent=1))
    if wrong or checked < len(records):
        raise SystemExit("some ticks were wrong or unchecked")


if __name__ == "__main__":
    main()
