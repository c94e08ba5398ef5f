"""Runs the processes of the checks, and learns what each has taken."""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from checks.costs import FAILED, Cost

Result = TypeVar("Result")


def end_on_signals() -> None:
    """Makes each signal that should end the program a KeyboardInterrupt."""
    for ending in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT):
        # Under nohup, a hang-up stays ignored. An ignored SIGINT would be inherited, and some tests send one.
        if ending != signal.SIGHUP or signal.getsignal(ending) != signal.SIG_IGN:
            signal.signal(ending, signal.default_int_handler)


def result_of(future: Future[Result]) -> Result:
    """For the main thread, which alone runs signals' handlers. A plain wait sleeps through any signal that has come to
    another thread, or just before the wait."""
    while not wait([future], timeout=0.1).done:
        pass
    return future.result()


class Processes:
    def __init__(self, ending: signal.Signals) -> None:
        self._ending = ending
        self._lock = threading.Lock()
        self._running: set[int] = set()
        self._is_interrupted = False

    def run(self, command: list[str], log: Path, directory: Path, variables: dict[str, str]) -> Cost:
        began_s = time.monotonic()
        with self._lock, log.open("w") as output:
            if self._is_interrupted:
                raise InterruptedError
            child = subprocess.Popen(
                command,
                cwd=directory,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )
            self._running.add(child.pid)
        _, status, usage = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        with self._lock:
            self._running.remove(child.pid)
            if self._is_interrupted:
                raise InterruptedError
        return Cost(time.monotonic() - began_s, usage.ru_utime + usage.ru_stime, FAILED if status else "passed")

    def interrupt(self) -> None:
        """Every call of run() then raises InterruptedError, once its process has ended."""
        with self._lock:
            self._is_interrupted = True
            for pid in self._running:
                with suppress(ProcessLookupError):
                    os.kill(pid, self._ending)
