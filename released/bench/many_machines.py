#!/usr/bin/env python3
"""Runs a cluster of many small machines on this one, and reports what each role's event loop costs. It needs root.

The run starts, moves ranges and saves a checkpoint. It is then measured, loses its leader, and loses a whole shard.
Options that are not listed here go to `tickgrid init`. The exit status is 1 if any tick was wrong.
"""

import argparse
import math
import os
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from harness import golden
from harness.documents import Document
from harness.gateway import Gateway
from harness.local import TICKGRID, victim
from harness.loopback import LoopbackCluster, metrics_of
from harness.network import Network
from harness.usage import MIB, status_bytes

TILES_PER_SHARD = 6
# The reach, in widths of a shard's region. A shard in the middle of the fire then has about 150 neighbours.
REACH_IN_REGIONS = 5
SAMPLED_WORKERS = 40


def parse(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("--machines", type=int, required=True, help="each has a store and its workers; three more run the other roles")
    add("--workers-per-machine", type=int, default=1)
    add("--replicas", type=int, default=1)
    add("--tick-ms", type=int, default=1000)
    add("--settle", type=float, default=0, metavar="SECONDS", help="before measuring; idle links close after 60 s")
    add("--measure", type=float, default=10, metavar="SECONDS")
    add("--timeout", type=float, default=90, metavar="SECONDS", help="for each stage")
    add("--dir", help="keep the machines' folders here; by default they are in memory, since all share one disk")
    add("--tickgrid", default=TICKGRID, metavar="PROGRAM", help="the build to measure")
    options, others = parser.parse_known_args(words)
    options.for_init = others
    options.workers = options.machines * options.workers_per_machine
    return options


def scenario_text(shards: int) -> str:
    """One round fire that grows and drifts, so that the balancer keeps moving ranges."""
    region = 64 * math.sqrt(TILES_PER_SHARD)
    radius = round(region * math.sqrt(shards / math.pi))
    keys = [[0, 1048000, 1049500, radius, 0], [999, 1048000 + 2 * radius, 1049500, 2 * radius, 0]]
    return (
        f'model = "hotspot"\nseed = 19\nticks = 1000\n'
        f"[hotspot]\nember_rate = 1700\nember_reach = {round(REACH_IN_REGIONS * region)}\n"
        f"[[hotspot.spots]]\nrounds = 1\nkeys = {keys}\n"
    )


class Stages:
    """Follows the tick stream, and prints how long each stage of the run took."""

    def __init__(self, gateway: Gateway, timeout_s: float) -> None:
        self.records: list[Document] = []
        self._gateway = gateway
        self._timeout_s = timeout_s
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self) -> None:
        for _, record in self._gateway.ticks(replays=True):
            self.records.append(record)

    def wait_for(self, stage: str, is_reached: Callable[[Document], bool]) -> None:
        """Waits for a record, among those still to come, of which `is_reached` is true."""
        began_s, seen = time.monotonic(), len(self.records)
        while not any(map(is_reached, self.records[seen:])):
            if time.monotonic() > began_s + self._timeout_s:
                status = self._gateway.get("/v1/status", workers="false").json()
                raise TimeoutError(f"{stage}: not within {self._timeout_s} s; the status is {status}")
            time.sleep(0.05)
        last = self.records[-1]
        print(
            f"{stage}: {time.monotonic() - began_s:.1f} s; tick {last['tick']} of generation {last['generation']},"
            f" on {last['workers']} workers",
            flush=True,
        )


def sockets_of(pid: int) -> int:
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += os.readlink(descriptor).startswith("socket:")
    return count


def linked_machines(cluster: LoopbackCluster) -> dict[str, set[str]]:
    """For each machine, the others with which any of its processes has a connection, in either direction."""
    owners = {}
    for machine, pids in cluster.pids().items():
        for descriptor in (each for pid in pids for each in Path(f"/proc/{pid}/fd").iterdir()):
            with suppress(FileNotFoundError):
                owners[os.readlink(descriptor)] = machine
    # Every connection on loopback comes from 127.0.0.1, so its ends are told by who has them open.
    rows = [line.split() for line in Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:]]
    ends = {(row[1], row[2]): owners.get(f"socket:[{row[9]}]") for row in rows}
    linked = defaultdict(set)
    for (local, remote), name in ends.items():
        if name and (other := ends.get((remote, local))) and other != name:
            linked[name].add(other)
    return linked


