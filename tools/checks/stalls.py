"""Watches for the host's own stalls, so that a failure can be read beside them."""

import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

LEAST_STALL_S = 0.1
STALLS_SHOWN = 3


def time_of_day(unix_s: float) -> str:
    return time.strftime("%H:%M:%S", time.localtime(unix_s))


@dataclass(frozen=True)
class Stall:
    what: str
    began_s: float
    seconds: float

    def __str__(self) -> str:
        return f"{self.what} took {self.seconds:.2f} s at {time_of_day(self.began_s)}"


class Stalls:
    def __init__(self, log: Path) -> None:
        self._log = log
        self._seen: list[Stall] = []
        self._is_over = threading.Event()

    @contextmanager
    def watching(self) -> Iterator[None]:
        with tempfile.TemporaryFile() as file:

            def sync() -> None:
                os.pwrite(file.fileno(), b"x", 0)
                os.fsync(file.fileno())

            probes = [("a sleep of 0.02 s", lambda: time.sleep(0.02), 0), ("a sync", sync, 0.5)]
            threads = [threading.Thread(target=self._watch, args=probe) for probe in probes]
            for thread in threads:
                thread.start()
            try:
                yield
            finally:
                self._is_over.set()
                for thread in threads:
                    thread.join()

    def since(self, unix_s: float) -> str:
        stalls = [stall for stall in self._seen if stall.began_s + stall.seconds >= unix_s]
        worst = sorted(stalls, key=lambda stall: -stall.seconds)[:STALLS_SHOWN]
        return "; ".join([f"the host's stalls meanwhile: {len(stalls)}", *map(str, worst)])

    def _watch(self, what: str, probe: Callable[[], None], pause_s: float) -> None:
        while not self._is_over.wait(pause_s):
            began_s = time.time()
            probe()
            stall = Stall(what, began_s, time.time() - began_s)
            if stall.seconds >= LEAST_STALL_S:
                self._seen.append(stall)
                with self._log.open("a") as log:
                    print(stall, file=log)
