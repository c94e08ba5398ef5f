#!/usr/bin/env python3
"""Runs a scenario, or watches a cluster that runs it, and prints the figures of docs/internals/benchmarking.md.

Options that are not listed here go to `tickgrid up`. The exit status is 1 if any answer was wrong, or if a
fault found no victim.
"""

import argparse
import json
import re
import signal
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

from harness import aftermath, figures, golden
from harness.capped import CappedCluster
from harness.faults import Fault
from harness.gateway import Gateway, Gateways
from harness.local import TICKGRID, LocalCluster, LocalSite
from harness.network import Network
from harness.observer import Observer, RemoteCluster
from harness.query_phases import query_phases
from harness.summary import summary


def event(action):
    def subject_at_tick(text):
        subject, tick = text.split("@")
        return {"action": action, "subject": subject, "tick": int(tick)}

    return subject_at_tick


def fault(text):
    named = re.fullmatch(r"(\w+):(\w+)@(\d+)(?:\+([\d.]+))?", text)
    if not named or named[1] not in LocalSite.KINDS or named[2] not in LocalSite.RULES:
        raise argparse.ArgumentTypeError(f"write {'|'.join(LocalSite.KINDS)}:{'|'.join(LocalSite.RULES)}@TICK")
    return Fault(named[1], named[2], tick=int(named[3]), for_s=named[4] and float(named[4]))


def parse(words):
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("scenario")
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--workers", type=int, help="start a local cluster with this many")
    where.add_argument("--attach", metavar="URL", help="watch the cluster behind this gateway")
    add("--link-mbit", type=int, metavar="N", help="cap each worker's link, both ways; needs root")
    add("--ca", metavar="FILE", help="with --attach: the authority that signed the gateway's certificate")
    add("--token-file", metavar="FILE", help="with --attach: holds a token")
    add("--tickgrid", default=TICKGRID, metavar="PROGRAM", help="the build to measure")
    add("--tick-ms", type=int, default=100, help="0 is unpaced")
    add("--ticks", type=int, help="stop early")
    add("--golden", metavar="PATH", help="a file or folder of totals, or 'none'; by default tests/golden, or reference")
    add("--cell-bytes", type=int, default=8, help="the state of one cell")
    # It gains figures under queries. Off, so that the ticks are measured alone; turn it on for the targets on queries.
    # journal/queries.md has what that load costs.
    add("--forecasters", action="store_true", help="add the forecasters' load (hotspot only)")
    add("--share", default="0/1", metavar="I/N", help="of the forecasters, when N machines make the load together")
    # It gains the figure for an input's delay, at a cost that was not measured. Off, so that the ticks are measured
    # alone; turn it on for the target on inputs. It has no journal entry; see docs/internals/benchmarking.md.
    add("--input-every", type=float, metavar="SECONDS", help="time inputs that change nothing (hotspot only)")
    for action, subject in {"kill": "ROLE", "scale": "WORKERS", "drain": "WORKER"}.items():
        add(f"--{action}", dest="events", action="append", default=[], type=event(action), metavar=f"{subject}@TICK")
    add("--fault", dest="faults", action="append", default=[], type=fault, metavar="KIND:VICTIM@TICK[+SECONDS]")
    add("--patience", type=float, default=120, metavar="SECONDS", help="give up after this long without a tick")
    add("--scratch", metavar="FOLDER", help="where the run's temporary folder goes")
    add("--out", metavar="FILE", help="write the figures and every tick's record as JSON")
    options, options.for_up = parser.parse_known_args(words)
    if options.attach and (options.for_up or any(each["action"] != "drain" for each in options.events)):
        parser.error("--kill, --scale and the options of `tickgrid up` need --workers")
    if options.faults and (options.attach or options.link_mbit):
        parser.error("--fault goes with neither --attach nor --link-mbit")
    if options.link_mbit and (options.attach or any(each["action"] == "scale" for each in options.events)):
        parser.error("--link-mbit goes with neither --attach nor --scale")
    options.ticks = options.ticks or int(re.search(r"^ticks *= *([\d_]+)", Path(options.scenario).read_text(), re.M)[1])
    return options


def open_cluster(options, stack):
    if options.attach:
        token = Path(options.token_file).read_text().strip() if options.token_file else None
        return RemoteCluster(Gateway(options.attach, options.ca, token))
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir=options.scratch))
    run = [options.scenario, options.workers, folder]
    settings = ["--tick-ms", options.tick_ms, "--ticks", options.ticks, *options.for_up]
    if options.link_mbit:
        network = stack.enter_context(closing(Network()))
        return CappedCluster(network, options.link_mbit, *run, settings, options.tickgrid)
    return LocalCluster(*run, ["--stay", *settings], options.tickgrid)


def expected_totals(options):
    """Where they come from, and the records."""
    if options.golden == "none":
        return None, []
    path = Path(options.golden or golden.golden_file(options.scenario))
    if path.is_dir():
        path = golden.golden_file(options.scenario, path)
    if options.golden or path.exists():
        return path.name, golden.read(path)
    return "reference", golden.reference(options.scenario, "--ticks", options.ticks, program=options.tickgrid)


def all_gateways(cluster):
    """The first one names the others."""
    first = cluster.gateway
    deadline = time.monotonic() + first.timeout_s
    while True:
        cluster.check()
        try:
            others = replace(first, timeout_s=1).status().get("other_gateways", [])
            return Gateways([first, *(replace(first, url=url) for url in others)])
        except TimeoutError:
            if time.monotonic() > deadline:
                raise


def observe(options):
    with ExitStack() as stack:
        cluster = open_cluster(options, stack)
        stack.callback(cluster.stop)
        cluster.gateway.timeout_s = options.patience
        site = stack.enter_context(closing(LocalSite(cluster)))
        gateways = all_gateways(cluster)
        if options.forecasters:
            from harness.forecasters import Forecasters  # This alone needs Python 3.11.

            forecasters = Forecasters(gateways.each, options.scenario, *map(int, options.share.split("/")))
        observer = Observer(
            cluster, gateways, options.ticks - 1, options.events, options.input_every, options.faults, site
        )
        observer.follow()
        queries = forecasters.finish() if options.forecasters else None
        if queries:
            queries["phases"] = query_phases([gateways.live().get("/metrics").body.decode()])
        return observer, queries, gateways.live().get("/v1/slow-ticks").json()["slow_ticks"]


def measure(options):
    """The figures, and the records of the ticks that were timed."""
    observer, queries, slow_ticks = observe(options)
    ticks, struck = observer.live_ticks(), observer.injector.struck
    return {
        **figures.of_cluster(ticks, options.tick_ms, options.cell_bytes, observer.events),
        **aftermath.of_run(ticks, options.tick_ms, struck, observer.protection.changes, observer.sender.inputs),
        "faults_missed": [each.describe() for each in observer.injector.waiting],
        "usage": observer.usage.by_role(),
        "queries": queries,
        "slow_ticks": slow_ticks,
        "totals": golden.check(observer.ticks, *expected_totals(options)),
    }, ticks


def measure_and_print(words):
    """Returns the figures."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse(words)
    found, ticks = measure(options)
    title = " ".join(words)
    if options.out:
        Path(options.out).write_text(json.dumps({"title": title, "figures": found, "ticks": ticks}))
    print(summary(title, found))
    return found


def does_not_count(found):
    return bool(found["totals"]["wrong"] or found["faults_missed"] or (found["queries"] or {}).get("went_back"))


if __name__ == "__main__":
    sys.exit(does_not_count(measure_and_print(sys.argv[1:])))
