"""What one machine does during a run, from /proc and from its workers' metrics."""

import http.client
import os
import socket
import sys
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

from ..gateway import UNREACHABLE
from ..local import listed_processes
from ..usage import Usage, cpu_seconds

SAMPLE_EVERY_S = 1
SAMPLES_PER_SCRAPE = 10
MOST_PROGRAMS = 6
ESTABLISHED = "01"
# Multiples of this, modulo 1, are spread evenly however many machines there are.
GOLDEN_RATIO = 0.6180339887
NEIGHBOURS = "tickgrid_worker_neighbours"
KEPT_METRICS = ("tickgrid_notes_total", "tickgrid_link", "tickgrid_worker_", "tickgrid_router_")


def interface_towards(host):
    """By the main routing table, or None if that has no route."""
    address = socket.inet_aton(socket.gethostbyname(host))
    if address[0] == 127:
        return "lo"
    number = int.from_bytes(address, sys.byteorder)
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    fitting = [route for route in routes if number & int(route[7], 16) == int(route[1], 16)]
    return max(fitting, key=lambda route: (bin(int(route[7], 16)).count("1"), -int(route[6])))[0] if fitting else None


def traffic():
    """For each interface: bytes and packets received, and bytes and packets sent."""
    lines = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {name.strip(): [int(counts.split()[column]) for column in (0, 1, 8, 9)] for name, counts in lines}


def tcp():
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    counters = dict(zip(names, values))
    return {"connections": int(counters["CurrEstab"]), "retransmits": int(counters["RetransSegs"])}


def linked_machines(hosts: list[str]) -> int:
    """With how many of the other hosts this machine has a connection. A network's tunnel may have more of its own."""
    known = {f"{int.from_bytes(socket.inet_aton(socket.gethostbyname(host)), sys.byteorder):08X}" for host in hosts}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    ends = [(local.partition(":")[0], remote.partition(":")[0], state) for _, local, remote, state, *_ in rows]
    return len({remote for local, remote, state in ends if state == ESTABLISHED and remote != local} & known)


def processor_seconds():
    with open("/proc/stat") as stat:
        jiffies = stat.readline().split()[1:9]
    user, nice, system, _, _, irq, softirq, steal = (int(each) / os.sysconf("SC_CLK_TCK") for each in jiffies)
    return {"user_s": round(user + nice, 2), "kernel_s": round(system + irq + softirq, 2), "stolen_s": steal}


def seconds_by_program() -> dict[tuple[str, str], float]:
    """The processor time of all the machine's processes, by id and name. A network's tunnel may be among them."""
    seconds = {}
    # Path.glob() would raise ProcessLookupError if a process ended just as it looked.
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            name = Path(f"/proc/{pid}/stat").read_text(errors="replace").partition("(")[2].rpartition(")")[0]
            seconds[pid, name] = cpu_seconds(pid)
    return seconds


def scrape(address, timeout_s):
    """The values of KEPT_METRICS, by their names with labels. It is empty if the process does not answer."""
    with suppress(*UNREACHABLE), closing(http.client.HTTPConnection(address, timeout=timeout_s)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(KEPT_METRICS))
        return {name: float(value) for name, value in pairs}
    return {}


def is_stopped(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T")
    return False


class Meter:
    """Keeps the counters as a series in time, so that a report can take any window of ticks from it."""

    def __init__(self, node_folder, index):
        self._folder = node_folder
        self._began = time.monotonic()
        self._began_processor_s = time.process_time()
        self._usage = Usage()
        self._samples = []
        self._metrics = {}
        self._programs_before, self._programs_s = seconds_by_program(), Counter()
        # Each machine samples and scrapes at other moments, so that no tick meets the meters of all of them.
        self._phase_s = index * GOLDEN_RATIO % 1 * SAMPLE_EVERY_S
        self._scrape_turn = index % SAMPLES_PER_SCRAPE
        self._sample()

    def until_next_s(self):
        return max(0.001, (self._phase_s + self._began - time.monotonic()) % SAMPLE_EVERY_S)

    def sample(self):
        processes = self._sample()
        if len(self._samples) % SAMPLES_PER_SCRAPE == self._scrape_turn:
            self._scrape([each for each in processes if each["role"] == "worker"], 0.5)

    def finish(self, hosts):
        """A slow process may hold this up, since nothing is timed any more."""
        for (pid, name), seconds in seconds_by_program().items():
            self._programs_s[name] += seconds - self._programs_before.get((pid, name), 0)
        self._metrics = self._scrape([each for each in self._sample() if each["role"] != "etcd"], 5)
        self._samples[-1]["linked_machines"] = linked_machines(hosts)

    def result(self):
        own_s = round(time.process_time() - self._began_processor_s, 3)
        times = {"meter_s": own_s, "programs_s": dict(self._programs_s.most_common(MOST_PROGRAMS))}
        return {"samples": self._samples, "usage": self._usage.by_role(), "metrics": self._metrics, **times}

    def _sample(self):
        processes = listed_processes(self._folder)
        self._usage.sample(processes)
        at_s = round(time.monotonic() - self._began, 3)
        workers_s = round(self._usage.by_role().get("worker", {}).get("cpu_s", 0), 2)
        sample = {"at_s": at_s, "traffic": traffic(), "workers_s": workers_s, **tcp(), **processor_seconds()}
        self._samples.append(sample)
        return processes

    def _scrape(self, processes, timeout_s):
        """Adds the workers' neighbours to the latest sample, and returns the metrics by process."""
        metrics, neighbours = {}, {}
        for process in filter(lambda process: not is_stopped(process["pid"]), processes):
            metrics[f"{process['role']}-{process['id']}"] = found = scrape(process["metrics"], timeout_s)
            if NEIGHBOURS in found:
                neighbours[process["id"]] = int(found[NEIGHBOURS])
        self._samples[-1]["neighbours"] = neighbours
        return metrics
