"""bench/series.py, with each machine on a loopback address of its own."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

import pytest

from cluster import TIMEOUT_S, ROOT, TINY, eventually, processes_in
from harness.golden import golden_file
from harness.local import TICKGRID, frozen, listed_processes
from harness.network import Network
from harness.series.critical_path import rows_of
from harness.series.neighbours import neighbours
from harness.series.plan import Plan, read_results
from machines import machine_name

HEADS = 3
WORKER_MACHINES = 4
BASE_PORT = 13700
# On a crowded host the balancer may take a machine for slow, and leave it without tiles. So does a rebuild,
# which a stall of a second begins.
FIXED_TABLE = ["--balance", "off", "--recovery", "rollback"]
FIRE = {"scenario": str(ROOT / "scenarios/valleys-8m.toml")}


def as_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {as_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return f"[{', '.join(map(as_toml, value))}]"
    return json.dumps(value)


class Series:
    def __init__(self, folder, runs, clients=1, network=None):
        """With a `network`, each machine is a namespace in it."""
        self.clients = clients
        self.folder, self.copy = folder, folder / "copy"
        self.hosts = [machine_name(index) for index in range(clients + HEADS + WORKER_MACHINES)]
        self.prefixes = [[] for _ in self.hosts]
        if network:
            self.hosts, self.prefixes = zip(
                *((each.address, each.prefix) for each in [network.add_machine() for _ in self.hosts])
            )
        self.processes = []
        defaults = {"program": TICKGRID, "scenario": str(TINY), "replicas": 1, "init": ["--workers-per-machine", "1"]}
        limits = {"limit_s": TIMEOUT_S, "timeout_s": TIMEOUT_S}
        lines = []
        for keys in [defaults | limits, *runs]:
            lines += [*(f"{key} = {as_toml(value)}" for key, value in keys.items()), "[[runs]]"]
        (folder / "series.toml").write_text("\n".join(lines[:-1]))

    def tool(self, *words):
        command = [sys.executable, ROOT / "bench/series.py", *words]
        return subprocess.run([str(word) for word in command], capture_output=True, text=True)

    def prepare(self):
        options = ["--base-port", BASE_PORT, "--clients", self.clients, "--hosts", *self.hosts]
        return self.tool("prepare", self.folder / "series.toml", self.folder / "prepared", *options)

    def start(self, *options):
        """From a folder that has moved, with nothing on the PATH and only the standard library."""
        prepared = self.prepare()
        assert prepared.returncode == 0, prepared.stderr
        shutil.move(self.folder / "prepared", self.copy)
        for index in range(len(self.hosts)):
            folders = ["--data", self.folder / f"data/{index}", "--out", self.folder / f"out/{index}"]
            words = ["-S", self.copy / "series.py", "run", self.copy, "--index", index, *folders, "--wait", TIMEOUT_S]
            environment = {"PATH": "", "TICKGRID_TEST": str(self.folder)}
            prefix = [shutil.which(word) or word for word in self.prefixes[index]]
            command = [*prefix, sys.executable, *map(str, [*words, *options])]
            self.processes.append(subprocess.Popen(command, env=environment))

    def statuses(self):
        return [process.wait(4 * TIMEOUT_S) for process in self.processes]

    def report(self, *options):
        options = ["--each-machine", "--late", "--log-events", "tick_loop_begun", *options]
        done = self.tool("report", self.folder / "out", *options, "--json", self.folder / "figures.json")
        print(done.stdout, done.stderr)
        return done.returncode, json.loads((self.folder / "figures.json").read_text())

    def workers_of(self, index):
        return list(self.folder.glob(f"data/{index}/*/data/logs/worker-*.log"))


@pytest.fixture
def series(tmp_path):
    made = []
    yield lambda *runs, **options: made.append(Series(tmp_path, runs, **options)) or made[0]
    for process in made[0].processes:
        process.kill()
        process.wait()
    eventually("the roles to go with their machines", lambda: not processes_in(tmp_path))
    for host in made[0].hosts:
        for memory in Path("/dev/shm").glob(f"tickgrid-*-{host}"):
            memory.unlink()
    shutil.rmtree(tmp_path)


def test_runs_follow_each_other_and_are_reported(series):
    init = ["--workers-per-machine", "2", "--checkpoint-every", "0.5", *FIXED_TABLE]
    paced = {"tick_ms": 25, "window": [100, 199], "init": init}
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


def test_a_run_can_be_made_again(series):
    made = series({"machines": 3, "ticks": 120})
    made.start("--only", 1, 1)
    assert made.statuses() == [0] * len(made.hosts)
    assert [run["totals"]["checked"] for run in made.report()[1]] == [120, 120]


def test_a_traced_step_of_several_threads_runs_for_no_longer_than_it_lasts(series):
    init = ["--workers-per-machine", "1", "--threads", "3", "--balance", "off"]
    made = series({"machines": 3, "init": init, "ticks": 200, "env": {"TICKGRID_TRACE_TICKS": 1}, **FIRE})
    made.start()
    assert made.statuses()[0] == 0
    (results,) = read_results([made.folder / "out"]).values()
    rows = rows_of(list(results.values())).values()
    # A row whose clocks went backwards is left out, as is the first of each thread.
    assert len(rows) > 3 * 120
    assert all(0 <= row.running <= row.ended - row.began + 1 for row in rows)


def test_the_table_gives_the_neighbours_that_the_workers_count(series):
    made = series({"machines": 3, "init": ["--workers-per-machine", "3", *FIXED_TABLE], "ticks": 40, **FIRE})
    made.start()
    assert made.statuses()[0] == 0
    (results,) = read_results([made.folder / "out"]).values()
    client = results.pop(made.hosts[0])
    counted = {int(worker): n for host in results.values() for worker, n in host["samples"][-1]["neighbours"].items()}
    computed = neighbours(client["table"]["ranges"], client["run"]["reach"])
    assert counted == {worker: len(others) for worker, others in computed.items()}
    assert len(set(counted.values())) > 1


def test_other_clients_share_the_forecasters_load(series):
    init = ["--workers-per-machine", "1", *FIXED_TABLE]
    load = {"forecasters": True, "gateways": 3, "tick_ms": 100, "ticks": 80, "init": init, **FIRE}
    made = series(load, {"ticks": 40}, clients=3)
    made.start()
    assert made.statuses() == [0] * len(made.hosts)
    eventually("the forecasters to be gone", lambda: not processes_in(made.folder))

    status, (loaded, quiet) = made.report()
    assert status == 0
    assert set(loaded["queries"]["by_kind"]) == {"point", "64x64", "256x256", "overview"}
    phases = loaded["query_phases"]["p90_p99_within_ms"]
    assert list(phases) == ["binding", "publication", "owners", "rendering", "sending"]
    assert [client["host"] for client in loaded["clients"]] == made.hosts[1:3]
    assert [head["host"] for head in loaded["heads"]] == made.hosts[3:6]
    assert all("neighbour_machines" in machine for machine in loaded["machines"])
    assert (quiet["queries"], quiet["clients"], quiet["workers"]) == (None, [], WORKER_MACHINES)


def delay_a_step(worker, gateway):
    """A stop that falls between a step and its report delays only the report, so it may take several."""
    while f"all were waiting for worker {worker['id']}," not in " ".join(causes_of_long_gaps(gateway)):
        status = gateway.status()
        assert status["state"] != "finished", causes_of_long_gaps(gateway)
        with frozen([worker["pid"]]):
            time.sleep(0.6)  # This is the length of the fault, not a wait for a condition.
            held_up = min(gateway.status()["current_tick"] + 1, status["last_tick"])
        next(gateway.ticks(first=held_up))


def causes_of_long_gaps(gateway):
    slow_ticks = gateway.get("/v1/slow-ticks").json()["slow_ticks"]
    return [slow["why"] for slow in slow_ticks if slow["tick"] > 40 and slow["gap_ms"] > 500]


def test_a_late_tick_is_traced_to_the_worker_that_stopped(series):
    # A reserve or a rebuild would hide the stop.
    init = ["--workers-per-machine", "1", "--lead", "0", *FIXED_TABLE]
    made = series({"tick_ms": 100, "ticks": 90, "init": init, "env": {"TICKGRID_LOG": "debug"}, **FIRE})
    made.start()
    last = len(made.hosts) - 1
    gateway = Plan.read(made.copy).gateway(1)
    next(gateway.ticks(first=40))
    (worker,) = listed_processes(made.workers_of(last)[0].parents[1], "worker")
    delay_a_step(worker, gateway)
    assert made.statuses() == [0] * len(made.hosts)

    (run,) = made.report()[1]
    assert any(f"all were waiting for worker {worker['id']}" in line for line in run["late"])
    assert any(f": {worker['id']} ({made.hosts[last]})" in line for line in run["late"])
    assert run["log_events"]["tick_loop_begun"] == WORKER_MACHINES
    (results,) = read_results([made.folder / "out"]).values()
    assert "running" in [status["state"] for status in results[made.hosts[0]]["statuses"]]
    assert "tickgrid_gateway_gap_seconds" in results[made.hosts[1]]["gateway_metrics"]
    logs = {name: text for result in results.values() for name, text in result.get("logs", {}).items()}
    assert '"level":"debug"' in logs[f"worker-{worker['id']}.log"]
    of_coordinators = "".join(text for name, text in logs.items() if name.startswith("coordinator"))
    assert '"generation_begun"' in of_coordinators and '"level":"debug"' not in of_coordinators


def test_a_fault_lasts_from_its_tick_to_the_end_of_the_run(series):
    last = HEADS + WORKER_MACHINES
    fault = {"kind": "steal", "tick": 40, "victims": last, "processor_share": 0.5}
    made = series({"tick_ms": 100, "ticks": 80, "faults": [fault]})
    start_at = time.time() + 5
    made.start("--start-at", start_at)
    core = min(os.sched_getaffinity(0))
    os.sched_setaffinity(made.processes[last].pid, {core})

    def cores_of_busy_processes():
        pid = made.processes[last].pid
        children = [
            child for each in Path(f"/proc/{pid}/task").glob("*/children") for child in each.read_text().split()
        ]
        busy = [int(child) for child in children if b"while True" in Path(f"/proc/{child}/cmdline").read_bytes()]
        return [os.sched_getaffinity(child) for child in busy]

    eventually("the fault", lambda: cores_of_busy_processes() == [{core}])
    assert made.statuses() == [0] * len(made.hosts)
    assert not processes_in(made.folder)

    (results,) = read_results([made.folder / "out"]).values()
    ticks = results[made.hosts[0]]["ticks"]
    assert ticks[0]["unix_s"] - ticks[0]["at_s"] > start_at - 0.01
    assert made.report()[1][0]["faults"][0]["tick"] >= 40
    # A client that connects late gets the first ticks all at once, and no fault can fall between those.
    later = next(tick for tick in ticks[20:] if tick["unix_s"] > ticks[0]["unix_s"])
    faults = made.report("--fault-at", later["unix_s"] - 0.0001)[1][0]["faults"]
    assert next(fault["tick"] for fault in faults if fault["what"] == "from outside") < later["tick"]


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_faults_find_their_victims_and_leave_nothing_behind_for_the_next_run(series):
    faults = [
        {"kind": "cap", "tick": 40, "mbit": 200, "for_s": 1},
        {"kind": "freeze", "tick": 60, "victims": "etcd_leader", "for_s": 1},
        {"kind": "drop_outgoing", "tick": 100, "victims": "zone", "for_s": 1},
        {"kind": "cut_off", "tick": 140, "for_s": 1},
        {"kind": "destroy", "tick": 180, "victims": "gateway"},
    ]
    init = ["--workers-per-machine", "1", "--use-all-workers", "--recovery", "rollback", "--lead", "0"]
    load = {"forecasters": True, "input_every_s": 1, "tick_ms": 100, "ticks": 220, "init": init, **FIRE}
    with closing(Network()) as network:
        made = series({"zones": 2, "faults": faults, **load}, {"ticks": 40}, clients=2, network=network)
        made.start()
        assert made.statuses() == [0] * len(made.hosts)
    status, (struck, _) = made.report()
    assert status == 0 and not struck["remarks"]
    capped, paused, dropped, cut_off, destroyed = struck["faults"]
    heads, workers = made.hosts[2:5], made.hosts[5:]
    assert paused["victims"][0] in heads and destroyed["victims"] == [heads[0]]
    assert all(fault["victims"][0] in workers for fault in (capped, dropped, cut_off))
    # With one replica, no lead and no rebuilding, every tick waits for a worker that is not heard.
    assert min(dropped["worst_gap_ms"], cut_off["worst_gap_ms"]) > 800
    assert any(fault["worst_input_delay_ms"] for fault in struck["faults"]) and struck["queries"]["went_back"] == 0


def test_a_fault_that_cannot_be_imposed_fails_its_run(series):
    made = series({"tick_ms": 60_000, "faults": [{"kind": "cut_off", "tick": 100}]})
    made.start()
    assert made.statuses()[0] == 1
    assert "no network interface of its own" in made.report()[1][0]["outcome"]


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["reset", "silent"])
def test_a_run_may_outlast_a_machine_that_vanishes(series, how):
    made = series({"tick_ms": 50, "machines_may_vanish": True})
    made.start()
    next(Plan.read(made.copy).gateway(1).ticks(first=40))
    made.processes[1].send_signal(how)
    assert made.processes[0].wait(TIMEOUT_S) == 0
    assert made.report()[1][0]["remarks"] == [f"{made.hosts[1]} had vanished by the end"]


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
        ({"forecasters": True}, "--clients 2"),
        ({"env": {"A": [1]}}, "env must be"),
        ({"faults": [{"kind": "freeze", "tick": 50, "victims": 0}]}, "machine must be from 1 to 7"),
        ({"faults": [{"kind": "freeze", "victims": 4}]}, "needs either a tick"),
        ({"faults": [{"kind": "steal", "tick": 50, "processor_share": 0.7}]}, "processor_share must be"),
        ({"faults": [{"kind": "cut_off", "tick": 50, "victims": "zone"}]}, "needs `zones`"),
        ({"replicas": 2, "zones": 1}, "at least two zones"),
    ],
)
def test_a_mistake_is_found_before_any_machine_is_needed(series, keys, complaint):
    made = series({}, keys)
    refused = made.prepare()
    assert refused.returncode == 1 and "run 2" in refused.stderr and complaint in refused.stderr
    assert not (made.folder / "prepared").exists()
