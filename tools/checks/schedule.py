"""Decides which job starts when. It starts none itself."""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import accumulate

from checks.jobs import Job

# Even a cluster that mostly waits needs a core at times, and memory.
LEAST_WEIGHT = 0.7
# On a smaller machine, the tests that keep real time would leave no processor time to the others.
LEAST_CORES_TO_OVERLAP = 16
# Some hosts take the same share however little is asked of them. Yielding more than this would then take too long.
MOST_YIELDED = 1 / 3


def usual_load(cores: int) -> float:
    """Tests use the processors in bursts, and the room that those need grows with the root of their number."""
    return cores - 1.5 * math.sqrt(cores)


def in_order(jobs: list[Job]) -> list[Job]:
    """Each lane's longest first, and the lanes in step, so that the same mixture runs from the start to the end."""
    placed: list[tuple[float, Job]] = []
    for lane in dict.fromkeys(job.lane for job in jobs):
        own = sorted((job for job in jobs if job.lane == lane), key=lambda job: -job.seconds)
        before_s = [0.0, *accumulate(job.seconds for job in own)]
        placed += [(seconds / (before_s[-1] or 1), job) for seconds, job in zip(before_s, own)]
    return [job for _, job in sorted(placed, key=lambda pair: pair[0])]


class Schedule:
    """The jobs that keep real time use `load` cores between them on average. Those that only compute fill the rest."""

    def __init__(self, jobs: list[Job], cores: int, load: float) -> None:
        self._cores, self._load = cores, load
        self._real_time = deque(in_order([job for job in jobs if not job.only_computes]))
        self._computing = deque(sorted((job for job in jobs if job.only_computes), key=lambda job: -job.processor_s))

    def starts(self, running: Iterable[Job], stolen: float = 0) -> Iterator[Job]:
        """Takes the jobs that may now start off the queue. `stolen` is the share of the cores that the host takes."""
        running, load = list(running), self._load * (1 - min(stolen, MOST_YIELDED))
        weights = [self._weight(job) for job in running if not job.only_computes]
        computing = len(running) - len(weights)
        while self._real_time and (not weights or sum(weights) + self._weight(self._real_time[0]) <= load):
            weights.append(self._weight(self._real_time[0]))
            yield self._real_time.popleft()
        most = self._cores if not weights else self._cores // 2 if self._cores >= LEAST_CORES_TO_OVERLAP else 0
        for _ in range(min(most - computing, len(self._computing))):
            yield self._computing.popleft()

    def _weight(self, job: Job) -> float:
        # Without the upper bound, most of the machine would stand empty until there was room for one greedy test.
        return max(LEAST_WEIGHT, min(job.processor_s / max(job.seconds, 0.1), self._load / 3))
