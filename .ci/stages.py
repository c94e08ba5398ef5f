"""Runs every check, each as a target of the Makefile, whatever becomes of the others. It ends with a summary.

All that needs a compiler comes first. Then `make test` runs all the suites from one queue, with nothing beside it.
journal/ci-queue.md has the reasons and the numbers.
"""

import argparse
import os
import re
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))

from checks.costs import FAILED, Cost
from checks.processes import Processes, end_on_signals, result_of
from checks.report import announce_failure, closing_line

# Each build, with the suites that need it.
BUILDS = {
    "test-build": "unit cluster etcd-3.5 faults-restless faults-others known-issues",
    "asan-build": "asan-unit asan-cluster",
    "tsan-build": "tsan-unit tsan-cluster",
    "fuzz-build": "fuzz",
}
# In the order in which they start: what soon finds the commonest mistakes, and then the longest.
COMPILING = (
    "test-build lint-quick asan-build tsan-build test-spec test-planted lint-clang lint-odr fuzz-build test-api"
).split()
# It compiles the same files, which ccache then has.
WAITS_FOR = {"test-planted": "test-build"}
STAGES = ["ci-packages", *COMPILING, "test"]
# `make test` would begin with these.
PARTS_OF_TEST = ("test-build", "test-spec", "test-api")
# While one stage waits for its last file, the others keep the cores busy.
MOST_STAGES_AT_ONCE = 3
# What the tests' queue, ninja, make and the linters say of each failure, and the queue of each suite.
NOTABLE = re.compile(
    r"^(FAILED|ERROR)[ :]|^    from \d\d:|: (fatal )?error: |^\s+\d+:\d+\s+error |^make.*\*\*\*|^suite [\w.-]+: "
)
LINES_SHOWN = 100
CLOSING_LINE = re.compile(r"^(?P<passed>\d+) passed, (?P<failed>\d+) failed, (?P<skipped>\d+) skipped$", re.MULTILINE)


@dataclass(frozen=True)
class Outcome:
    target: str
    began_s: float
    cost: Cost
    notable: list[str]
    tests: Counter[str]

    @property
    def has_failed(self) -> bool:
        return self.cost.outcome == FAILED

    def __str__(self) -> str:
        return (
            f"make {self.target} {'FAILED' if self.has_failed else 'passed'} in {self.cost.seconds:.0f} s"
            f" (from {self.began_s:.0f} s, {self.cost.processor_s:.0f} core-seconds)"
        )


def compilers_that_fit() -> int:
    """As the Makefile's JOBS, this allows 1.5 GiB for each."""
    available_kib = int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])
    return max(1, available_kib // (3 << 19))


def notable_in(log: str) -> list[str]:
    return list(dict.fromkeys(line[:400] for line in log.splitlines() if NOTABLE.search(line)))[:LINES_SHOWN]


def tests_in(log: str) -> Counter[str]:
    counts = [match.groupdict() for match in CLOSING_LINE.finditer(log)]
    return Counter({outcome: int(count) for outcome, count in counts[-1].items()} if counts else {})


class Stages:
    def __init__(self, cores: int, out: Path) -> None:
        self._cores, self._out = cores, out
        self._processes = Processes(signal.SIGTERM)
        self._printing = threading.Lock()
        self._began_s = time.monotonic()

    def elapsed_s(self) -> float:
        return time.monotonic() - self._began_s

    def run(self, chosen: list[str]) -> list[Outcome]:
        fitting = compilers_that_fit()
        at_once = min(MOST_STAGES_AT_ONCE, fitting)
        futures: dict[str, Future[Outcome]] = {}
        with ThreadPoolExecutor(at_once) as pool:
            try:
                outcomes = [result_of(pool.submit(self._make, "ci-packages"))]
                jobs = f"JOBS={min(self._cores, fitting // at_once)}"
                for target in (target for target in COMPILING if target in chosen):
                    futures[target] = pool.submit(
                        self._make, target, jobs, after=futures.get(WAITS_FOR.get(target, ""))
                    )
                outcomes += [result_of(future) for future in futures.values()]
                broken = [outcome.target for outcome in outcomes if outcome.has_failed]
                suites = " ".join(suites for build, suites in BUILDS.items() if build not in broken)
                if "test" in chosen and suites:
                    words = [f"JOBS={min(self._cores, fitting)}", f"SUITES={suites}"]
                    words += [f"--assume-old={part}" for part in PARTS_OF_TEST]
                    outcomes.append(result_of(pool.submit(self._make, "test", *words)))
                return outcomes
            finally:
                self._processes.interrupt()

    def _make(self, target: str, *words: str, after: Future[Outcome] | None = None) -> Outcome:
        if after:
            after.result()
        command, log = ["make", "--keep-going", target, *words], self._out / f"{target}.log"
        with self._printing:
            print("==== starting:", *command, flush=True)
        began_s = self.elapsed_s()
        cost = self._processes.run(command, log, Path.cwd(), {})
        text = log.read_text(errors="replace")
        outcome = Outcome(target, began_s, cost, notable_in(text), tests_in(text))
        with self._printing:
            print(f"==== {log}\n{text}==== {outcome}", flush=True)
            if outcome.has_failed:
                announce_failure(self._out, "\n".join([str(outcome), *outcome.notable]))
        return outcome


def summary(outcomes: list[Outcome], elapsed_s: float) -> str:
    """The failures come last."""
    in_order = sorted(outcomes, key=lambda outcome: outcome.has_failed)
    lines = [line for outcome in in_order for line in (str(outcome), *outcome.notable)]
    tests = sum((outcome.tests for outcome in outcomes), Counter[str]())
    lines += [closing_line(tests)] if tests else []
    failed = [outcome.target for outcome in outcomes if outcome.has_failed]
    lines.append(f"{'FAILED: ' + ', '.join(failed) if failed else 'All passed'}, after {elapsed_s:.0f} s")
    return "\n".join(lines) + "\n"


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__, epilog=f"The stages: {' '.join(STAGES)}")
    parser.add_argument("stages", nargs="*", metavar="STAGE", help="by default all; `compiling` is all but `test`")
    cores = os.environ.get("JOBS") or len(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=cores, help="the cores to use")
    options = parser.parse_args()
    if unknown := set(options.stages) - {*STAGES, "compiling"}:
        parser.error(f"there is no stage {', '.join(sorted(unknown))}")
    chosen = options.stages or STAGES
    chosen = [*chosen, *(COMPILING if "compiling" in chosen else []), *(BUILDS if "test" in chosen else [])]
    out = Path("build-ci")
    if not options.stages:
        shutil.rmtree(out, ignore_errors=True)
    out.mkdir(exist_ok=True)
    (out / "failures.log").touch()
    end_on_signals()
    stages = Stages(options.jobs, out)
    outcomes = stages.run(chosen)
    text = summary(outcomes, stages.elapsed_s())
    (out / "summary.txt").write_text(text)
    print(f"\n{text}", end="")
    return any(outcome.has_failed for outcome in outcomes)


if __name__ == "__main__":
    sys.exit(main())
