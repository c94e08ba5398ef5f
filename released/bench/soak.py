#!/usr/bin/env python3
"""Samples a running `tickgrid up` once a minute, as JSON lines: memory, descriptors and disk, by role."""

import argparse
import json
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path


def disk_bytes(folder):
    total = 0
    for path in Path(folder).rglob("*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def sample(run):
    roles = defaultdict(Counter)
    for process in json.loads((run / "processes.json").read_text()):
        proc = Path("/proc", str(process["pid"]))
        roles[process["role"]].update(
            resident_mib=int((proc / "statm").read_text().split()[1]) // 256,
            descriptors=len(list((proc / "fd").iterdir())),
            disk_mib=disk_bytes(process["data_dir"]) >> 20 if process["data_dir"] else 0,
        )
    return roles


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="the run's folder")
    parser.add_argument("--minutes", type=int, default=60)
    options = parser.parse_args()
    began = time.monotonic()
    for minute in range(options.minutes + 1):
        time.sleep(max(began + 60 * minute - time.monotonic(), 0))
        print(json.dumps({"minute": minute, **sample(options.dir)}), flush=True)


if __name__ == "__main__":
    main()
