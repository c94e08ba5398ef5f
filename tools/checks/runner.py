"""Runs the jobs of a schedule, each with a folder of its own."""

import re
import signal
import subprocess
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from checks.costs import FAILED, Cost
from checks.folders import Folders, temporary_folder_in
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
# Threads are started only as they are needed.
MOST_THREADS = 4096


@dataclass(frozen=True)
class Ending:
    results: dict[str, Cost]
    # These two are only for a job that has failed.
    output: str = ""
    details: str = ""


class Runner:
    def __init__(self, out: Path, report: Report, cores: int) -> None:
        self._out, self._report, self._cores = out, report, cores
        self._processes = Processes(signal.SIGINT)
        self._stalls = Stalls(out / "stalls.log")

    def run(self, jobs: list[Job], load: float) -> None:
        with self._stalls.watching(), Folders(self._cores) as folders:
            self._drain(jobs, load, folders)

    def _drain(self, jobs: list[Job], load: float, folders: Folders) -> None:
        schedule, tests = Schedule(jobs, self._cores, load), sum(len(job.tests) for job in jobs)
        is_mixed = not all(job.only_computes for job in jobs)
        steal = Steal()
        running: dict[Future[Ending], Job] = {}
        with ThreadPoolExecutor(MOST_THREADS) as pool:
            try:
                while True:
                    for job in schedule.starts(running.values(), steal.share()):
                        prefix = WHEN_IDLE if job.only_computes and is_mixed else []
                        running[pool.submit(self._run_job, job, prefix, folders)] = job
                    if not running:
                        return
                    for future in wait(running, timeout=10, return_when=FIRST_COMPLETED).done:
                        ending = future.result()
                        print(ending.output, end="")
                        self._report.add(running.pop(future).suite, ending.results, ending.details)
                    self._report.tell_progress(tests)
            finally:
                self._processes.interrupt()

    def _run_job(self, job: Job, prefix: list[str], folders: Folders) -> Ending:
        if job.verdict and job.verdict.has_passed():
            return Ending(dict.fromkeys(job.tests, Cost(0, 0, REMEMBERED)))
        with folders.new(on_own_disk=not job.only_computes and job.lane != IN_MEMORY) as scratch:
            return self._run_in(scratch, job, prefix)

    def _run_in(self, scratch: Path, job: Job, prefix: list[str]) -> Ending:
        command, began_s = [*ADOPTING, *prefix, *job.command(scratch)], time.time()
        variables = {"TMPDIR": str(temporary_folder_in(scratch))} | job.environment
        whole = self._processes.run(command, scratch / "output.log", job.directory, variables)
        output = (scratch / "output.log").read_text(errors="replace")
        ending = Ending(job.results(scratch, output, whole))
        if failed := [name for name, cost in ending.results.items() if cost.outcome == FAILED]:
            stalls = self._stalls.since(began_s)
            details = f"from {time_of_day(began_s)}; {stalls}; files in {self._keep(scratch, job.suite, failed[0])}"
            ending = Ending(ending.results, output, details)
        elif job.verdict and all(cost.outcome == "passed" for cost in ending.results.values()):
            job.verdict.record_pass()
        return ending

    def _keep(self, scratch: Path, suite: str, test: str) -> Path:
        """Copies a job's files, except for the largest."""
        name = re.sub(r"\W+", "-", test.rpartition("::")[2])[:80]
        kept = self._out / "failed" / f"{suite}-{name}-{scratch.name}"
        kept.mkdir(parents=True, exist_ok=True)
        small_files = ["find", ".", "-xdev", "-type", "f", "-size", "-32M"]
        subprocess.run([*small_files, "-exec", "cp", "--parents", "-t", str(kept), "{}", "+"], cwd=scratch)
        return kept
