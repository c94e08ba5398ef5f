#!/usr/bin/env python3
"""Checks on one machine that a run with two replicas misses no tick when its processes fail. It needs about 32 cores.

Near the peak of storm-60m it kills a worker, freezes another for 5 s, freezes the leader for good, and freezes etcd's leader.
The exit status is 1 if a gap is over 200 ms, the run is rolled back, a tick is wrong, or a shard is unprotected before the
first fault. Further options, such as --forecasters or --out, go to measure.py.
"""

import sys
from collections.abc import Iterator

from harness.documents import Document
from harness.figures import LATE_GAP_MS
from harness.local import ROOT
from measure import does_not_count, measure_and_print

RUN = "--workers 12 --threads 2 --replicas 2 --gateways 2 --input-every 1"
FAULTS = ["kill:worker@400", "freeze:worker@520+5", "freeze:leader@640", "freeze:etcd_leader@740"]


def failures(found: Document) -> Iterator[str]:
    if does_not_count(found):
        yield "the run does not count"
    if late := found["gap_ms"]["all"]["late"]:
        yield f"{late} gaps were over {LATE_GAP_MS} ms"
    if found["rollbacks"]:
        yield f"{found['rollbacks']} rollbacks"
    if found["unprotected_before_faults"]:
        yield f"{found['unprotected_before_faults']} shards were unprotected before the first fault"


def main() -> int:
    if {"-h", "--help"} & set(sys.argv):
        print(__doc__)
        return 0
    words = [str(ROOT / "scenarios/storm-60m.toml"), *RUN.split(), *(f"--fault={fault}" for fault in FAULTS)]
    failed = "; ".join(failures(measure_and_print(words + sys.argv[1:])))
    print(f"FAILED: {failed}" if failed else "passed")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