def count_links(cluster: LoopbackCluster) -> None:
    linked = linked_machines(cluster)
    heads = [len(linked.pop(name, ())) for name in cluster.heads]
    counts = sorted(map(len, linked.values()))
    middle, most = counts[len(counts) // 2], counts[-1]
    print(f"a worker's machine has links to {middle} others, or {most} at most; the heads to {heads}", flush=True)


def counters_of(process: Document) -> dict[str, float]:
    metrics = metrics_of(process)

    def total(prefix: str) -> float:
        return sum(value for name, value in metrics.items() if name.startswith(prefix))

    return {
        "at_s": time.monotonic(),
        # The event loop is the process's first thread.
        "loop_ms": int(Path(f"/proc/{process['pid']}/schedstat").read_text().split()[0]) / 1e6,
        "messages": total("tickgrid_link_sent_messages_total") + total("tickgrid_link_received_messages_total"),
        "etcd_requests": total("tickgrid_etcd_transactions_total"),
        "neighbours": total("tickgrid_worker_neighbours"),
    }


def measure(cluster: LoopbackCluster, stages: Stages, seconds: float) -> None:
    """Prints a table of the roles. Where a role has several processes, each figure is their median."""
    leader = victim(cluster, "coordinator")
    workers = cluster.processes("worker")
    roles = {
        "leader": [leader],
        "standby": [process for process in cluster.processes("coordinator") if process != leader],
        "gateway": cluster.processes("gateway")[:1],
        "worker": workers[:: max(len(workers) // SAMPLED_WORKERS, 1)],
    }
    print("measuring", *(f"{role} {processes[-1]['pid']}" for role, processes in roles.items()), sep=", ", flush=True)
    before = {role: [counters_of(process) for process in processes] for role, processes in roles.items()}
    first, began_s = stages.records[-1], time.monotonic()
    time.sleep(seconds)
    last = stages.records[-1]
    ticks_a_second = (last["tick"] - first["tick"]) / (time.monotonic() - began_s)
    after = {role: [counters_of(process) for process in processes] for role, processes in roles.items()}

    def rate(role: str, name: str) -> float:
        pairs = zip(before[role], after[role])
        return statistics.median((new[name] - old[name]) / (new["at_s"] - old["at_s"]) for old, new in pairs)

    def median(processes: list[Document], figure: Callable[[int], float]) -> float:
        return statistics.median(figure(process["pid"]) for process in processes)

    print("| role | messages a second | sockets | resident MiB | event loop, CPU ms a second |\n" + "| --- " * 5 + "|")
    for role, processes in roles.items():
        resident_mib = median(processes, lambda pid: status_bytes(pid, "RssAnon")) / MIB
        print(
            f"| {role} | {rate(role, 'messages'):.0f} | {median(processes, sockets_of):.0f} | {resident_mib:.1f}"
            f" | {rate(role, 'loop_ms'):.1f} |"
        )
    print(
        f"etcd: {rate('leader', 'etcd_requests') + rate('standby', 'etcd_requests'):.0f} requests a second, and"
        f" {median(cluster.processes('etcd'), sockets_of):.0f} sockets in a member\n"
        f"{ticks_a_second:.1f} ticks a second, with {last['epoch'] - first['epoch']} new tables of"
        f" {len(cluster.gateway.get('/v1/table').json()['ranges'])} rows; a worker has"
        f" {statistics.median(counters['neighbours'] for counters in after['worker']):.0f} neighbours",
        flush=True,
    )


def lose_the_leader(cluster: LoopbackCluster, stages: Stages) -> None:
    """Its whole machine goes, with a member of etcd. Otherwise it would be restarted before a standby took over."""
    cluster.destroy([victim(cluster, "coordinator")["address"].partition(":")[0]])
    sealed = cluster.gateway.status()["runnable_tick"]
    stages.wait_for("takeover, until a tick that the next leader sealed", lambda record: record["tick"] > sealed + 1)


def lose_a_shard(cluster: LoopbackCluster, stages: Stages) -> None:
    workers = [worker for worker in cluster.gateway.status()["workers"] if not worker["spare"]]
    shard = workers[len(workers) // 2]["shard"]
    cluster.destroy([worker["machine"] for worker in workers if worker["shard"] == shard])
    last = stages.records[-1]
    stages.wait_for(
        "rollback, until a new tick",
        lambda record: record["generation"] > last["generation"] and not record["replay"],
    )


def exercise(cluster: LoopbackCluster, options: argparse.Namespace) -> list[Document]:
    stages = Stages(cluster.gateway, options.timeout)
    began_s = time.monotonic()
    cluster.start()
    print(f"{options.machines} machines were launched in {time.monotonic() - began_s:.1f} s", flush=True)
    stages.wait_for("start-up", lambda record: record["workers"] >= options.workers // options.replicas)
    cluster.gateway.post("/v1/repartition")
    stages.wait_for("a move", lambda record: record["moved_bytes"] > 0)
    tick = stages.records[-1]["tick"]
    stages.wait_for("a checkpoint", lambda record: (record["saved_tick"] or 0) > tick)
    time.sleep(options.settle)
    measure(cluster, stages, options.measure)
    count_links(cluster)
    lose_the_leader(cluster, stages)
    lose_a_shard(cluster, stages)
    count_links(cluster)
    return list(stages.records)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse(sys.argv[1:])
    with ExitStack() as stack:
        stack.enter_context(closing(Network()))
        folder = Path(options.dir or stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        folder.mkdir(exist_ok=True)
        scenario = folder / "fire.toml"
        scenario.write_text(scenario_text(options.workers // options.replicas))
        for_init = [
            *("--workers-per-machine", options.workers_per_machine, "--threads", 1, "--worker-memory", "512MiB"),
            *("--replicas", options.replicas, "--tick-ms", options.tick_ms, "--use-all-workers", *options.for_init),
        ]
        with closing(LoopbackCluster(scenario, options.machines, folder, for_init, options.tickgrid)) as cluster:
            records = exercise(cluster, options)
        ticks = 1 + max(record["tick"] for record in records)
        checked, wrong = golden.compare(records, golden.reference(scenario, "--ticks", ticks, program=options.tickgrid))
    print(f"{len(wrong)} wrong of {checked} ticks checked, replayed ones included")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(main())
