"""Runs every check, each as a target of the Makefile, whatever becomes of the others. It ends with a summary.

Tests on real processes mostly wait, so the stages that only compute run beside them, on the processor time that they
leave. journal/ci-lanes.md has the reasons and the numbers.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Stage:
    target: str
    after: str | None = None
    only_computes: bool = False
    # Parts of the target that are stages of their own, so that they run beside the rest of it.
    apart: tuple[str, ...] = ()


STAGES = [
    Stage("ci-packages"),
    Stage("test-build", after="ci-packages"),
    Stage("test", after="test-build", apart=("test-unit", "test-spec", "test-faults-restless")),
    Stage("test-unit", after="test-build"),
    Stage("test-spec", after="test-unit"),
    Stage("test-faults-restless", after="test-build"),
    Stage("test-faults-others", after="test-build"),
    Stage("test-known-issues", after="test-build"),
    Stage("test-planted", after="test-build", only_computes=True),
    Stage("asan-build", after="ci-packages", only_computes=True),
    Stage("asan", after="asan-build"),
    Stage("tsan-build", after="asan-build", only_computes=True),
    Stage("tsan", after="tsan-build"),
    Stage("fuzz-build", after="tsan-build", only_computes=True),
    Stage("fuzz", after="fuzz-build"),
    Stage("lint", after="test-planted", only_computes=True, apart=("lint-clang",)),
    Stage("lint-clang", after="test-planted", only_computes=True),
]
# If one of these fails, the later stages try its work again. They must then take turns.
SHARED_WORK = ("ci-packages", "test-build")
# On a smaller machine the tests would leave no time to the rest, so the stages take turns there too.
LEAST_CORES_TO_OVERLAP = 16
# Linux shares processors equally among sessions, and heeds this only within one. So no stage gets a session of its own.
WHEN_IDLE = ["chrt", "--idle", "0"]
# What ctest, pytest, ninja, make and the linters say of each failure.
FAILURE = re.compile(r"^\s+\d+ - .*\(|^(FAILED|ERROR)[ :]|: (fatal )?error: |^\s+\d+:\d+\s+error |^make.*\*\*\*")
FAILURES_SHOWN = 30


@dataclass(frozen=True)
class Outcome:
    target: str
    has_passed: bool
    began_s: float
    ended_s: float
    processor_s: float
    failures: list[str]

    def __str__(self) -> str:
        return (
            f"make {self.target} {'passed' if self.has_passed else 'FAILED'} in {self.ended_s - self.began_s:.0f} s"
            f" (from {self.began_s:.0f} to {self.ended_s:.0f} s, {self.processor_s:.0f} core-seconds)"
        )


def usable_cores() -> int:
    """As the Makefile's JOBS, this allows 1.5 GiB for each."""
    available_kib = int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])
    return max(1, min(len(os.sched_getaffinity(0)), available_kib // (3 << 19)))


def failures_in(log: str) -> list[str]:
    return list(dict.fromkeys(line[:200] for line in log.splitlines() if FAILURE.search(line)))[:FAILURES_SHOWN]


class Runner:
    def __init__(self, cores: int, slots: int, logs: Path, slot_file: str) -> None:
        self._cores, self._logs = cores, logs
        self._slot_variables = {"TICKGRID_SLOT_FILE": slot_file, "TICKGRID_SLOTS": str(slots)}
        self._overlaps = cores >= LEAST_CORES_TO_OVERLAP
        self._began = time.monotonic()
        self._turn, self._lock = threading.Lock(), threading.Lock()
        self._running: set[int] = set()
        self._is_interrupted = False

    def elapsed_s(self) -> float:
        return time.monotonic() - self._began

    def run(self, stage: Stage, earlier: Future[Outcome] | None) -> Outcome:
        before = earlier.result() if earlier else None
        log = self._logs / f"{stage.target}.log"
        with ExitStack() as stack:
            if not self._overlaps:
                stack.enter_context(self._turn)
            began_s = self.elapsed_s()
            has_passed, processor_s = self._call(self._command(stage, before), log)
        if stage.target in SHARED_WORK and not has_passed:
            self._overlaps = False
        text = log.read_text(errors="replace")
        failures = [] if has_passed else failures_in(text)
        outcome = Outcome(stage.target, has_passed, began_s, self.elapsed_s(), processor_s, failures)
        with self._lock:
            print(f"==== {log}\n{text}==== {outcome}", flush=True)
        return outcome

    def interrupt(self) -> None:
        with self._lock:
            self._is_interrupted = True
            for pid in self._running:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGTERM)

    def _command(self, stage: Stage, before: Outcome | None) -> list[str]:
        command = ["make", "--keep-going", stage.target, *(f"--assume-old={part}" for part in stage.apart)]
        if before and before.has_passed:
            command.append(f"--assume-old={before.target}")
        if not self._overlaps or stage.target in SHARED_WORK:
            return [*command, f"JOBS={self._cores}"]
        variables = {
            "JOBS": self._cores // 2,
            "CLUSTERS": self._cores // 4,
            "FAULT_CLUSTERS": self._cores // 4,
            "WHEN_IDLE": " ".join(WHEN_IDLE),
        }
        command += [f"{name}={value}" for name, value in (variables | self._slot_variables).items()]
        return WHEN_IDLE + command if stage.only_computes else command

    def _call(self, command: list[str], log: Path) -> tuple[bool, float]:
        """Whether it succeeded, and its processor time."""
        with self._lock, log.open("w") as output:
            if self._is_interrupted:
                return False, 0
            print("==== starting:", *command, flush=True)
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
            self._running.add(child.pid)
        _, status, usage = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        with self._lock:
            self._running.remove(child.pid)
        return child.returncode == 0, usage.ru_utime + usage.ru_stime


def run_all(runner: Runner) -> list[Outcome]:
    futures: dict[str, Future[Outcome]] = {}
    with ThreadPoolExecutor(len(STAGES)) as pool:
        try:
            for stage in STAGES:
                futures[stage.target] = pool.submit(runner.run, stage, futures[stage.after] if stage.after else None)
            return [future.result() for future in futures.values()]
        finally:
            runner.interrupt()


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.environ.get("JOBS") or usable_cores(), help="the cores to use")
    parser.add_argument("--slots", type=int, help="tests on real processes at once; by default one for each 2 cores")
    parser.add_argument("--logs", type=Path, default=Path("build-ci"), help="the folder for each stage's log")
    options = parser.parse_args()
    options.logs.mkdir(parents=True, exist_ok=True)
    for ending in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT):
        # Under nohup, a hang-up stays ignored. An ignored SIGINT would be inherited, and some tests send one.
        if ending != signal.SIGHUP or signal.getsignal(ending) != signal.SIG_IGN:
            signal.signal(ending, signal.default_int_handler)
    os.environ["PYTEST_ADDOPTS"] = "--instafail --durations=0 --durations-min=10 " + os.environ.get(
        "PYTEST_ADDOPTS", ""
    )
    with tempfile.NamedTemporaryFile(prefix="tickgrid-slots-") as slot_file:
        runner = Runner(options.jobs, options.slots or max(1, options.jobs // 2), options.logs, slot_file.name)
        outcomes = run_all(runner)
    failed = [outcome.target for outcome in outcomes if not outcome.has_passed]
    lines = [line for outcome in outcomes for line in (str(outcome), *outcome.failures)]
    lines.append(f"{'FAILED: ' + ', '.join(failed) if failed else 'All passed'}, after {runner.elapsed_s():.0f} s")
    (options.logs / "summary.txt").write_text("\n".join(lines) + "\n")
    print("", *lines, sep="\n")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
