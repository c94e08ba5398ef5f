"""A local cluster as the tests use it, and the checks that most of them end with."""

import fcntl
import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from harness import golden
from harness.gateway import UNREACHABLE
from harness.local import ROOT, TICKGRID, LocalCluster

SCENARIOS = ROOT / "scenarios"
TINY = SCENARIOS / "tiny.toml"
VALLEYS_8M = SCENARIOS / "valleys-8m.toml"
CUTOVERS = ["pause", "slices"]
# Only a hang takes this long, even on two busy cores.
TIMEOUT_S = 240


def tickgrid(*words, **how):
    command = [TICKGRID, *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=TIMEOUT_S, **how)


def golden_records(scenario):
    return golden.read(golden.golden_file(scenario))


def with_ticks(scenario, ticks, path):
    lines = scenario.read_text().splitlines()
    path.write_text("\n".join(f"ticks = {ticks}" if line.startswith("ticks") else line for line in lines))
    return path


def flags(**options):
    """tick_ms=0, stay=True becomes --tick-ms 0 --stay, and from_ becomes --from."""
    words = []
    for name, value in options.items():
        words += ["--" + name.rstrip("_").replace("_", "-")] + ([] if value is True else [value])
    return words


def eventually(what, probe):
    """The first true value that `probe` returns."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        if value := probe():
            return value
        time.sleep(0.02)
    raise TimeoutError(f"still waiting for {what}")


def processes_in(folder):
    """The pids of all processes that descend from a Cluster in this folder, whoever their parent is now."""
    mark, found = f"TICKGRID_TEST={folder}\0".encode(), []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if mark in (process / "environ").read_bytes():
                found.append(int(process.name))
    return found


def is_held(lock):
    try:
        with open(lock) as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


class Cluster(LocalCluster):
    def __init__(self, scenario, workers, folder, environment=None, program=TICKGRID, **options):
        sanitizers = ["ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"]
        marks = {name: f"{os.environ.get(name, '')} log_path={folder}/sanitizer" for name in sanitizers}
        marks["TICKGRID_TEST"] = str(folder)
        super().__init__(scenario, workers, folder, flags(json=True, **options), program, marks | (environment or {}))
        self.gateway.timeout_s = TIMEOUT_S

    def records(self):
        """What `up` has printed so far, replays included."""
        return golden.parse_lines((self.folder / "stdout").read_text().rpartition("\n")[0])

    def await_records(self, last_tick):
        """`up` is a client like any other, and may be behind the test."""

        def probe():
            self.check()
            return (records := self.records()) and records[-1]["tick"] >= last_tick and records

        return eventually(f"up to print tick {last_tick}", probe)

    def await_move(self):
        """The first tick that follows a shipment of tiles."""
        deadline = time.monotonic() + TIMEOUT_S
        for arrival, record in self.gateway.ticks(0, self.check):
            if record["moved_bytes"]:
                return record["tick"] + 1
            assert arrival < deadline, "no tiles have moved"

    def stream(self, last_tick, first_tick=0):
        """What a client gets of these ticks."""
        records = []
        for _, record in self.gateway.ticks(first_tick, self.check):
            records.append(record)
            if record["tick"] >= last_tick:
                return records

    def await_status(self, what, holds):
        def probe():
            self.check()
            with suppress(*UNREACHABLE):
                reply = self.gateway.request("GET", "/v1/status")
                return reply.status == 200 and holds(reply.json()) and reply.json()

        return eventually(what, probe)

    def await_state(self, state):
        return self.await_status(f"the run to be {state}", lambda status: status["state"] == state)

    def vouch_for_log(self, because=""):
        """Waits until the run asks for the operator's word, and gives it. A store that starts meanwhile voids it."""

        def asks(status):
            return "`tickgrid trust-log`" in status["reason"] and because in status["reason"]

        def is_taken():
            status = self.await_status("it to ask", asks)
            return self.gateway.request("POST", f"/v1/trust-log?roll_call={status['roll_call']}").status == 200

        eventually("the word to be taken", is_taken)

    def await_tick(self, tick, key="tick"):
        return self.await_status(f"{key} {tick}", lambda status: status[key] is not None and status[key] >= tick)

    def await_rollback(self, before):
        """Returns a tick that only a later generation than that of the status `before` can publish."""
        self.await_status("a rollback", lambda status: status["generation"] > before["generation"])
        return self.await_tick(0)["tick"] + 1

    def await_workers(self, count):
        return self.await_status(f"{count} workers", lambda status: len(status["workers"]) == count)

    def await_all_stores(self):
        """Any two are enough for a run, so a short one can finish without the third."""
        eventually("three witnesses", lambda: len(list(self.run_dir.glob("stores/*/witness"))) == 3)
        return self.await_status(
            "three stores", lambda status: [one["state"] for one in status["stores"]] == 3 * ["up"]
        )

    def crash(self):
        """On a busy machine, killed processes can keep the folder's lock for longer than the next `up` waits."""
        if self.up.poll() is None:
            super().crash()
            eventually("its folder to be free", lambda: not is_held(self.run_dir / "lock"))

    def survivors(self):
        return processes_in(self.folder)

    def finish(self):
        """Waits for `up` to end well, for as long as ticks keep coming, and returns its records."""
        printed = None
        while printed != (printed := (self.folder / "stdout").stat().st_size):
            with suppress(subprocess.TimeoutExpired):
                assert self.up.wait(TIMEOUT_S) == 0, self.complaints()
                assert not self.survivors(), "up left processes behind"
                return self.records()
        raise TimeoutError("the run has stalled")

    def finish_after(self, tick):
        """As finish(), for a run that would go on."""
        self.await_tick(tick)
        self.gateway.post("/v1/stop")
        return self.finish()


def assert_published(records, expected):
    """Every record, replays too, has what `expected` has for its tick, and no message went missing between two."""
    by_tick = {record["tick"]: record for record in expected}
    for record in records:
        for key in {"totals", "digest"} & by_tick[record["tick"]].keys():
            assert record[key] == by_tick[record["tick"]][key], f"{key} of tick {record['tick']}"
    for before, after in zip(records, records[1:]):
        if after["tick"] == before["tick"] + 1:
            assert after["messages"]["applied"] == before["messages"]["sent"], f"ledger of tick {after['tick']}"


def assert_complete(records, expected):
    assert_published(records, expected)
    assert {record["tick"] for record in records} == {record["tick"] for record in expected}


def assert_undisturbed(records, expected):
    """Each tick came once and in order, and nothing was rolled back."""
    assert_published(records, expected)
    assert [record["tick"] for record in records] == [record["tick"] for record in expected]
    assert len({record["generation"] for record in records}) == 1


def assert_moved(records):
    assert len({record["epoch"] for record in records}) > 1
    assert any(record["moved_bytes"] for record in records)


def machine_has(cores, memory_gib):
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return len(os.sched_getaffinity(0)) >= cores and memory >= memory_gib << 30
