"""Workers whose threads share each tick."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import TIMEOUT_S, TINY, VALLEYS_8M, assert_complete, assert_moved, assert_undisturbed
from cluster import eventually, tickgrid, with_ticks
from harness import golden
from harness.local import ROOT, TICKGRID
from snapshots import ENDLESS
from test_life import SPACEFILLER
from test_memory import assert_within, await_end, disc

FAULTY = str(Path(TICKGRID).with_name("faulty_model"))
# The digest of each model's tick 149, from the single-threaded `reference` of commit 063af41; for wildfire, from that of
# the last change to its rules or its state.
DIGESTS = {"hotspot": "3e1c05832f52314d", "life": "f45cba3c9e5e6cb1", "wildfire": "a4252989e01e3602"}


def scenario_of(model, folder):
    if model != "life":
        return {"hotspot": VALLEYS_8M, "wildfire": ROOT / "examples/wildfire.toml"}[model]
    scenario = folder / "life.toml"
    scenario.write_text(f'model = "life"\nseed = 0\nticks = 150\n[life]\npattern = "{SPACEFILLER}"\n')
    return scenario


def faulty_scenario(folder, throws=False, stall_s=0, uses_pid=False, ticks=40):
    scenario = folder / "faulty.toml"
    settings = f"throws = {str(throws).lower()}\nuses_pid = {str(uses_pid).lower()}\nstall_s = {stall_s}\n"
    scenario.write_text(f'model = "faulty"\nseed = 0\nticks = {ticks}\n[faulty]\n{settings}')
    return scenario


def threads_of(worker):
    arguments = Path(f"/proc/{worker['pid']}/cmdline").read_text().split("\0")
    return next(int(word.partition("=")[2]) for word in arguments if word.startswith("--threads="))


@pytest.mark.parametrize("threads", [1, 2, 7, 24])
@pytest.mark.parametrize("model", DIGESTS)
def test_the_number_of_threads_changes_no_digest(up, tmp_path, model, threads):
    scenario = scenario_of(model, tmp_path)
    expected = golden.reference(scenario, "--ticks", 150, "--threads", threads)
    assert expected[-1]["digest"] == DIGESTS[model]
    options = {"tick_ms": 0, "ticks": 150, "checkpoint_every": 0.2, "repartition_every": 0.2}
    assert_undisturbed(up(scenario, 2, threads=threads, **options).finish(), expected)


@pytest.mark.sanitized
@pytest.mark.parametrize("model", ["hotspot", "wildfire"])
def test_threads_step_beside_snapshots_moves_queries_and_a_reload(up, tmp_path, model):
    scenario = scenario_of(model, tmp_path)
    if model == "hotspot":
        scenario = with_ticks(scenario, ENDLESS, tmp_path / "endless.toml")
    cluster = up(scenario, 3, threads=4, tick_ms=20, checkpoint_every=0.1, repartition_every=0.3)
    generation = cluster.await_tick(10, "saved_tick")["generation"]
    os.kill(cluster.processes("worker")[0]["pid"], signal.SIGKILL)

    def queries_until_tiles_have_moved(_):
        cluster.gateway.request("GET", "/v1/cells?x=0&y=0&width=2097152&height=2097152&step=4096&reduce=max")
        reloaded = [record for record in cluster.records() if record["generation"] > generation]
        return any(record["moved_bytes"] for record in reloaded[:-1]) and reloaded[-1]["tick"] >= 99

    cluster.await_status("a move after the reload", queries_until_tiles_have_moved)
    records = cluster.finish_after(99)
    assert_complete(records, golden.reference(scenario, "--ticks", records[-1]["tick"] + 1))
    assert_moved(records)


def test_up_sizes_its_workers_to_the_machine(up, reference):
    cluster = up(TINY, None, tick_ms=0, stay=True)
    assert_undisturbed(cluster.stream(199), reference(TINY))
    threads = [threads_of(worker) for worker in cluster.processes("worker")]
    cores = len(os.sched_getaffinity(0))
    assert len(threads) <= max(len(list(Path("/sys/devices/system/node").glob("node[0-9]*"))), 1)
    assert cores / 2 <= sum(threads) <= cores


def test_up_with_a_number_of_workers_gives_each_one_thread(up):
    cluster = up(TINY, 2, stay=True)
    cluster.await_workers(2)
    eventually("up to list them", lambda: len(cluster.processes("worker")) >= 2)
    assert [threads_of(worker) for worker in cluster.processes("worker")] == [1, 1]


def test_threads_that_leave_no_memory_for_cells_are_refused(tmp_path):
    result = tickgrid("up", TINY, "--dir", tmp_path, "--threads", 24, "--worker-memory", "64MiB")
    assert result.returncode == 2
    assert "--threads" in result.stderr and "at least 232MiB" in result.stderr


def test_threads_keep_to_the_memory_limit_and_say_when_the_fire_does_not_fit(up, reference, tmp_path):
    scenario = disc(tmp_path, 2400, ticks=20, ember_rate=8000)
    cluster = up(scenario, 1, threads=6, tick_ms=0, worker_memory="224MiB", checkpoint_every=0.1, stay=True)
    assert await_end(cluster)["reason"].startswith("out of memory")
    assert_within(cluster, 224)
    cluster.scale(5)
    cluster.await_state("finished")
    assert_within(cluster, 224)
    assert_complete(cluster.stream(19), reference(scenario))


@pytest.mark.sanitized
def test_an_exception_on_one_thread_halts_the_run_with_its_message(up, tmp_path):
    scenario = faulty_scenario(tmp_path, throws=True)
    cluster = up(scenario, 2, threads=4, tick_ms=0, program=FAULTY)
    assert cluster.up.wait(TIMEOUT_S) == 1
    assert "the fuel table has no such row" in (cluster.folder / "stderr").read_text()
    assert all(record["tick"] < 20 for record in cluster.records())

    alone = subprocess.run([FAULTY, "reference", scenario, "--threads=4"], capture_output=True, text=True)
    assert (alone.returncode, len(alone.stdout.splitlines())) == (1, 20)
    assert "the fuel table has no such row" in alone.stderr


@pytest.mark.parametrize("threads", [1, 4])
def test_a_slow_step_is_not_taken_for_a_death(up, tmp_path, threads):
    expected = golden.reference(faulty_scenario(tmp_path), program=FAULTY)
    cluster = up(faulty_scenario(tmp_path, stall_s=8), 2, threads=threads, tick_ms=0, program=FAULTY)
    assert_undisturbed(cluster.finish(), expected)
