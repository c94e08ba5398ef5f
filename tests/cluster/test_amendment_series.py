"""Random series of inputs, orders, amendments, moves and restarts, each checked against a plain model of what the
clients have been told. TICKGRID_SERIES=FIRST:COUNT tries other seeds."""

import os
import random
import re
from dataclasses import dataclass

import pytest
from cluster import assert_published, tickgrid
from harness import golden
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS, new_fire, succeed, write_inputs
from test_amend import inputs_of
from test_input_limits import submit

FIRST_SEED, SEEDS = map(int, os.environ.get("TICKGRID_SERIES", "1:1").split(":"))
OPTIONS = dict(tick_ms=50, keep_every=10)


@dataclass
class Line:
    tick: int
    input: dict
    key: "str | None" = None
    is_dropped: bool = False

    def as_logged(self):
        return {"tick": self.tick, "input": self.input}


class UnderUp:
    """How each kind of run is ended, amended and moved."""

    def __init__(self, up, scenario, folder):
        self.start = lambda **more: up(scenario, self.workers, name=self.name, **OPTIONS, **more)
        self.folder, self.name, self.workers = folder, "run-0", 1
        self.run = self.start()

    def end(self, crashes):
        if crashes:
            return self.run.crash()
        self.run.gateway.post("/v1/stop?keep_pause=true")
        self.run.finish()

    def resume(self):
        self.run = self.start()

    def stores(self):
        return [self.run.run_dir]

    def go_on_from(self, snapshot):
        self.name = f"run-{snapshot.name}"
        self.run = self.start(from_=snapshot, keep_pause=True)


class OnMachines:
    NAMES = ",".join(map(machine_name, range(3)))

    def __init__(self, machines, scenario, folder):
        self.folder = folder
        self.run = machines(scenario, 3, threads=1, may_move_to=self.NAMES, **OPTIONS)
        self.resume()

    def end(self, crashes):
        if crashes:
            return self.run.crash()
        self.run.order("stop", "--keep-pause")
        self.run.await_exit()

    def resume(self):
        self.run.start(0, 1, 2)

    def stores(self):
        return list(map(self.run.data, range(3)))

    def go_on_from(self, snapshot):
        earlier, self.run.cluster = self.run.cluster, self.run.folder / f"cluster-{snapshot.name}"
        moved = ["--moved-from", earlier, "--machines", self.NAMES, "--keep-pause"]
        succeed("init", "--from", snapshot, "--dir", self.run.cluster, *moved)
        self.run.data = lambda number: self.run.folder / f"data-{snapshot.name}-{number}"
        self.resume()


