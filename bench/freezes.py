#!/usr/bin/env python3
"""Checks on one machine that the reserve hides a freeze of any one process. It needs about 16 cores.

Near the peak of storm-60m, with the forecasters and inputs, it freezes one process for 500 ms every 5 s: a worker, the leader,
etcd's leader, a store and a gateway, twice over. The exit status is 1 if a gap is over 110 ms, the run is rolled back, or a
tick is wrong. Further options, such as --lead 0 or --replicas 2, go to measure.py.
"""

import sys

from harness.local import ROOT
from measure import does_not_count, measure_and_print

RUN = "--workers 6 --threads 2 --gateways 2 --forecasters --input-every 0.37"
VICTIMS = ["worker", "leader", "etcd_leader", "store", "gateway"] * 2
FIRST_TICK, TICKS_APART = 330, 50
LONGEST_GAP_MS = 110


def main() -> int:
    if {"-h", "--help"} & set(sys.argv):
        print(__doc__)
        return 0
    faults = [f"--fault=freeze:{victim}@{FIRST_TICK + n * TICKS_APART}+0.5" for n, victim in enumerate(VICTIMS)]
    found = measure_and_print([str(ROOT / "scenarios/storm-60m.toml"), *RUN.split(), *faults, *sys.argv[1:]])
    failed = does_not_count(found) or found["rollbacks"] > 0 or found["gap_ms"]["all"]["max"] > LONGEST_GAP_MS
    print("FAILED" if failed else "passed")
    return failed


if __name__ == "__main__":
    sys.exit(main())
