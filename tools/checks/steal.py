"""Measures how much of a virtual machine's processor time its host gives to others."""

import time
from collections import deque
from pathlib import Path

WINDOW_S = 30


class Steal:
    def __init__(self, stat: Path = Path("/proc/stat")) -> None:
        self._stat = stat
        self._readings: deque[tuple[float, int, int]] = deque()

    def share(self) -> float:
        """Of all the cores' time in about the last WINDOW_S."""
        *others, stolen = map(int, self._stat.read_text().split()[1:9])
        now_s, whole = time.monotonic(), sum(others) + stolen
        self._readings.append((now_s, whole, stolen))
        while len(self._readings) > 1 and self._readings[1][0] <= now_s - WINDOW_S:
            self._readings.popleft()
        _, whole_before, stolen_before = self._readings[0]
        return (stolen - stolen_before) / max(1, whole - whole_before)
