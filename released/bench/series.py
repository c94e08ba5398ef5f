#!/usr/bin/env python3
"""Runs a series of benchmarks on separate machines, and reports them. bench/README.md describes it."""

import argparse
import signal
import sys
from pathlib import Path

# The prepared folder stays as it was copied, so that it can be copied over again.
sys.dont_write_bytecode = True

from harness.series import client, host, report  # noqa: E402
from harness.series.plan import Plan  # noqa: E402


def parse(words):
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    steps = parser.add_subparsers(dest="step", required=True)

    add = steps.add_parser("prepare", help="write the folder that every machine gets").add_argument
    add("series", type=Path, help="a TOML file that lists the runs")
    add("folder", type=Path, help="must not exist yet")
    add("--hosts", nargs="+", required=True, metavar="NAME", help="the clients, the heads, the worker machines")
    add("--clients", type=int, default=1, help="the first times the ticks, and the others make queries (default: 1)")
    add("--heads", type=int, default=3, help="machines for etcd, coordinators and the gateway (default: 3)")
    add("--etcd", type=Path, metavar="PROGRAM", help="by default the one on the PATH")
    add("--base-port", type=int, default=8700, help="ports from here to 2,000 above are used (default: 8700)")

    add = steps.add_parser("run", help="play this machine's part; start it on all machines at once").add_argument
    add("folder", type=Path, help="the copy of what `prepare` wrote")
    add("--index", type=int, required=True, help="this machine's place among the hosts, from 0")
    add("--data", type=Path, required=True, metavar="FOLDER", help="on this machine's own disk, for etcd and stores")
    add("--out", type=Path, required=True, metavar="FOLDER", help="gets one small file after each run")
    add("--only", type=int, nargs="+", metavar="RUN", help="the numbers of the runs to make, in this order")
    add("--wait", type=float, default=120, metavar="SECONDS", help="for the other machines (default: 120)")
    add("--start-at", type=float, nargs="+", default=[], metavar="UNIX_TIME", help="of the first run, the second, ...")

    add = steps.add_parser("report", help="merge what the machines have written into tables").add_argument
    add("folders", type=Path, nargs="+", help="searched at any depth")
    add("--window", type=int, nargs=2, metavar="TICK", help="in place of each run's own")
    add("--interface", help="whose packets to count; by default the one that leads to the first head")
    # These two gain detail in the report, and nothing to measure. Off for their length; turn them on to find a slow
    # machine or the cause of a late tick. They have no journal entry.
    add("--each-machine", action="store_true", help="add a table of every run's machines")
    add("--late", action="store_true", help="explain every gap over 200 ms")
    add("--log-events", nargs="+", default=[], metavar="EVENT", help="add the sums of these counters of all processes")
    add("--fault-at", type=float, nargs="+", default=[], metavar="UNIX_TIME", help="when faults came from outside")
    add("--json", type=Path, metavar="FILE", help="also write all the figures here")
    return parser.parse_args(words)


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse(sys.argv[1:])
    if options.step == "prepare":
        from harness.series.prepare import prepare  # This alone needs Python 3.11.

        return prepare(options)
    if options.step == "report":
        return report.report(options)
    plan = Plan.read(options.folder)
    if options.index == 0:
        return client.lead(plan, options.only, options.out, options.wait, options.start_at)
    return host.follow(plan, options.index, options.data, options.out, options.wait, options.start_at)


if __name__ == "__main__":
    sys.exit(main())
