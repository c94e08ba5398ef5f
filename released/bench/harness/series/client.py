"""The first machine's part: it starts and stops each run, and times its ticks. It has no role in the cluster."""

import sys
import threading
import time
from dataclasses import asdict
from datetime import datetime, timezone

from .. import golden
from ..faults import FaultInjector
from ..figures import LAST_STARTUP_TICK
from ..monitors import InputSender, ProtectionMonitor
from ..summary import verdict
from . import pace
from .barrier import CONNECTION_LOST, Barrier
from .diagnosis import Diagnosis
from .plan import PORTS_USED, write_result
from .site import SeriesSite

FINISHED = "finished"
MEASURING_S = 45


class TickReader(threading.Thread):
    """Times the tick stream until the last tick, or until it is abandoned."""

    def __init__(self, gateways, last_tick):
        super().__init__(daemon=True)
        self.ticks = []
        self.outcome = None
        self.abandoned = False
        self.began, self._began_unix_s = time.monotonic(), time.time()
        self._gateways, self._last_tick = gateways, last_tick

    def times(self, monotonic_s):
        at_s = monotonic_s - self.began
        return {"at_s": round(at_s, 5), "unix_s": round(self._began_unix_s + at_s, 3)}

    def run(self):
        try:
            for at_s, record in self._gateways.ticks(check=self._check):
                self.ticks.append({**record, **self.times(at_s)})
                if record["tick"] >= self._last_tick:
                    break
            self.outcome = FINISHED
        except Exception as error:
            self.outcome = f"cut off: {error}"

    def _check(self):
        if self.abandoned:
            raise InterruptedError


def await_outcome(plan, number, barrier, reader):
    run = plan.run(number)
    while reader.outcome is None:
        failure = barrier.failure(plan.taking_part(number), 0.1)
        if failure and not (run.machines_may_vanish and failure[1] == CONNECTION_LOST):
            return f"failed: {plan.hosts[failure[0]]}: {failure[1]}"
        if time.monotonic() > reader.began + run.limit_s:
            return f"cut off after {run.limit_s:g} s"
    return reader.outcome


def merge_queries(plan, answers):
    """None unless every client has answered, since a part of the load says nothing of the whole."""
    from ..forecasters import merge  # This alone needs Python 3.11.

    shares = [answers.get(index, {}).get("query_stats") for index in range(1, plan.clients)]
    return merge([stats for share in shares for stats in share]) if all(shares) else None


def make_run(plan, number, attempt, barrier, wait_s, start_at):
    run, machines = plan.run(number), plan.taking_part(number)
    if absent := barrier.await_ready(machines, wait_s):
        return {"outcome": f"skipped: no word from {', '.join(plan.hosts[index] for index in absent)}", "ticks": []}
    if start_at:
        if (early_s := start_at - time.time()) < 0:
            print(f"run {number}: it starts {-early_s:.1f} s later than --start-at asks", flush=True)
        time.sleep(max(0, early_s))
    # Every machine counts time from this message, so their clocks need not agree.
    gateways = plan.gateways(number, "operator" if run.input_every_s else "read")
    site = SeriesSite(plan, number, barrier)
    reader = TickReader(gateways, run.ticks - 1)
    barrier.tell(machines, "start", run=number, attempt=attempt)
    diagnosis = Diagnosis(gateways, reader.ticks, reader.began)
    reader.start()
    diagnosis.start()
    injector, protection = FaultInjector(run.all_faults(), site, gateways, reader.ticks), ProtectionMonitor(gateways)
    sender = InputSender(gateways, reader.ticks, run.ticks - 1, run.input_every_s, run.input)
    over = threading.Event()
    for helper in (injector, protection, sender):
        threading.Thread(target=helper.run, args=[over], daemon=True).start()
    outcome = await_outcome(plan, number, barrier, reader)
    reader.abandoned = True
    over.set()
    if outcome == FINISHED and injector.waiting:
        outcome = f"never injected: {', '.join(fault.describe() for fault in injector.waiting)}"
    result = {"outcome": outcome, "ticks": list(reader.ticks), "faults": injector.struck}
    result.update(protection=protection.changes, inputs=sender.inputs)
    answers = barrier.measure(machines, MEASURING_S)
    result["vanished"] = [plan.hosts[index] for index in machines if index not in answers]
    result["notes"] = [f"{plan.hosts[index]}: {note}" for index in answers for note in answers[index]["notes"]]
    result.update(diagnosis.finish(run.tick_ms))
    barrier.tell(machines, "stop")
    return {**result, "queries": merge_queries(plan, answers) if run.forecasters else None}


def counts(result):
    """Whether the run finished with the right totals."""
    return result["outcome"] == FINISHED and not result["totals"]["wrong"]


def progress(result):
    ticks, words = result["ticks"], [result["outcome"]]
    if ticks:
        words += [f"totals {verdict(result['totals'])}", f"tick 0 after {ticks[0]['at_s']:.1f} s"]
    if len(ticks) > LAST_STARTUP_TICK:
        words.append(f"{ticks[-1]['at_s'] - ticks[LAST_STARTUP_TICK]['at_s']:.2f} s from tick {LAST_STARTUP_TICK}")
    if result["run"]["tick_ms"] and pace.has_figures(result):
        words += pace.in_words(pace.of_run(result))
    words += [f"no word from {pace.names(result['vanished'])}"] if result.get("vanished") else []
    words += result.get("notes", [])
    if result["outcome"] != FINISHED and "status" in result:
        words.append(f"the gateway says {result['status']['state']}: {result['status']['reason']}")
    return "; ".join(words)


def lead(plan, only, out, wait_s, start_at):
    """Returns 1 unless every run counts."""
    if not set(only or ()) <= set(plan.numbers()):
        sys.exit(f"--only: the runs are numbered from 1 to {len(plan.runs)}")
    # A machine's own name may resolve to loopback, where the others could not reach it.
    own = plan.hosts[0]
    barrier = Barrier((own if own.startswith("127.") else "0.0.0.0", plan.base_port + PORTS_USED), plan.identity)
    all_count, start_times = True, iter(start_at)
    sys.setswitchinterval(0.0002)
    try:
        # Also for those that no run needs, so that they hear of the end.
        barrier.await_ready(range(1, len(plan.hosts)), wait_s)
        for number in only or plan.numbers():
            run = plan.run(number)
            attempt = f"{datetime.now(timezone.utc):%Y%m%dT%H%M%S%f}-run{number}"
            result = make_run(plan, number, attempt, barrier, wait_s, next(start_times, None))
            totals = plan.folder / run.golden
            result["totals"] = golden.check(result["ticks"], totals.name, golden.read(totals))
            result.update(number=number, run=asdict(run), members=[plan.hosts[each] for each in plan.members(number)])
            write_result(out, attempt, own, result)
            print(f"run {number}, {run.name}: {progress(result)}", flush=True)
            all_count &= counts(result)
        # When this process ends, every machine has written its results.
        barrier.await_ready(range(1, len(plan.hosts)), wait_s)
    finally:
        barrier.end()
    return int(not all_count)
