"""One fault on one worker machine, from some point in a run to its end."""

import os
import subprocess
import sys
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Optional

from .children import die_with_parent


@dataclass
class Fault:
    """The keys of a run's `fault`. The network's conditions are only announced, for somebody else to impose."""

    machine: int  # its place among the hosts
    tick: Optional[int] = None
    after_s: Optional[float] = None  # from the start of the run, in place of a tick
    processor_share: float = 1
    cap_mbit: Optional[float] = None
    loss_percent: Optional[float] = None

    def check(self, worker_machines, ticks):
        if self.machine not in worker_machines:
            raise ValueError(f"the fault's machine must be from {worker_machines[0]} to {worker_machines[-1]}")
        if (self.tick is None) == (self.after_s is None) or not 0 <= (self.tick or 0) < ticks - 1:
            raise ValueError(f"a fault needs either a tick below {ticks - 1}, or after_s")
        if not 0 < self.processor_share <= 1 or abs(self.processor_share * (self._rivals() + 1) - 1) > 0.02:
            raise ValueError("processor_share must be one over a whole number, such as 0.5 or 0.33")

    def is_due(self, ticks_seen, elapsed_s):
        return elapsed_s >= self.after_s if self.tick is None else ticks_seen > self.tick

    def describe(self, hosts):
        when = f"{self.after_s:g} s after the start" if self.tick is None else f"tick {self.tick}"
        words = [f"fault on {hosts[self.machine]} from {when}"]
        if self._rivals():
            words.append(f"busy processes leave it {self.processor_share:g} of each core")
        if self.cap_mbit:
            words.append(f"impose a cap of {self.cap_mbit:g} Mbit/s from outside")
        if self.loss_percent:
            words.append(f"impose a loss of {self.loss_percent:g}% from outside")
        return "; ".join(words)

    @contextmanager
    def imposed(self):
        """The scheduler shares each core equally between a stepping thread and the busy processes that are bound to it."""
        busy = []
        try:
            for core in list(os.sched_getaffinity(0)) * self._rivals():
                busy.append(subprocess.Popen([sys.executable, "-Sc", "while True: pass"], preexec_fn=die_with_parent))
                os.sched_setaffinity(busy[-1].pid, {core})
            yield
        finally:
            for process in busy:
                process.kill()
            for process in busy:
                process.wait()

    def _rivals(self):
        return round(1 / self.processor_share) - 1
