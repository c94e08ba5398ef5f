"""Runs a forecast's members on a Dask cluster, and prints each town's odds.

    python3 dask_members.py tcp://head:8786 noon --hours 36 --members 1000 --places towns.geojson --out odds

Each worker needs the program and the Python package, and all must share the snapshot, the places and the folder for the
results. Each of a worker's threads runs one part at a time. If a worker is lost, Dask gives its parts to others, which
go on from the members that were finished.
"""

import argparse
import shutil
from pathlib import Path
from typing import Any

import tickgrid
from distributed import Client

# Enough that the last parts end at about the same time.
PARTS_FOR_EACH_THREAD = 8


def odds_from(client: Client, snapshot: Path, out: Path, members: int, **options: Any) -> tickgrid.Results:
    client.wait_for_workers(1)
    count = min(members, PARTS_FOR_EACH_THREAD * sum(client.nthreads().values()))
    options |= {"members": members, "threads": 1}
    parts = [
        client.submit(tickgrid.forecast, snapshot, out=out / "parts" / str(n), part=(n, count), retries=2, **options)
        for n in range(count)
    ]
    results = tickgrid.merge(client.gather(parts), out=out)
    shutil.rmtree(out / "parts", ignore_errors=True)
    return results


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scheduler")
    parser.add_argument("snapshot", type=lambda name: Path(name).resolve())
    parser.add_argument("--places", type=lambda name: Path(name).resolve(), required=True)
    parser.add_argument("--out", type=lambda name: Path(name).resolve(), required=True)
    parser.add_argument("--hours", type=float, required=True)
    parser.add_argument("--members", type=int, default=100)
    arguments = vars(parser.parse_args())
    with Client(arguments.pop("scheduler")) as client:
        print(odds_from(client, **arguments).places[["odds", "arrival_p50_s"]].to_dataframe())
