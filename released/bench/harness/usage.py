"""What a local cluster's processes cost, from /proc."""

import os
import re
from contextlib import suppress
from pathlib import Path

MIB = 1 << 20


def status_bytes(pid, field):
    """A size in /proc/PID/status, such as VmHWM; 0 for a process that is exiting."""
    found = re.search(rf"{field}:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return int(found[1]) * 1024 if found else 0


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Usage:
    """A process that has ended counts as it was last sampled."""

    def __init__(self):
        self._cpu_s = {}
        self._peak_bytes = {}
        self._peak_sum_bytes = {}

    def sample(self, processes):
        resident = {}
        for process in processes:
            role, pid = process["role"], process["pid"]
            with suppress(OSError):
                self._cpu_s.setdefault(role, {})[pid] = cpu_seconds(pid)
                self._peak_bytes[role] = max(self._peak_bytes.get(role, 0), status_bytes(pid, "VmHWM"))
                resident[role] = resident.get(role, 0) + status_bytes(pid, "VmRSS")
        for role, size in resident.items():
            self._peak_sum_bytes[role] = max(self._peak_sum_bytes.get(role, 0), size)

    def by_role(self):
        return {
            role: {
                "cpu_s": sum(self._cpu_s[role].values()),
                "peak_mib_one": self._peak_bytes[role] / MIB,
                "peak_mib_all": peak_sum / MIB,
            }
            for role, peak_sum in self._peak_sum_bytes.items()
        }
