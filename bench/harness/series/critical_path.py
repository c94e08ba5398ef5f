"""Where the time of late ticks went, from the rows that workers log under TICKGRID_TRACE_TICKS.

A tick is published when its last step has ended. From there, this follows whatever each event had been waiting for,
from machine to machine, back to a step of the tick before. No two machines' clocks need to agree for that.
"""

import json
from collections import Counter
from pathlib import Path
from statistics import mean
from typing import NamedTuple

from ..documents import Document
from ..figures import LAST_STARTUP_TICK

UNITS_PER_MS = 10
LATE_SHARE = 1.1
MOST_NAMED = 5
PARTS = (
    "step running",
    "step preempted",
    "step stolen",
    "before the step",
    "after the step",
    "first hop",
    "forwarding",
    "second hop",
    "at the boundary",
)


class Row(NamedTuple):
    """Times count from `submitted`, which is by the worker's clock, as the `sent` times are by their senders'."""

    tick: int
    submitted: int
    began: int
    ended: int
    running: int
    preempted: int
    first_sent: int
    last_sent: int
    written: int
    feeder: int
    feeder_sent: int
    feeder_arrived: int
    feeder_delay: int
    sender: int
    sender_sent: int
    sender_arrived: int
    sender_delay: int
    loop_running: int
    frames: int
    message_kib: int
    tile_kib: int


Rows = dict[tuple[int, int], Row]


def traced_ticks(logs: Path) -> dict[str, str]:
    """The rows in a machine's logs, by worker."""
    traced: dict[str, str] = {}
    for log in logs.glob("worker-*.log"):
        lines = [
            json.loads(line) for line in log.read_text(errors="replace").split("\n")[:-1] if "ticks_traced" in line
        ]
        if lines:
            traced[str(lines[0]["id"])] = "".join(line["text"] for line in lines)
    return traced


def rows_of(hosts: list[Document]) -> Rows:
    """By worker and tick."""
    rows = {}
    for worker, text in (each for host in hosts for each in host.get("traced_ticks", {}).items()):
        for row in (Row(*map(int, words.split())) for words in text.split(";")[:-1]):
            # A step that had not read its clocks by then, or that had a new thread, has no times.
            if row.running >= 0:
                rows[int(worker), row.tick] = row
    return rows


def path_to(rows: Rows, worker: int, tick: int) -> Counter[str]:
    """The parts of the time from the markers of the step that held this one up, until this one's."""
    row, before = rows[worker, tick], rows[worker, tick - 1]
    parts = Counter({"step running": row.running, "step preempted": row.preempted, "before the step": row.began})
    parts["step stolen"] = row.ended - row.began - row.running - row.preempted
    parts["after the step"] = row.first_sent - row.ended
    parts["at the boundary"] = row.submitted - before.submitted - max(before.sender_arrived, before.last_sent)
    sent = before.submitted + before.last_sent
    if before.sender_arrived > before.last_sent:
        sent, delay, before = before.sender_sent, before.sender_delay, rows[before.sender, tick - 1]
        parts["second hop" if sent > before.submitted + before.first_sent + 1 else "first hop"] = delay
    if sent > before.submitted + before.first_sent + 1:
        parts["forwarding"] = before.last_sent - max(before.feeder_arrived, before.first_sent)
        parts["first hop"] = before.feeder_delay if before.feeder_arrived > before.first_sent else 0
    return parts


def last_to_finish(rows: Rows, period_ms: float) -> dict[int, int]:
    """The worker, for each tick. One that began some tick when it was due has thereby shown when all the others were."""
    period = period_ms * UNITS_PER_MS
    origins: dict[int, float] = {}
    for (worker, tick), row in rows.items():
        if tick > 0:
            origins[worker] = min(origins.get(worker, float("inf")), row.submitted - tick * period)
    latest: dict[int, tuple[float, int]] = {}
    # A worker that joined a run which was behind has seen no such tick, and is placed by a marker from one that has.
    for (worker, tick), row in sorted(rows.items(), key=lambda each: each[0][1]):
        if worker in origins and row.sender in origins and row.sender_sent:
            offset = row.submitted + row.sender_arrived - row.sender_delay - row.sender_sent
            origins[worker] = min(origins[worker], origins[row.sender] + offset)
    for (worker, tick), row in rows.items():
        if worker in origins:
            finish = (row.submitted + row.first_sent - origins[worker], worker)
            latest[tick] = max(latest.get(tick, finish), finish)
    return {tick: worker for tick, (_, worker) in latest.items()}


def critical_path(client: Document, hosts: list[Document]) -> Document:
    """Means over the ticks that came later than a period after the one before. Empty if none of those was traced."""
    rows, period_ms, ticks = rows_of(hosts), client["run"]["tick_ms"], client["ticks"][LAST_STARTUP_TICK:]
    last = last_to_finish(rows, period_ms)
    paths, gaps_ms, workers = [], [], Counter[int]()
    for before, tick in zip(ticks, ticks[1:]):
        if (gap_ms := (tick["at_s"] - before["at_s"]) * 1000) < period_ms * LATE_SHARE:
            continue
        try:
            paths.append(path_to(rows, last[tick["tick"]], tick["tick"]))
        except KeyError:
            continue  # A worker on the path had just joined, or left before it had logged its last rows.
        gaps_ms.append(gap_ms)
        workers[last[tick["tick"]]] += 1
    if not paths:
        return {}
    return {
        "ticks": len(paths),
        "gap_ms": mean(gaps_ms),
        "ms": {part: mean(path[part] for path in paths) / UNITS_PER_MS for part in PARTS},
        "workers": ", ".join(f"{worker} ({count})" for worker, count in workers.most_common(MOST_NAMED)),
    }


COLUMNS = {
    "late ticks": "{critical_path[ticks]}",
    "their gap": "{critical_path[gap_ms]:.0f}",
    **{part: f"{{critical_path[ms][{part}]:.1f}}" for part in PARTS},
    "last to finish": "{critical_path[workers]}",
}
