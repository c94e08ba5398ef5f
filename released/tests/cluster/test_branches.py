"""Runs that start from a snapshot or with inputs, and runs that are given more ticks."""

import json
import shutil

import pytest
from cluster import Cluster, assert_complete, assert_published, assert_undisturbed, tickgrid, with_ticks
from harness import golden
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS, assert_true_snapshot, index_of, new_fire, succeed, take_snapshot, write_inputs
from test_upgrades import Build

PAST, FUTURE = {"tick": 3, "input": new_fire(0)}, {"tick": 26, "input": new_fire(1)}


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    """A folder with a scenario of 40 ticks, and a snapshot of its tick 19."""
    folder = tmp_path_factory.mktemp("parent")
    inputs = write_inputs(folder / "inputs.jsonl", [FUTURE, PAST])
    scenario = steady_fire(40, radius=60).write(folder)
    cluster = Cluster(scenario, 2, folder, tick_ms=0, ticks=20, inputs=inputs, snapshots=folder / "shared")
    try:
        assert_undisturbed(cluster.finish(), golden.reference(scenario, "--ticks", 20, "--inputs", inputs))
    finally:
        cluster.stop()
    shutil.rmtree(cluster.run_dir)
    (folder / "shared/final").resolve().rename(folder / "snapshot")
    return folder


@pytest.mark.parametrize("workers, replicas", [(1, 1), (4, 2)])
def test_a_branch_equals_the_reference_from_tick_0(up, parent, tmp_path, workers, replicas):
    further = [{"tick": 20, "input": new_fire(2)}, {"tick": 26, "input": new_fire(3)}]
    options = dict(from_=parent / "snapshot", inputs=write_inputs(tmp_path / "further", [PAST, *further]))
    cluster = up(parent / "scenario.toml", workers, tick_ms=0, replicas=replicas, stay=True, **options)
    status = cluster.await_state("finished")
    everything = [PAST, further[0], FUTURE, further[1]]
    expected = golden.reference(parent / "scenario.toml", "--inputs", write_inputs(tmp_path / "all", everything))
    assert_undisturbed(cluster.stream(39, first_tick=20), expected[20:])
    assert golden.parse_lines(cluster.gateway.get("/v1/inputs").body.decode()) == everything
    assert status["origin"] == {"run": index_of(parent / "snapshot")["run"], "tick": 19}
    assert status["run"] != status["origin"]["run"]
    assert cluster.gateway.request("GET", "/v1/ticks?from=0").body.startswith(b'data: {"tick":20,')

    assert take_snapshot(tmp_path / "back", "--dir", cluster.run_dir, "--tick", 7)["origin"] == status["origin"]
    assert_true_snapshot(tmp_path / "back", parent / "scenario.toml", further=25)


def test_a_live_input_does_not_wait_behind_a_planned_one_and_both_outlive_etcd(up, parent, tmp_path):
    scenario = with_ticks(parent / "scenario.toml", ENDLESS, tmp_path / "longer.toml")
    far = {"tick": ENDLESS - 1, "input": new_fire(4)}
    options = dict(tick_ms=20, from_=parent / "snapshot", inputs=write_inputs(tmp_path / "far", [far]))
    cluster = up(scenario, 2, **options)
    cluster.await_tick(FUTURE["tick"])
    live = {"tick": cluster.gateway.add_input(new_fire(5), "live"), "input": new_fire(5)}
    assert live["tick"] < ENDLESS // 2
    cluster.crash()
    take_snapshot(tmp_path / "salvaged", "--stores", cluster.run_dir)
    assert golden.read(tmp_path / "salvaged/inputs.jsonl") == [PAST, FUTURE, live, far]

    last = live["tick"] + 5
    expected = golden.reference(scenario, "--ticks", last + 1, "--inputs", tmp_path / "salvaged/inputs.jsonl")
    assert_complete(up(scenario, 1, **options).stream(last, first_tick=20), expected[20:])


