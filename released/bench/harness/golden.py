"""The totals that a run must have."""

import json
import subprocess
from pathlib import Path

from .documents import Document
from .local import ROOT, TICKGRID


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines() if line]


def golden_file(scenario, folder=ROOT / "tests/golden"):
    return Path(folder) / f"{Path(scenario).stem}.jsonl"


def read(path):
    return parse_lines(Path(path).read_text())


def reference(scenario, *options, program=TICKGRID, environment=None):
    command = [str(word) for word in [program, "reference", scenario, *options]]
    return parse_lines(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, env=environment).stdout)


def differs(record: Document, expected: Document) -> bool:
    """In its totals, or in its digest if both have one."""
    digests = {each["digest"] for each in (record, expected) if "digest" in each}
    return record["totals"] != expected["totals"] or len(digests) > 1


def compare(records, expected):
    """How many records `expected`, which may be thinned, could check, and the ticks of those that differ."""
    known = {record["tick"]: record for record in expected}
    checked = [record for record in records if record["tick"] in known]
    return len(checked), [record["tick"] for record in checked if differs(record, known[record["tick"]])]


def check(ticks, against, expected):
    """The verdict on a run's records, which must be consecutive from tick 0. `against` names the source of `expected`."""
    checked, wrong = compare(ticks, expected)
    out_of_order = [tick["tick"] for index, tick in enumerate(ticks) if tick["tick"] != index]
    return {"against": against, "seen": len(ticks), "checked": checked, "wrong": sorted(wrong + out_of_order)}
