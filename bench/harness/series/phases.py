"""When half of the workers had finished each phase of a run, when 90% had, and when the last one had."""

import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from statistics import mean, median

from ..documents import Document
from .critical_path import UNITS_PER_MS, Row, Rows, rows_of

KEPT_EVENTS = ("tick_loop_begun", "snapshot_begun", "part_stored")
CLOCK_ROUNDS = 30
# When each phase of a tick ended, counted from `submitted`.
OF_A_TICK: dict[str, Callable[[Row], int]] = {
    "step begun": lambda row: row.began,
    "step ended": lambda row: row.first_sent,
    "frames forwarded": lambda row: row.last_sent,
    "frames received": lambda row: max(row.last_sent, row.sender_arrived),
}
PHASES = ("start", *OF_A_TICK, "save")


def moments(logs: Path) -> dict[str, list[tuple[float, str, str]]]:
    """The Unix time, event and text of the lines in a machine's logs that begin or end a phase, by worker."""
    found = defaultdict(list)
    for log in logs.glob("worker-*.log"):
        for text in log.read_text(errors="replace").split("\n")[:-1]:
            if any(f'"event":"{event}"' in text for event in KEPT_EVENTS):
                line = json.loads(text)
                unix_s = datetime.fromisoformat(line["time"].replace("Z", "+00:00")).timestamp()
                found[str(line["id"])].append((round(unix_s, 3), line["event"], line["text"]))
    return found


def half_most_last(times: Iterable[float]) -> list[float]:
    ordered = sorted(times)
    return [ordered[-(-len(ordered) * percent // 100) - 1] for percent in (50, 90, 100)]


def clock_offsets(rows: Rows, hosts: list[Document]) -> dict[int, float]:
    """What to add to each worker's times. Wall clocks give the first guess, and the quickest markers correct it."""
    offsets = {
        int(worker): (host["began"]["unix_s"] - host["began"]["monotonic_s"]) * 1000 * UNITS_PER_MS
        for host in hosts
        for worker in host.get("traced_ticks", {})
    }
    quickest: dict[tuple[int, int], int] = {}
    for (worker, _), row in rows.items():
        if row.sender_sent and row.sender in offsets:
            ahead = row.submitted + row.sender_arrived - row.sender_delay - row.sender_sent
            quickest[worker, row.sender] = min(ahead, quickest.get((worker, row.sender), ahead))
    pairs = defaultdict(list)
    for (worker, sender), ahead in quickest.items():
        pairs[worker].append((sender, ahead))
        pairs[sender].append((worker, -ahead))
    for _ in range(CLOCK_ROUNDS):
        for worker, others in pairs.items():
            offsets[worker] = median(offsets[other] - ahead for other, ahead in others)
    return offsets


def shares(rows: Rows, keys: list[tuple[int, int]]) -> dict[str, float]:
    """What these workers did in these ticks, from one step's beginning to the next's, in mean ms."""
    sums, count = Counter[str](), 0
    for worker, tick in keys:
        if after := rows.get((worker, tick + 1)):
            row, count = rows[worker, tick], count + 1
            received = OF_A_TICK["frames received"](row)
            sums["stepping"] += row.running
            sums["for the core"] += row.first_sent - row.running
            sums["for frames"] += received - row.first_sent
            sums["for the next tick"] += after.submitted - row.submitted - received
            sums["the loop"] += row.loop_running
    return {name: total / count / UNITS_PER_MS for name, total in sums.items()}


def of_ticks(rows: Rows, offsets: dict[int, float], first: int, last: int) -> Document:
    """Means over the ticks. Each is timed from when half of its steps had begun."""
    by_tick: dict[int, dict[int, Row]] = defaultdict(dict)
    for (worker, tick), row in rows.items():
        by_tick[tick][worker] = row
    spreads, early, latest = defaultdict(list), [], []
    for tick in by_tick.keys() & range(first, last + 1):
        origin = half_most_last(offsets[worker] + row.submitted + row.began for worker, row in by_tick[tick].items())[0]
        for phase, end in OF_A_TICK.items():
            ends = {
                worker: offsets[worker] + row.submitted + end(row) - origin for worker, row in by_tick[tick].items()
            }
            spreads[phase].append(half_most_last(each / UNITS_PER_MS for each in ends.values()))
            if phase == "step ended":
                most = half_most_last(ends.values())[1]
                early += [(worker, tick) for worker in ends if ends[worker] <= most]
                latest.append((max(ends, key=ends.__getitem__), tick))
    return {
        "ms": {phase: [mean(column) for column in zip(*each)] for phase, each in spreads.items()},
        "shares": {"the first 90%": shares(rows, early), "the last": shares(rows, latest)},
    }


def of_logs(hosts: list[Document]) -> dict[str, list[float]]:
    """The start is timed from each node's, and a save from the first of its snapshots. Of saves, it gives the means."""
    starts, begun, stored = [], defaultdict(list), defaultdict(list)
    for host in hosts:
        for lines in host.get("moments", {}).values():
            starts += [at - host["began"]["unix_s"] for at, _, text in lines if text == "generation 1, tick 0"]
            tick = None
            for at, event, text in lines:
                if event == "snapshot_begun":
                    begun[tick:=text].append(at)
                elif event == "part_stored":
                    stored[tick].append(at)
                    tick = None
    whole = [tick for tick in begun if len(stored[tick]) == len(begun[tick])]
    saves = [half_most_last(at - min(begun[tick]) for at in stored[tick]) for tick in whole]
    found = {"start": half_most_last(starts) if starts else [], "save": [mean(column) for column in zip(*saves)]}
    return {phase: [1000 * each for each in seconds] for phase, seconds in found.items() if seconds}


def phases(hosts: list[Document], first: int, last: int) -> Document:
    """Empty unless the workers traced their ticks. Saves show only if they also logged debug lines."""
    if not (rows := rows_of(hosts)):
        return {}
    found = of_ticks(rows, clock_offsets(rows, hosts), first, last)
    return {**found, "ms": {**found["ms"], **of_logs(hosts)}}


COLUMNS = {phase: " / ".join(f"{{phases[ms][{phase}][{n}]:.0f}}" for n in range(3)) for phase in PHASES}
SHARE_COLUMNS = {
    name: " / ".join(f"{{phases[shares][{whose}][{name}]:.1f}}" for whose in ("the first 90%", "the last"))
    for name in ("stepping", "for the core", "for frames", "for the next tick", "the loop")
}