def test_a_damaged_beginning_stops_no_run_that_has_stored_it(machines, parent, tmp_path):
    scenario = with_ticks(parent / "scenario.toml", ENDLESS, tmp_path / "endless.toml")
    cluster = machines(scenario, 3, tick_ms=50, threads=1, inputs=parent / "inputs.jsonl")
    cluster.start(0, 1, 2)
    cluster.await_tick(5, "saved_tick")
    tick = cluster.await_status("a tick", lambda now: now["tick"])["tick"]
    cluster.crash()
    plan = cluster.cluster / "beginning-copy/plan"
    plan.write_bytes(plan.read_bytes()[:-1] + b"?")
    cluster.start(0, 1, 2)
    expected = golden.reference(scenario, "--ticks", tick + 41, "--inputs", parent / "inputs.jsonl")
    assert_complete(cluster.stream(tick + 40), expected)


def test_machines_start_from_a_snapshot_and_can_be_given_more_ticks(machines, parent, tmp_path):
    cluster = machines(parent / "scenario.toml", 3, tick_ms=0, threads=1, from_=parent / "snapshot")
    chunk = next(cluster.cluster.glob("beginning-copy/*.chunk"))
    hidden = chunk.rename(tmp_path / "hidden")
    cluster.start(0, 1, 2, stay=True)
    cluster.await_status("it to miss the chunk", lambda now: now["state"] == "halted" and chunk.name in now["reason"])
    early = tickgrid("snapshot", "--stores", *map(cluster.data, range(3)), "--out", tmp_path / "early")
    assert early.returncode != 0, "a snapshot without the branch's beginning passed for complete"
    hidden.rename(chunk)
    cluster.await_tick(39, "saved_tick")
    cluster.crash()

    longer = with_ticks(parent / "scenario.toml", 60, tmp_path / "longer.toml")
    names = ",".join(map(machine_name, range(3)))
    assert "60 ticks" in succeed("init", longer, "--dir", cluster.cluster, "--machines", names)
    cluster.start(0, 1, 2, stay=True)
    expected = golden.reference(longer, "--inputs", parent / "inputs.jsonl")
    assert_complete(cluster.stream(59, first_tick=20), expected[20:])


def test_raising_ticks_carries_a_finished_run_on(up, tmp_path):
    scenario = steady_fire(60, radius=40).write(tmp_path)
    expected, first = golden.reference(scenario), 0
    for ticks in 20, 40, 60:
        records = up(with_ticks(scenario, ticks, scenario), 2, tick_ms=0).finish()
        assert [record["tick"] for record in records] == list(range(first, ticks))
        assert_published(records, expected)
        first = ticks

    def refusal(changed):
        result = tickgrid("up", changed, "--dir", tmp_path / "cluster/run", "--listen", "127.0.0.1:0")
        assert result.returncode == 2
        return result.stderr

    assert "cannot be lowered" in refusal(with_ticks(scenario, 40, scenario))
    scenario.write_text(scenario.read_text().replace("seed = 1", "seed = 2"))
    assert "another scenario" in refusal(with_ticks(scenario, 80, scenario))


def test_what_does_not_fit_a_snapshot_is_refused_before_anything_starts(parent, tmp_path):
    other = tmp_path / "other.toml"
    other.write_text((parent / "scenario.toml").read_text().replace("seed = 1", "seed = 2"))
    cases = {
        "more than `ticks`": [other],
        "at least 20 ticks": ["--ticks", 19],
        "snapshot is of tick 19": ["--inputs", write_inputs(tmp_path / "late", [{"tick": 19, "input": new_fire(2)}])],
        "bad:1": ["--inputs", write_inputs(tmp_path / "bad", [{"tick": 30, "input": {"spit": 1}}])],
    }
    for words, options in cases.items():
        where = ["--dir", tmp_path / "run", "--listen", "127.0.0.1:0"]
        result = tickgrid("up", *options, "--from", parent / "snapshot", *where)
        assert result.returncode == 2 and words in result.stderr, result.stderr
        assert not (tmp_path / "run").exists()


