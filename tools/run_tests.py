#!/usr/bin/python3
"""Runs the tests of some suites from one queue, longest first. It builds nothing, unlike `make test`.

It leaves each test's outcome and cost in build-ci/tests/, and notes each failure in build-ci/failures.log at once.
"""

import argparse
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import ROOT, costs
from checks.costs import FAILED, Cost
from checks.jobs import Job, ListingError, Suite
from checks.processes import end_on_signals
from checks.report import REMEMBERED, Report, table_of
from checks.runner import Runner
from checks.schedule import usual_load
from checks.suites import SUITES

RECORDED = ROOT / "tests/costs"
# Stands for all the tests of a suite that could not be listed.
UNLISTED = "(listing the tests)"


def parse_options(suites: dict[str, Suite]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"The suites: {' '.join(suites)}")
    parser.add_argument("suites", nargs="*", metavar="SUITE", help="by default, those that have run before")
    parser.add_argument("-k", metavar="REGEX", default="", help="only the tests in whose names it is found")
    parser.add_argument("--failed", action="store_true", help="only the tests that failed when they last ran")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each test N times, and count each")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="the cores to use")
    parser.add_argument(
        "--load",
        type=float,
        default=os.environ.get("LOAD"),
        help=f"how many cores the tests that keep real time may use on average; {usual_load(32):.1f} of 32 by default",
    )
    parser.add_argument("--out", type=Path, default=ROOT / "build-ci", help="the folder for the results")
    parser.add_argument("--record", action="store_true", help="run nothing, but copy the last costs to tests/costs/")
    options = parser.parse_args()
    options.out = options.out.resolve()
    options.suites = options.suites or [name for name in suites if table_of(options.out, name).exists()]
    if not options.suites or not set(options.suites) <= set(suites):
        parser.error(f"name some of these suites: {' '.join(suites)}")
    return options


def record(name: str, suite: Suite, out: Path) -> None:
    """Leaves out the many short tests, in a suite whose usual cost describes them."""
    before = costs.read(RECORDED / f"{name}.tsv")
    recorded = {}
    for test, cost in costs.read(table_of(out, name)).items():
        if cost.outcome in (FAILED, REMEMBERED, "skipped"):
            cost = before.get(test, suite.usual)
        if cost is not suite.usual and max(cost.seconds, cost.processor_s, suite.usual.seconds) >= 1:
            recorded[test] = cost
    costs.write(RECORDED / f"{name}.tsv", recorded)


def chosen_jobs(name: str, suite: Suite, options: argparse.Namespace) -> list[Job]:
    failed = {test for test, cost in costs.read(table_of(options.out, name)).items() if cost.outcome == FAILED}
    if options.failed and not failed:
        return []

    def is_wanted(test: str) -> bool:
        return bool(re.search(options.k, test)) and (not options.failed or test in failed or UNLISTED in failed)

    return list(suite.jobs(name, costs.read(RECORDED / f"{name}.tsv"), is_wanted))


def main(suites: dict[str, Suite]) -> int | str:
    options = parse_options(suites)
    if options.record:
        for name in options.suites:
            record(name, suites[name], options.out)
        return 0
    end_on_signals()
    options.out.mkdir(parents=True, exist_ok=True)
    report, jobs = Report(options.out), []
    with ThreadPoolExecutor(options.jobs) as pool:
        listings = {name: pool.submit(chosen_jobs, name, suites[name], options) for name in options.suites}
    for name, listing in listings.items():
        try:
            jobs += listing.result()
        except ListingError as error:
            report.add(name, {UNLISTED: Cost(0, 0, FAILED)}, str(error))
    try:
        Runner(options.out, report, options.jobs).run(jobs * options.repeat, options.load or usual_load(options.jobs))
    finally:
        report.write_tables()
        has_passed = report.finish()
    return int(not has_passed) if jobs else "No test was run."


if __name__ == "__main__":
    sys.exit(main(SUITES))
