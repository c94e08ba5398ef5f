"""What the timing client asks the gateway besides the ticks, so that late ticks can be explained afterwards."""

import json
import re
import threading
import time
from collections import Counter
from contextlib import suppress

from ..figures import LAST_STARTUP_TICK
from ..gateway import UNREACHABLE

POLL_EVERY_S = 2
TRACED_GAP_MS = 150
MOST_TRACES = 30
TICKS_BEFORE_A_GAP = 7
# Half of what a gateway remembers. A trace costs it work, so one is fetched during a run only if it would soon be lost.
SAFE_TICKS, SAFE_SLOW_TICKS = 128, 32
MOST_MOVES = 4096
LAST_LOOK_S, LAST_LOOK_ATTEMPTS = 60, 3
STATUS_KEYS = ("tick", "state", "reason", "slow_machines", "cores_needed")
TRACE_COLUMNS = ("worker", "late_ms", "wait_ms", "waited_for", "step_ms", "busy_ms", "cells")


def worst_gaps(ticks):
    """The ticks that deserve a trace, the worst first."""
    steady = ticks[LAST_STARTUP_TICK:]
    gaps_ms = {tick["tick"]: (tick["at_s"] - before["at_s"]) * 1000 for before, tick in zip(steady, steady[1:])}
    late = [tick for tick, gap_ms in gaps_ms.items() if gap_ms > TRACED_GAP_MS]
    return sorted(late, key=gaps_ms.get, reverse=True)[:MOST_TRACES]


def rows_by_tick(trace, period_ms):
    """Rows of TRACE_COLUMNS from a trace. `late_ms` is from when the tick was due until the worker began it.

    `wait_ms` is the part of that in which the worker was not still stepping the tick before, even if it names no cause.
    """
    rows, free_ms, causes, first_tick = {}, {}, {}, None
    for event in trace["traceEvents"]:
        if event["ph"] != "X":
            continue
        worker, named = event["tid"], re.fullmatch(r"tick (\d+)", event["name"])
        if not named:
            causes[worker] = event["name"].replace("wait for ", "")
            continue
        tick, began_ms, step_ms = int(named[1]), event["ts"] / 1000, event["dur"] / 1000
        first_tick = tick if first_tick is None else first_tick
        if "cells" not in event["args"]:
            continue  # This is the gateway's own span.
        free = free_ms.get(worker, 0)
        due_ms = (tick - first_tick) * period_ms if period_ms else free
        waiting = round(began_ms - due_ms), round(began_ms - max(due_ms, free)), causes.pop(worker, None)
        stepping = round(step_ms), round(event["args"]["busy_ms"]), event["args"]["cells"]
        rows.setdefault(tick, []).append([worker, *waiting, *stepping])
        free_ms[worker] = began_ms + step_ms
    return {tick: sorted(some, key=lambda row: row[0]) for tick, some in rows.items()}


class Diagnosis(threading.Thread):
    """During the run it parses only small answers, so that it never keeps the interpreter from the tick reader."""

    def __init__(self, gateways, ticks, began):
        """`ticks` is the list to which the reader appends."""
        super().__init__(daemon=True)
        self._gateways, self._ticks, self._began = gateways, ticks, began
        self._over = threading.Event()
        self._statuses, self._slow_ticks, self._traces, self._fetched_in_ticks = [], {}, {}, []

    def run(self):
        while not self._over.wait(POLL_EVERY_S):
            if self._ticks:
                self._poll_status()
                self._save_endangered_traces()

    def finish(self, period_ms):
        """What explains a slow or stuck run, as far as the gateway still answers."""
        self._over.set()
        self.join()
        seen = {}
        if status := next(filter(None, (self._poll_status() for _ in range(LAST_LOOK_ATTEMPTS))), None):
            seen["status"] = status
            self._poll_slow_ticks()
            if table := self._get("table"):
                seen["table"] = json.loads(table)
            if moves := self._get(f"moves?limit={MOST_MOVES}"):
                seen["moved_by_reason"] = by_reason = Counter()
                for move in json.loads(moves)["moves"]:
                    by_reason[move["reason"]] += move["bytes"]
            deadline = time.monotonic() + LAST_LOOK_S
            for tick in worst_gaps(self._ticks):
                if not self._traces.get(tick) and time.monotonic() < deadline:
                    self._traces[tick] = self._get(f"trace?tick={tick}")
        return {
            **seen,
            "statuses": self._statuses,
            "slow_ticks": list(self._slow_ticks.values()),
            "traces": {"columns": TRACE_COLUMNS, "rows": self._trace_rows(period_ms)},
            "traces_fetched_in_ticks": self._fetched_in_ticks,
        }

    def _get(self, target):
        """The body, or None."""
        with suppress(*UNREACHABLE):
            reply = self._gateways.live(timeout_s=5).request("GET", f"/v1/{target}")
            return reply.body if reply.status == 200 else None
        return None

    def _poll_status(self):
        if not (body := self._get("status?workers=false")):
            return None
        status, at_s = json.loads(body), round(time.monotonic() - self._began, 1)
        self._statuses.append({"at_s": at_s, **{key: status.get(key) for key in STATUS_KEYS}})
        return status

    def _poll_slow_ticks(self):
        """Returns the ticks that the gateway lists, the newest first."""
        listed = json.loads(body)["slow_ticks"] if (body := self._get("slow-ticks")) else []
        self._slow_ticks.update({(slow["generation"], slow["tick"]): slow for slow in listed})
        return [slow["tick"] for slow in listed]

    def _save_endangered_traces(self):
        safe = self._poll_slow_ticks()[:SAFE_SLOW_TICKS]
        for tick in worst_gaps(self._ticks):
            latest = self._ticks[-1]["tick"]
            if tick not in self._traces and tick not in safe and tick < latest - SAFE_TICKS and not self._over.is_set():
                self._fetched_in_ticks.append(latest)
                self._traces[tick] = self._get(f"trace?tick={tick}")
                self._over.wait(0.2)

    def _trace_rows(self, period_ms):
        kept = {}
        for late in worst_gaps(self._ticks):
            if trace := self._traces.get(late):
                rows = rows_by_tick(json.loads(trace), period_ms)
                kept.update({tick: some for tick, some in rows.items() if 0 <= late - tick <= TICKS_BEFORE_A_GAP})
        return kept