def test_a_run_that_has_begun_takes_no_other_beginning(up, parent, tmp_path):
    cluster = up(parent / "scenario.toml", 1, tick_ms=0, ticks=2)
    cluster.finish()
    for options in ["--from", parent / "snapshot"], ["--inputs", parent / "inputs.jsonl"]:
        result = tickgrid("up", parent / "scenario.toml", *options, "--dir", cluster.run_dir, "--listen", "127.0.0.1:0")
        assert result.returncode == 2 and "did not begin with" in result.stderr


def test_more_ticks_for_machines_do_not_drop_new_inputs_in_silence(parent, tmp_path):
    where = ["--dir", tmp_path / "cluster", "--machines", ",".join(map(machine_name, range(3)))]
    succeed("init", parent / "scenario.toml", *where, "--inputs", parent / "inputs.jsonl")
    longer = with_ticks(parent / "scenario.toml", 60, tmp_path / "longer.toml")
    more = write_inputs(tmp_path / "more", [FUTURE, PAST, {"tick": 50, "input": new_fire(2)}])
    result = tickgrid("init", longer, *where, "--inputs", more)
    assert result.returncode == 2 and "did not begin with" in result.stderr
    assert "60 ticks" in succeed("init", longer, *where, "--inputs", parent / "inputs.jsonl")


def test_a_branch_from_another_model_does_not_make_up_its_past(up, parent, tmp_path):
    other = Build(tmp_path / "other", changes_model=True)
    options = dict(from_=parent / "snapshot", force_upgrade=True, keep_every=10, program=other.path)
    cluster = up(parent / "scenario.toml", 1, tick_ms=0, stay=True, **options)
    cluster.await_state("finished")
    before = other("snapshot", "--dir", cluster.run_dir, "--tick", 7, "--out", tmp_path / "before")
    assert before.returncode == 2 and "before this run branched" in before.stderr
    assert other("snapshot", "--dir", cluster.run_dir, "--tick", 25, "--out", tmp_path / "after").returncode == 0


def test_a_branch_that_has_yet_to_start_rests_on_the_tick_of_its_snapshot(up, machines, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=tmp_path / "shared").finish()
    branch = machines(scenario, 3, from_=tmp_path / "shared/final")
    branch.start(0, 1, 2, workers=0)
    status = branch.await_tick(9, "saved_tick")
    assert (status["tick"] or 0) <= (status["runnable_tick"] or 0)
    assert branch.gateway.request_with_retries("POST", "/v1/pause").json() == {"tick": 9}
    assert branch.order("stop").split()[-1] == "9"


def test_a_branch_takes_the_inputs_of_its_snapshot_though_they_fill_the_log(up, tmp_path):
    def far_away(keys):
        return {"spot": {"rounds": 1, "keys": [[900_000 + n, 1 << 30, 1 << 30, 1, 0] for n in range(keys)]}}

    def size(document):
        return len(json.dumps(document, separators=(",", ":")))

    room, planned, last = 16 << 20, [], far_away(1)
    for document in map(far_away, [1500, 50, 1]):
        while room - (needed := size(document) + len(f"\nplanned {len(planned)}")) > size(last):
            room -= needed
            planned.append({"tick": 1, "input": document})
    inputs, final = write_inputs(tmp_path / "inputs.jsonl", planned), tmp_path / "shared/final"
    run = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, inputs=inputs, snapshots=final.parent)
    run.await_tick(2)
    run.finish_after(run.gateway.add_input(last, "k" * (room - size(last))))
    succeed("reference", "--from", final, "--inputs", final / "inputs.jsonl", "--ticks", index_of(final)["tick"] + 2)


def test_a_moved_copy_of_a_cluster_leaves_its_snapshots_where_it_is_told_to(tmp_path):
    scenario = steady_fire(10, radius=20).write(tmp_path)
    for name, more in ("old", []), ("copy", ["--moved-from", tmp_path / "old"]):
        folder = tmp_path / name
        succeed("init", scenario, "--dir", folder, "--machines", "a,b,c", "--snapshots", folder / "snapshots", *more)
        assert f'snapshots = "{folder}/snapshots"' in (folder / "cluster.toml").read_text()
