#!/usr/bin/env python3
"""Checks on one machine that a run with two replicas misses no tick when its processes fail. It needs about 32 cores.

Near the peak of storm-60m it kills a worker, freezes another for 5 s, freezes the leader for good, freezes etcd's leader,
and kills a gateway. The exit status is 1 if a gap is over 150 ms, the run is rolled back, a tick is wrong, or a shard is
unprotected before the first fault. Further options, such as --forecasters or --out, go to measure.py.
"""

import sys
from collections.abc import Iterator

from harness.documents import Document
from harness.local import ROOT
from measure import does_not_count, measure_and_print

RUN = "--workers 12 --threads 2 --replicas 2 --gateways 2 --input-every 1"
FAULTS = ["kill:worker@400", "freeze:worker@520+5", "freeze:leader@640", "freeze:etcd_leader@740", "kill:gateway@820"]
LONGEST_GAP_MS = 150


def failures(found: Document) -> Iterator[str]:
    if does_not_count(found):
        yield "the run does not count"
    if (worst := found["gap_ms"]["all"]["max"]) > LONGEST_GAP_MS:
        yield f"a gap of {worst:.0f} ms was over {LONGEST_GAP_MS}"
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
