"""What one machine does during a run, from /proc and from its workers' metrics."""

import http.client
import os
import re
import socket
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

from ..gateway import UNREACHABLE
from ..local import listed_processes
from ..usage import Usage

SCRAPE_EVERY_S = 2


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


def processor_seconds():
    with open("/proc/stat") as stat:
        jiffies = stat.readline().split()[1:9]
    user, nice, system, _, _, irq, softirq, steal = (int(each) / os.sysconf("SC_CLK_TCK") for each in jiffies)
    return {"user_s": round(user + nice, 2), "kernel_s": round(system + irq + softirq, 2), "stolen_s": steal}


def scrape_neighbours(address, timeout_s):
    """None if the worker does not answer, or has no such metric."""
    with suppress(*UNREACHABLE), closing(http.client.HTTPConnection(address, timeout=timeout_s)) as connection:
        connection.request("GET", "/metrics")
        found = re.search(rb"^tickgrid_worker_neighbours(?:\{.*\})? (\S+)", connection.getresponse().read(), re.M)
        return int(float(found[1])) if found else None
    return None


class Meter:
    """Keeps the counters as a series in time, so that a report can take any window of ticks from it."""

    def __init__(self, node_folder):
        self._folder = node_folder
        self._began = time.monotonic()
        self._usage = Usage()
        self._samples = []
        self._next_scrape_s = SCRAPE_EVERY_S
        self.sample()

    def sample(self, last=False):
        processes = listed_processes(self._folder)
        self._usage.sample(processes)
        at_s = round(time.monotonic() - self._began, 3)
        workers_s = round(self._usage.by_role().get("worker", {}).get("cpu_s", 0), 2)
        sample = {"at_s": at_s, "traffic": traffic(), "workers_s": workers_s, **tcp(), **processor_seconds()}
        if last or at_s >= self._next_scrape_s:
            self._next_scrape_s = at_s + SCRAPE_EVERY_S
            # A slow worker may hold up only the last sample, after which nothing is timed.
            workers = [each for each in processes if each["role"] == "worker"]
            counts = {each["id"]: scrape_neighbours(each["metrics"], 5 if last else 0.5) for each in workers}
            sample["neighbours"] = {worker: count for worker, count in counts.items() if count is not None}
        self._samples.append(sample)

    def result(self):
        return {"samples": self._samples, "usage": self._usage.by_role()}
