"""Killing processes costs time, and never a right answer."""

import os
import signal

import pytest

from cluster import CUTOVERS, TINY, VALLEYS_8M, assert_complete, assert_published, assert_undisturbed, eventually
from cluster import golden_records, with_ticks
from harness import golden
from harness.local import victim
from hotspot import steady_fire
from snapshots import ENDLESS

BUSY = {"tick_ms": 40, "repartition_every": 0.5, "checkpoint_every": 1}


@pytest.fixture
def endless(tmp_path):
    """endless(scenario) cannot finish before its fault, however late that comes."""
    return lambda scenario: with_ticks(scenario, ENDLESS, tmp_path / "endless.toml")


def kill(cluster, role):
    """Returns once `up` has started it again."""
    dead = victim(cluster, role)
    os.kill(dead["pid"], signal.SIGKILL)
    eventually(
        f"a new {role}",
        lambda: any(each["id"] == dead["id"] and each["pid"] != dead["pid"] for each in cluster.processes(role)),
    )


@pytest.mark.sanitized
@pytest.mark.parametrize("role", ["coordinator", "store", "gateway", "etcd"])
def test_losing_another_role_than_a_worker_rolls_nothing_back(up, reference, role):
    cluster = up(TINY, 3, stay=True, **BUSY)
    cluster.await_tick(30)
    kill(cluster, role)
    assert_undisturbed(cluster.stream(199), reference(TINY))
    assert cluster.await_state("finished")["saved_tick"] == 199


@pytest.mark.parametrize("cutover", CUTOVERS)
@pytest.mark.parametrize("scenario", [pytest.param(TINY, marks=pytest.mark.sanitized), VALLEYS_8M], ids=["tiny", "8m"])
def test_losing_a_worker_goes_back_to_the_saved_tick(up, endless, scenario, cutover):
    least, scenario = golden_records(scenario)[-1]["tick"], endless(scenario)
    cluster = up(scenario, 4, cutover=cutover, use_all_workers=True, **BUSY)
    cluster.await_records(0)
    before = cluster.await_tick(1, key="saved_tick")
    saved = before["saved_tick"]
    kill(cluster, "worker")
    cluster.await_tick(max(least, cluster.await_rollback(before)))
    last = cluster.gateway.post("/v1/stop").json()["tick"]
    records = cluster.finish()
    assert_complete(records, golden.reference(scenario, "--ticks", last + 1))
    assert records[-1]["generation"] > records[0]["generation"]
    assert min(record["tick"] for record in records if record["generation"] > records[0]["generation"]) > saved


def test_a_client_sees_each_tick_once_when_nothing_was_saved(up, endless):
    scenario = endless(TINY)
    cluster = up(scenario, 3, tick_ms=40, checkpoint_every=0, use_all_workers=True)
    before = cluster.await_tick(40)
    kill(cluster, "worker")
    last = max(199, cluster.await_rollback(before))
    records, expected = cluster.stream(last), golden.reference(scenario, "--ticks", last + 1)
    assert_published(records, expected)
    assert [record["tick"] for record in records] == list(range(last + 1))
    printed = [record for record in cluster.await_records(last) if record["tick"] <= last]
    assert_published(printed, expected)
    assert {record["tick"] for record in printed if record["replay"]} >= set(range(before["tick"]))


@pytest.mark.parametrize("workers_after", [1, 7])
def test_a_run_resumes_on_other_workers_after_everything_is_killed(up, endless, workers_after):
    scenario = endless(VALLEYS_8M)
    cluster = up(scenario, 3, **BUSY)
    saved = cluster.await_tick(100, key="saved_tick")["saved_tick"]
    cluster.crash()
    before = cluster.records()
    ticks = max(len(golden_records(VALLEYS_8M)), before[-1]["tick"] + 100)
    expected = golden.reference(scenario, "--ticks", ticks)
    after = up(scenario, workers_after, tick_ms=0, ticks=ticks).finish()
    assert_published(before, expected)
    assert_published(after, expected)
    rerun = [record["tick"] for record in after if record["generation"] > before[-1]["generation"]]
    assert rerun[0] > saved and rerun == list(range(rerun[0], len(expected)))


def test_the_replay_after_everything_is_killed_is_not_paced(up, reference, tmp_path):
    """At the second run's pace, the replay alone would take over half an hour."""
    scenario = steady_fire(ticks=2000).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=5, checkpoint_every=0)
    published = cluster.await_tick(200)["tick"]
    cluster.crash()
    cluster = up(scenario, 2, tick_ms=10_000, checkpoint_every=0, stay=True)
    assert cluster.gateway.get("/v1/cells", x=1 << 20, y=1 << 20, width=4, height=4).json()["tick"] >= published
    assert_published(cluster.records(), reference(scenario))


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda how: how.name)
def test_a_run_resumes_after_up_alone_is_ended(up, endless, how):
    scenario = endless(TINY)
    cluster = up(scenario, 2, **BUSY)
    cluster.await_tick(30)
    cluster.up.send_signal(how)
    cluster.up.wait()
    eventually("its processes to end", lambda: not cluster.survivors())
    ticks = len(cluster.records()) + 200
    cluster = up(scenario, 3, tick_ms=0, ticks=ticks, stay=True)
    assert_complete(cluster.stream(ticks - 1), golden.reference(scenario, "--ticks", ticks))


@pytest.mark.parametrize("workers_after", [1, 3])
def test_a_run_resumes_after_the_operator_has_stopped_it(up, tmp_path, workers_after):
    scenario = steady_fire(ticks=1_000_000).write(tmp_path)
    cluster = up(scenario, 3, tick_ms=20)
    cluster.await_tick(5)
    cluster.gateway.post("/v1/stop")
    last = cluster.finish()[-1]["tick"]
    records = up(scenario, workers_after, tick_ms=0, ticks=last + 21).finish()
    assert_undisturbed(records, golden.reference(scenario, "--ticks", last + 21)[last + 1 :])


def test_a_finished_run_stays_finished(up, reference):
    up(TINY, 2, tick_ms=0).finish()
    assert_published(up(TINY, 3, tick_ms=0).finish(), reference(TINY))


@pytest.mark.parametrize("tick, event", [(0, "tick_loop_begun"), (30, "loaded")])
def test_a_tick_that_kills_its_worker_every_time_halts_the_run(up, tmp_path, tick, event):
    scenario = steady_fire(1000).write(tmp_path)
    if tick > 0:
        up(scenario, 2, tick_ms=0, ticks=tick).finish()
    # The strike stands for a model that crashes: each worker dies as soon as it is ready for the tick.
    cluster = up(scenario, 2, environment={"TICKGRID_STRIKE": f"{event}:kill"})

    def await_halt(beyond_generation):
        def holds(status):
            return "rolled back 5 times" in status["reason"] and status["generation"] > beyond_generation

        return cluster.await_status("a halt", holds)

    halted = await_halt(0)
    assert halted["state"] == "halted" and halted["reason"].startswith(f"tick {tick} ")
    cluster.gateway.post("/v1/resume")
    assert await_halt(halted["generation"])["generation"] >= halted["generation"] + 5
