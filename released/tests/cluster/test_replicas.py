"""Two replicas of every shard, on real processes. tests/faults has the same under load."""

import re
import signal

import pytest
from cluster import TIMEOUT_S, VALLEYS_8M, assert_complete, assert_moved, assert_published, assert_undisturbed
from cluster import with_ticks
from harness import golden
from harness.local import frozen, send_signal
from snapshots import ENDLESS
from test_threads import FAULTY, faulty_scenario

DIFFERENCE = re.compile(r"the replicas of shard (\d+) \(workers (\d+) and (\d+)\) differ in tick (\d+)")


def pid_of(cluster, worker):
    return next(process["pid"] for process in cluster.processes("worker") if process["id"] == worker)


def await_protection(cluster, shards):
    def holds(status):
        in_use = [worker["shard"] for worker in status["workers"] if worker["shard"] is not None]
        return status["state"] == "running" and len(in_use) == 2 * len(set(in_use)) == 2 * shards

    return cluster.await_status(f"{shards} protected shards", holds)


@pytest.mark.sanitized
@pytest.mark.parametrize("cutover", ["pause", "slices"])
def test_replicas_give_the_reference(up, tmp_path, cutover):
    scenario = with_ticks(VALLEYS_8M, ENDLESS, tmp_path / "endless.toml")
    options = {"tick_ms": 0, "checkpoint_every": 0.2, "repartition_every": 0.2, "cutover": cutover}
    cluster = up(scenario, 6, replicas=2, threads=2, **options)
    records = cluster.finish_after(max(119, cluster.await_move()))
    assert_undisturbed(records, golden.reference(scenario, "--ticks", len(records)))
    assert_moved(records)


@pytest.mark.sanitized
def test_a_killed_replica_costs_no_rollback_and_is_taken_back(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=100_000)
    cluster = up(scenario, 4, replicas=2, program=FAULTY)
    cluster.await_tick(0)
    before = await_protection(cluster, 2)["tick"]
    send_signal([pid_of(cluster, 1)], signal.SIGKILL)
    # The survivor hands its ranges to the other pair, and is then free for a new one.
    next(record for _, record in cluster.gateway.ticks(before + 1, cluster.check) if record.get("workers") == 1)
    records = cluster.await_records(await_protection(cluster, 2)["tick"])
    assert_undisturbed(records, golden.reference(scenario, "--ticks", len(records), program=FAULTY))


def test_nothing_is_saved_that_only_one_replica_has_computed(up, tmp_path):
    cluster = up(faulty_scenario(tmp_path, ticks=100_000), 2, replicas=2, checkpoint_every=0.1, program=FAULTY)
    await_protection(cluster, 1)
    with frozen([pid_of(cluster, 1)]):
        # It may have been ahead of its partner, but not by the whole lookahead.
        beyond = cluster.await_tick(0)["tick"] + 15
        last = cluster.await_status(
            "a later tick to be saved",
            lambda status: (status["saved_tick"] or 0) > beyond or status["unprotected_shards"],
        )
    assert last["unprotected_shards"] == 1


def test_a_model_that_is_not_deterministic_halts_the_run(up, tmp_path):
    cluster = up(faulty_scenario(tmp_path, uses_pid=True), 4, replicas=2, checkpoint_every=0.1, program=FAULTY)
    assert cluster.up.wait(TIMEOUT_S) == 1
    assert DIFFERENCE.search(cluster.complaints())[4] == "20"
    assert all((record["saved_tick"] or 0) < 20 for record in cluster.records())


def test_a_flipped_bit_is_named_and_leaves_no_trace_after_a_resume(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=150)
    expected = golden.reference(scenario, program=FAULTY)
    options = {"replicas": 2, "checkpoint_every": 0.1, "program": FAULTY}
    cluster = up(scenario, 2, environment={"FLIP_FOLDER": str(tmp_path)}, **options)
    cluster.await_tick(5)
    cluster.await_tick(5, "saved_tick")
    # With its partner frozen, the wrong result is the one that is published.
    with frozen([pid_of(cluster, 0)]):
        # The partner may have been ahead, and its result for such a tick is already out.
        cluster.await_tick(cluster.await_tick(0)["tick"] + 2)
        flip = tmp_path / str(pid_of(cluster, 1))
        flip.touch()
        wrong = next(
            record["tick"]
            for _, record in cluster.gateway.ticks(0, cluster.check)
            if record["digest"] != expected[record["tick"]]["digest"]
        )
    assert cluster.up.wait(TIMEOUT_S) == 1
    assert DIFFERENCE.search(cluster.complaints()).groups() == ("0", "0", "1", str(wrong))

    resumed = up(scenario, 2, tick_ms=0, stay=True, **options)
    resumed.await_state("finished")
    assert_complete(resumed.stream(149), expected)
    assert_published(resumed.records(), expected)
