"""bench/series.py, with each machine on a loopback address of its own."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import PATIENCE_S, ROOT, TINY, eventually, processes_in
from harness.golden import golden_file
from harness.local import TICKGRID
from harness.series.neighbours import neighbours
from harness.series.plan import read_results
from machines import machine_name

HEADS = 3
WORKER_MACHINES = 4
BASE_PORT = 13700
FIRE = {"scenario": str(ROOT / "scenarios/valleys-8m.toml")}


class Series:
    def __init__(self, folder, runs):
        self.folder, self.copy = folder, folder / "copy"
        self.hosts = [machine_name(index) for index in range(1 + HEADS + WORKER_MACHINES)]
        self.processes = []
        defaults = {"program": TICKGRID, "scenario": str(TINY), "init": ["--workers-per-machine", "1"]}
        limits = {"limit_s": PATIENCE_S, "patience_s": PATIENCE_S}
        lines = []
        for keys in [defaults | limits, *runs]:
            lines += [*(f"{key} = {json.dumps(value)}" for key, value in keys.items()), "[[runs]]"]
        (folder / "series.toml").write_text("\n".join(lines[:-1]))

    def tool(self, *words):
        command = [sys.executable, ROOT / "bench/series.py", *words]
        return subprocess.run([str(word) for word in command], capture_output=True, text=True)

    def prepare(self):
        options = ["--base-port", BASE_PORT, "--hosts", *self.hosts]
        return self.tool("prepare", self.folder / "series.toml", self.folder / "prepared", *options)

    def start(self):
        """From a folder that has moved, with nothing on the PATH and only the standard library."""
        prepared = self.prepare()
        assert prepared.returncode == 0, prepared.stderr
        shutil.move(self.folder / "prepared", self.copy)
        for index in range(len(self.hosts)):
            folders = ["--data", self.folder / f"data/{index}", "--out", self.folder / f"out/{index}"]
            words = ["-S", self.copy / "series.py", "run", self.copy, "--index", index, *folders, "--wait", PATIENCE_S]
            environment = {"PATH": "", "TICKGRID_TEST": str(self.folder)}
            self.processes.append(subprocess.Popen([sys.executable, *map(str, words)], env=environment))

    def statuses(self):
        return [process.wait(4 * PATIENCE_S) for process in self.processes]

    def report(self):
        done = self.tool("report", self.folder / "out", "--each-machine", "--json", self.folder / "figures.json")
        print(done.stdout, done.stderr)
        return done.returncode, json.loads((self.folder / "figures.json").read_text())

    def workers_of(self, index):
        return list(self.folder.glob(f"data/{index}/*/data/logs/worker-*.log"))


@pytest.fixture
def series(tmp_path):
    made = []
    yield lambda *runs: made.append(Series(tmp_path, runs)) or made[0]
    for process in made[0].processes:
        process.kill()
        process.wait()
    eventually("the roles to go with their machines", lambda: not processes_in(tmp_path))
    for host in made[0].hosts:
        for memory in Path("/dev/shm").glob(f"tickgrid-*-{host}"):
            memory.unlink()
    shutil.rmtree(tmp_path)


def test_runs_follow_each_other_and_are_reported(series):
    paced = {"tick_ms": 25, "window": [100, 199], "init": ["--workers-per-machine", "2", "--checkpoint-every", "0.5"]}
    made = series({"name": "paced", **paced}, {"name": "small", "machines": 3, "ticks": 120})
    made.start()
    assert made.statuses() == [0] * len(made.hosts)
    assert not processes_in(made.folder) and not list(made.folder.glob("data/*/*"))

    status, (first, second) = made.report()
    assert status == 0
    assert (first["totals"]["checked"], first["window"], first["workers"]) == (200, [100, 199], 8)
    assert (second["totals"]["checked"], second["window"], second["workers"]) == (120, [29, 119], 3)
    assert [machine["host"] for machine in second["machines"]] == made.hosts[4:7]
    assert [head["workers_peak_mib"] for head in first["heads"]] == [None] * HEADS
    for machine in first["machines"]:
        assert min(machine[key] for key in ("packets_out_per_tick", "connections", "workers_peak_mib")) > 0
        assert "neighbours" in machine and "neighbour_machines" in machine


def test_the_table_gives_the_neighbours_that_the_workers_count(series):
    made = series({"machines": 3, "init": ["--workers-per-machine", "3", "--balance", "off"], "ticks": 40, **FIRE})
    made.start()
    assert made.statuses()[0] == 0
    (results,) = read_results([made.folder / "out"]).values()
    client = results.pop(made.hosts[0])
    counted = {int(worker): n for host in results.values() for worker, n in host["samples"][-1]["neighbours"].items()}
    computed = neighbours(client["table"]["ranges"], client["run"]["reach"])
    assert counted == {worker: len(others) for worker, others in computed.items()}
    assert len(set(counted.values())) > 1


def test_a_bad_run_is_ended_and_the_next_goes_ahead(series, tmp_path):
    wrong = tmp_path / "wrong.jsonl"
    wrong.write_text(golden_file(TINY).read_text().replace('"cells":9978,', '"cells":9979,'))
    broken = tmp_path / "broken"
    broken.write_text(f'#!/bin/sh\n[ "$1" = init ] && exec {TICKGRID} "$@"\necho no such luck\nexit 3\n')
    broken.chmod(0o755)
    made = series({"tick_ms": 60_000, "limit_s": 5}, {"program": str(broken)}, {"golden": str(wrong)}, {})
    made.start()
    assert made.statuses() == [1] + [0] * (len(made.hosts) - 1)

    status, (hung, failed, mistaken, good) = made.report()
    assert status == 1
    assert hung["outcome"] == "cut off after 5 s"
    assert failed["outcome"].endswith("node exited with 3: no such luck")
    assert mistaken["totals"]["wrong"] == [199] and "finish_s" not in mistaken
    assert [run["counts"] for run in (hung, failed, mistaken, good)] == [False, False, False, True]


def test_a_lost_machine_costs_only_the_runs_that_need_it(series):
    made = series({"tick_ms": 60_000}, {}, {"machines": 3})
    made.start()
    last = len(made.hosts) - 1
    eventually("the first run to begin", lambda: made.workers_of(last))
    made.processes[last].kill()
    assert made.statuses()[:last] == [1] + [0] * (last - 1)
    outcomes = [run["outcome"] for run in made.report()[1]]
    lost = made.hosts[last]
    assert outcomes == [f"failed: {lost}: the connection to it is lost", f"skipped: no word from {lost}", "finished"]


def test_machines_end_their_roles_when_the_client_is_gone(series):
    made = series({"tick_ms": 60_000})
    made.start()
    eventually("the run to begin", lambda: made.workers_of(len(made.hosts) - 1))
    made.processes[0].kill()
    assert made.statuses()[1:] == [1] * (len(made.hosts) - 1)
    assert not processes_in(made.folder)


@pytest.mark.parametrize(
    "keys, complaint",
    [
        ({"machines": 5}, "machines must be from 3 to 4"),
        ({"tiks": 5}, "tiks"),
        ({"window": [100, 200]}, "window must be"),
        ({"ticks": 201}, "lacks the last tick"),
        ({"init": ["--no-such-option"]}, "init refuses"),
    ],
)
def test_a_mistake_is_found_before_any_machine_is_needed(series, keys, complaint):
    made = series({}, keys)
    refused = made.prepare()
    assert refused.returncode == 1 and "run 2" in refused.stderr and complaint in refused.stderr
    assert not (made.folder / "prepared").exists()
