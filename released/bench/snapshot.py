#!/usr/bin/python3
"""Takes snapshots of a paced run while it is small and at its peak, and resumes the second on other workers.

    bench/snapshot.py scenarios/storm-120m.toml --workers 6 --threads 4 --then-workers 5
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import golden
from harness.local import TICKGRID, LocalCluster

TICKS_RESUMED = 30
CONTROL_S = 10
# So that the saved tick, which is up to two checkpoints old, is of the peak too.
TICKS_INTO_PEAK = 90


def copy(cluster: LocalCluster, out: Path) -> dict[str, float]:
    began_s = time.monotonic()
    with subprocess.Popen(
        [TICKGRID, "snapshot", "--dir", cluster.run_dir, "--out", out], stdout=subprocess.DEVNULL
    ) as process:
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, "the snapshot has failed"
    return {"began_s": began_s, "ended_s": time.monotonic(), "memory_mib": usage.ru_maxrss // 1024}


def measure(cluster: LocalCluster, tick: int, out: Path) -> dict[str, float]:
    """Follows the ticks, and begins the snapshot when this one arrives."""
    arrivals_s, copying = [], None
    with ThreadPoolExecutor(1) as pool:
        for arrival_s, record in cluster.gateway.ticks(0, cluster.check):
            arrivals_s.append(arrival_s)
            if copying and copying.done():
                break
            if record["tick"] >= tick and not copying:
                copying = pool.submit(copy, cluster, out)
    assert copying
    began_s, ended_s, memory_mib = copying.result().values()

    def worst_gap_ms(from_s: float, to_s: float) -> int:
        return round(1000 * max(b - a for a, b in zip(arrivals_s, arrivals_s[1:]) if b > from_s and a < to_s))

    index = json.loads((out / "snapshot.json").read_text())
    size_mb = sum(file["bytes"] for file in index["files"].values()) / 1e6
    return {
        "tick": index["tick"],
        "mb": round(size_mb),
        "mb_s": round(size_mb / (ended_s - began_s)),
        "memory_mib": memory_mib,
        "worst_gap_ms": worst_gap_ms(began_s, ended_s),
        "worst_gap_before_ms": worst_gap_ms(began_s - CONTROL_S, began_s),
    }


def disk_mb_s(file: Path, size_mb: float) -> int:
    """One sequential write with a sync at its end, while nothing else runs."""
    block, began_s = os.urandom(4_000_000), time.monotonic()
    with open(file, "wb") as out:
        out.writelines(block for _ in range(int(size_mb) // 4))
        os.fsync(out.fileno())
    return round(size_mb / (time.monotonic() - began_s))


def resume(scenario: Path, workers: int, folder: Path, options: list[str], expected: list[dict]) -> float:
    """Returns the seconds until the first tick."""
    began_s, last = time.monotonic(), expected[-1]["tick"]
    cluster = LocalCluster(scenario, workers, folder, [*options, "--stay", "--ticks", last + 1])
    try:
        seen = [each for _, each in zip(expected, cluster.gateway.ticks(expected[0]["tick"], cluster.check))]
    finally:
        cluster.stop()
    assert [record["totals"] for _, record in seen] == [record["totals"] for record in expected], "wrong totals"
    return round(seen[0][0] - began_s, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    for name in "--workers", "--threads", "--then-workers":
        parser.add_argument(name, type=int, required=True)
    given = parser.parse_args()
    truth, options = golden.read(golden.golden_file(given.scenario)), ["--threads", str(given.threads)]
    cells = [record["totals"]["cells"] for record in truth]
    peak = next(tick for tick, count in enumerate(cells) if count >= 0.95 * max(cells))

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        cluster = LocalCluster(given.scenario, given.workers, folder / "first", [*options, "--stay"])
        try:
            print("early", measure(cluster, peak // 3, folder / "early"), flush=True)
            result = measure(cluster, peak + TICKS_INTO_PEAK, folder / "peak")
        finally:
            cluster.stop()
        tick = int(result["tick"])
        print(
            "peak", result | {"cells": cells[tick], "disk_mb_s": disk_mb_s(folder / "probe", result["mb"])}, flush=True
        )
        options += ["--from", str(folder / "peak")]
        took_s = resume(
            given.scenario, given.then_workers, folder / "second", options, truth[tick + 1 :][:TICKS_RESUMED]
        )
        print(f"resumed with the golden totals; the first tick came after {took_s} s")


if __name__ == "__main__":
    main()
