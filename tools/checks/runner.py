"""Runs the jobs of a schedule, each with a folder of its own."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path

from checks.costs import FAILED, Cost
from checks.jobs import Job
from checks.processes import Processes
from checks.report import REMEMBERED, Report
from checks.schedule import Schedule
from checks.stalls import Stalls, time_of_day
from checks.steal import Steal
from checks.suites import IN_MEMORY

# tini adopts the processes whose parents a test kills, so that their processor time counts as the test's.
ADOPTING = ["tini", "-s", "-g", "--"]
# Linux shares processors equally among sessions, and heeds this only within one. So no job gets a session of its own.
WHEN_IDLE = ["chrt", "--idle", "0"]
# A cluster's files take 0.4 GB, and its processes more.
MEMORY_FOR_EACH_CORE = 3 << 29
# Threads are started only as they are needed.
MOST_THREADS = 4096


@dataclass(frozen=True)
class Ending:
    results: dict[str, Cost]
    # These two are only for a job that has failed.
    output: str = ""
    details: str = ""


@contextmanager
def _in_memory(folder: Path, cores: int) -> Iterator[None]:
    """One disk cannot keep up with the syncs of a hundred machines. Without the right or the memory, it has to."""
    has_room = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >= cores * MEMORY_FOR_EACH_CORE
    mount = ["mount", "-t", "tmpfs", "-o", "mode=700", "tickgrid-tests", str(folder)]
    if not has_room or subprocess.run(mount, capture_output=True).returncode != 0:
        print("The fault tests' folders are on the disk.")
        yield
        return
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder])


class Runner:
    def __init__(self, out: Path, report: Report, cores: int) -> None:
        self._out, self._report, self._cores = out, report, cores
        self._processes = Processes(signal.SIGINT)
        self._stalls = Stalls(out / "stalls.log")

    def run(self, jobs: list[Job], load: float) -> None:
        scratch = Path(tempfile.mkdtemp(prefix="tickgrid-tests-"))
        for lane in {job.lane for job in jobs}:
            (scratch / lane).mkdir()
        memory = scratch / IN_MEMORY
        try:
            with self._stalls.watching(), _in_memory(memory, self._cores) if memory.exists() else nullcontext():
                self._drain(jobs, load, scratch)
        finally:
            shutil.rmtree(scratch, ignore_errors=True)

    def _drain(self, jobs: list[Job], load: float, scratch: Path) -> None:
        schedule, tests = Schedule(jobs, self._cores, load), sum(len(job.tests) for job in jobs)
        is_mixed = not all(job.only_computes for job in jobs)
        steal = Steal()
        running: dict[Future[Ending], Job] = {}
        with ThreadPoolExecutor(MOST_THREADS) as pool:
            try:
                while True:
                    for job in schedule.starts(running.values(), steal.share()):
                        prefix = WHEN_IDLE if job.only_computes and is_mixed else []
                        running[pool.submit(self._run_job, job, prefix, scratch / job.lane)] = job
                    if not running:
                        return
                    for future in wait(running, timeout=10, return_when=FIRST_COMPLETED).done:
                        ending = future.result()
                        print(ending.output, end="")
                        self._report.add(running.pop(future).suite, ending.results, ending.details)
                    self._report.tell_progress(tests)
            finally:
                self._processes.interrupt()

    def _run_job(self, job: Job, prefix: list[str], parent: Path) -> Ending:
        if job.verdict and job.verdict.has_passed():
            return Ending(dict.fromkeys(job.tests, Cost(0, 0, REMEMBERED)))
        scratch, began_s = Path(tempfile.mkdtemp(prefix="", dir=parent)), time.time()
        command = [*ADOPTING, *prefix, *job.command(scratch)]
        whole = self._processes.run(command, scratch / "output.log", job.directory, job.environment)
        output = (scratch / "output.log").read_text(errors="replace")
        ending = Ending(job.results(scratch, output, whole))
        if failed := [name for name, cost in ending.results.items() if cost.outcome == FAILED]:
            stalls = self._stalls.since(began_s)
            details = f"from {time_of_day(began_s)}; {stalls}; files in {self._keep(scratch, job.suite, failed[0])}"
            ending = Ending(ending.results, output, details)
        elif job.verdict and all(cost.outcome == "passed" for cost in ending.results.values()):
            job.verdict.record_pass()
        shutil.rmtree(scratch, ignore_errors=True)
        return ending

    def _keep(self, scratch: Path, suite: str, test: str) -> Path:
        """Copies a job's files, except for the largest."""
        name = re.sub(r"\W+", "-", test.rpartition("::")[2])[:80]
        kept = self._out / "failed" / f"{suite}-{name}-{scratch.name}"
        kept.mkdir(parents=True, exist_ok=True)
        small_files = ["find", ".", "-xdev", "-type", "f", "-size", "-32M"]
        subprocess.run([*small_files, "-exec", "cp", "--parents", "-t", str(kept), "{}", "+"], cwd=scratch)
        return kept
