"""The first machine's part: it starts and stops each run, and times its ticks. It has no role in the cluster."""

import sys
import threading
import time
from contextlib import suppress
from dataclasses import asdict, replace
from datetime import datetime, timezone

from .. import golden
from ..figures import LAST_STARTUP_TICK
from ..gateway import Gateway, Refused
from ..summary import verdict
from .barrier import Barrier
from .plan import write_result

FINISHED = "finished"


class TickReader(threading.Thread):
    """Times the tick stream until the last tick, or until it is abandoned."""

    def __init__(self, gateway, last_tick, began):
        super().__init__(daemon=True)
        self.ticks = []
        self.outcome = None
        self.abandoned = False
        self._gateway, self._last_tick, self._began = gateway, last_tick, began

    def run(self):
        try:
            for at_s, record in self._gateway.ticks(check=self._check):
                self.ticks.append({**record, "at_s": round(at_s - self._began, 5)})
                if record["tick"] >= self._last_tick:
                    break
            self.outcome = FINISHED
        except Exception as error:
            self.outcome = f"cut off: {error}"

    def _check(self):
        if self.abandoned:
            raise InterruptedError


def gateway_of(plan, number):
    credentials = plan.cluster_folder(number) / "credentials"
    url = f"https://{plan.hosts[1]}:{plan.base_port}"
    token = (credentials / "read.token").read_text().strip()
    return Gateway(url, str(credentials / "authority.pem"), token, plan.run(number).patience_s)


def await_outcome(plan, number, barrier, reader):
    limit_s = plan.run(number).limit_s
    deadline = time.monotonic() + limit_s
    while reader.outcome is None:
        if failure := barrier.failure(plan.taking_part(number), 0.1):
            return f"failed: {plan.hosts[failure[0]]}: {failure[1]}"
        if time.monotonic() > deadline:
            return f"cut off after {limit_s:g} s"
    return reader.outcome


def last_look(gateway):
    """What explains a slow or stuck run, as far as the gateway still answers."""
    seen = {}
    with suppress(Refused, TimeoutError):
        for name, path in {"status": "status?workers=false", "table": "table", "slow_ticks": "slow-ticks"}.items():
            seen[name] = gateway.get(f"/v1/{path}").json()
    return seen


def make_run(plan, number, attempt, barrier, wait_s):
    machines = plan.taking_part(number)
    if absent := barrier.await_ready(machines, wait_s):
        return {"outcome": f"skipped: no word from {', '.join(plan.hosts[index] for index in absent)}", "ticks": []}
    gateway = gateway_of(plan, number)
    # Every machine counts time from this message, so their clocks need not agree.
    reader = TickReader(gateway, plan.run(number).ticks - 1, time.monotonic())
    barrier.tell(machines, "start", run=number, attempt=attempt)
    reader.start()
    outcome = await_outcome(plan, number, barrier, reader)
    reader.abandoned = True
    result = {"outcome": outcome, "ticks": list(reader.ticks)}
    result.update(last_look(replace(gateway, patience_s=20 if outcome == FINISHED else 2)))
    barrier.tell(machines, "stop")
    return result


def counts(result):
    """Whether the run finished with the right totals."""
    return result["outcome"] == FINISHED and not result["totals"]["wrong"]


def progress(result):
    ticks, words = result["ticks"], [result["outcome"]]
    if ticks:
        words += [f"totals {verdict(result['totals'])}", f"tick 0 after {ticks[0]['at_s']:.1f} s"]
    if len(ticks) > LAST_STARTUP_TICK:
        words.append(f"{ticks[-1]['at_s'] - ticks[LAST_STARTUP_TICK]['at_s']:.2f} s from tick {LAST_STARTUP_TICK}")
    if result["outcome"] != FINISHED and "status" in result:
        words.append(f"the gateway says {result['status']['state']}: {result['status']['reason']}")
    return "; ".join(words)


def lead(plan, only, out, wait_s):
    """Returns 1 unless every run counts."""
    if not set(only or ()) <= set(plan.numbers()):
        sys.exit(f"--only: the runs are numbered from 1 to {len(plan.runs)}")
    # A machine's own name may resolve to loopback, where the others could not reach it.
    own = plan.hosts[0]
    barrier = Barrier((own if own.startswith("127.") else "0.0.0.0", plan.base_port), plan.identity)
    all_count = True
    try:
        # Also for those that no run needs, so that they hear of the end.
        barrier.await_ready(range(1, len(plan.hosts)), wait_s)
        for number in only or plan.numbers():
            run = plan.run(number)
            attempt = f"{datetime.now(timezone.utc):%Y%m%dT%H%M%S%f}-run{number}"
            result = make_run(plan, number, attempt, barrier, wait_s)
            totals = plan.folder / run.golden
            result["totals"] = golden.check(result["ticks"], totals.name, golden.read(totals))
            write_result(out, attempt, own, {"number": number, "run": asdict(run), **result})
            print(f"run {number}, {run.name}: {progress(result)}", flush=True)
            all_count &= counts(result)
        # When this process ends, every machine has written its results.
        barrier.await_ready(range(1, len(plan.hosts)), wait_s)
    finally:
        barrier.end()
    return int(not all_count)
