"""Tables of how each test of a suite ended, and what it took."""

import csv
from dataclasses import dataclass
from pathlib import Path

COLUMNS = ("test", "outcome", "seconds", "processor_s")
FAILED = "failed"


@dataclass(frozen=True)
class Cost:
    seconds: float
    processor_s: float
    outcome: str = "passed"


def read(table: Path) -> dict[str, Cost]:
    if not table.exists():
        return {}
    with table.open(newline="") as file:
        rows = csv.DictReader(file, delimiter="\t")
        return {row["test"]: Cost(float(row["seconds"]), float(row["processor_s"]), row["outcome"]) for row in rows}


def write(table: Path, costs: dict[str, Cost]) -> None:
    table.parent.mkdir(parents=True, exist_ok=True)
    with table.open("w", newline="") as file:
        writer = csv.writer(file, delimiter="\t", lineterminator="\n")
        writer.writerow(COLUMNS)
        for name, cost in sorted(costs.items()):
            writer.writerow([name, cost.outcome, f"{cost.seconds:.1f}", f"{cost.processor_s:.1f}"])