class Series:
    def __init__(self, site, scenario, seed):
        self.site, self.scenario, self.random = site, scenario, random.Random(seed)
        self.count = 0
        # The model. The lines are in the order of the log, and include those that were dropped.
        self.lines, self.refused, self.is_paused, self.seen_tick, self.superseded = [], {}, False, 0, []
        # The reader.
        self.held, self.next_tick, self.followed = {}, 0, site.run.await_tick(12)["run"]

    @property
    def gateway(self):
        return self.site.run.gateway

    def fresh(self):
        self.count += 1
        return self.count

    def standing(self):
        return [line for line in self.lines if not line.is_dropped]

    def put_last_in_tick(self, line):
        self.lines.insert(sum(other.tick <= line.tick for other in self.lines), line)

    def send(self):
        for _ in range(2):
            fire, key = new_fire(self.fresh()), f"key-{self.count}"
            tick = self.gateway.add_input(fire, key)
            assert tick > self.seen_tick and tick >= max((line.tick for line in self.standing() if line.key), default=0)
            self.put_last_in_tick(Line(tick, fire, key))

    def send_mistake(self):
        body, key = {"spot": self.fresh()}, f"key-{self.count}"
        assert submit(self.site.run, body, key).status == 400
        self.refused[key] = body, 400

    def pause_or_resume(self):
        self.is_paused = not self.is_paused
        self.gateway.post("/v1/pause" if self.is_paused else "/v1/resume")

    def restart(self):
        self.site.end(crashes=self.random.random() < 0.5)
        self.site.resume()

    def move(self):
        """A branch has no records of earlier ticks, so the reader has them first."""
        self.site.end(crashes=False)
        snapshot = self.site.folder / f"snapshot-{self.fresh()}"
        succeed("snapshot", "--stores", *self.site.stores(), "--out", snapshot)
        self.site.go_on_from(snapshot)
        status = self.site.run.await_tick(0)
        self.lines, self.superseded = self.standing(), []
        self.held, self.next_tick, self.followed = {}, status["first_tick"], status["run"]

    def draw_amendment(self):
        """Changes the model, and returns the number of the line to drop and the line to add."""
        standing, dropped = self.standing(), [line for line in self.lines if line.is_dropped]
        kind = self.random.choice(["add"] + ["drop", "replace"] * bool(standing) + ["undo"] * 2 * bool(dropped))
        if kind == "undo":
            line = self.random.choice(dropped)
            line.is_dropped = False
            return None, line
        if kind == "add":
            ticks = [self.random.randint(0, self.seen_tick), *(line.tick for line in standing[-1:])]
            self.put_last_in_tick(line := Line(self.random.choice(ticks), new_fire(self.fresh())))
            return None, line
        old = self.random.choice(standing)
        if old.key:
            self.refused[old.key] = old.input, 409
        old.key, old.is_dropped = None, True
        if kind == "drop":
            return standing.index(old), None
        self.lines.insert(self.lines.index(old) + 1, line := Line(old.tick, new_fire(self.fresh())))
        return standing.index(old), line

    def amend(self):
        before = self.gateway.status()
        number, line = self.draw_amendment()
        added = ["--add", write_inputs(self.site.folder / "late.jsonl", [line.as_logged()])] if line else []
        way = self.random.choice(["live", "at rest", "stores"] if isinstance(self.site, UnderUp) else ["stores"])
        if way != "live":
            self.site.end(crashes=self.random.random() < 0.3)
        out = self.site.folder / f"amended-{self.fresh()}"
        where = ["--stores", *self.site.stores(), "--out", out] if way == "stores" else ["--dir", self.site.run.run_dir]
        told = tickgrid("amend", *where, *added, *([] if number is None else ["--drop", number]))
        if name := re.search(r"is now (\S+),", told.stderr):
            told = tickgrid("amend", *where, *added, "--drop", name[1])
        assert told.returncode == 0, told.stderr
        if way != "live":
            self.site.go_on_from(out) if way == "stores" else self.site.resume()

        self.superseded.append(before["run"])
        after = self.site.run.await_tick(0)
        earlier = {one["tick"] for one in before["kept_checkpoints"] if one["tick"] < after["origin"]["tick"]}
        assert earlier <= {one["tick"] for one in after["kept_checkpoints"]}

    def read(self):
        """By the steps of docs/reference/http.md."""
        status = self.site.run.await_tick(0)
        if status["run"] != self.followed:
            since = status["supersedes"][self.superseded.index(self.followed) :]
            self.next_tick = min([self.next_tick] + [one["first_changed_tick"] for one in since])
            self.held = {tick: record for tick, record in self.held.items() if tick < self.next_tick}
            self.followed = status["run"]
        if self.next_tick <= status["tick"]:
            records = self.site.run.stream(status["tick"], first_tick=self.next_tick)
            assert [record["tick"] for record in records] == list(range(self.next_tick, status["tick"] + 1))
            self.held |= {record["tick"]: record for record in records}
            self.next_tick = status["tick"] + 1
        log = write_inputs(self.site.folder / "log.jsonl", [line.as_logged() for line in self.standing()])
        assert_published(
            list(self.held.values()), golden.reference(self.scenario, "--ticks", self.next_tick, "--inputs", log)
        )

    def check(self):
        status = self.site.run.await_status("the run", lambda now: now["tick"] is not None and now["intent"] != "stop")
        assert status["tick"] >= self.seen_tick
        self.seen_tick = status["tick"]
        assert inputs_of(self.site.run) == [line.as_logged() for line in self.standing()]
        assert self.gateway.status()["intent"] == ("pause" if self.is_paused else "run")
        assert [one["run"] for one in status["supersedes"]] == self.superseded
        for line in self.standing():
            assert not line.key or self.gateway.add_input(line.input, line.key) == line.tick
        for key, (body, answer) in self.refused.items():
            reply = submit(self.site.run, body, key)
            assert reply.status == answer and "keeps that answer" in reply.json()["detail"], key

    def play(self, amendments):
        steps = [self.amend] * amendments + [self.send] * 3 + [self.pause_or_resume, self.read] * 2
        steps += [self.send_mistake, self.restart, self.move]
        self.random.shuffle(steps)
        for step in [self.send, *steps, self.read]:
            print("step:", step.__name__)
            step()
            self.check()


@pytest.fixture
def scenario(tmp_path):
    return steady_fire(ENDLESS, radius=20).write(tmp_path)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
def test_under_up(up, scenario, tmp_path, seed):
    Series(UnderUp(up, scenario, tmp_path), scenario, seed).play(amendments=7)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
def test_on_a_cluster(machines, scenario, tmp_path, seed):
    Series(OnMachines(machines, scenario, tmp_path), scenario, seed).play(amendments=3)
