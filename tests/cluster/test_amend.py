"""Taking inputs back and adding them in the past, under `up` and by the steps for a cluster."""

import json
import re
import signal
import subprocess
import threading
from datetime import datetime, timedelta
from pathlib import Path

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, assert_complete, eventually, is_held, tickgrid
from fires import CALM, write_scenario
from harness import golden
from harness.local import TICKGRID
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS, assert_true_snapshot, new_fire, succeed, write_inputs

PLANNED = [{"tick": 3, "input": new_fire(0)}, {"tick": 25, "input": new_fire(1)}]
LATE = {"tick": 14, "input": new_fire(2)}


@pytest.fixture
def scenario(tmp_path):
    return steady_fire(ENDLESS, radius=30).write(tmp_path)


@pytest.fixture
def options(tmp_path):
    return dict(tick_ms=20, keep_every=10, inputs=write_inputs(tmp_path / "planned.jsonl", PLANNED))


def inputs_of(cluster):
    return golden.parse_lines(cluster.gateway.get("/v1/inputs").body.decode())


def assert_follows(cluster, scenario, inputs, tmp_path):
    """It has just these inputs, and all its ticks until after the last of them are those of `reference`."""
    assert inputs_of(cluster) == inputs
    status = cluster.await_tick(0)
    origin = status["origin"]["tick"] if status["origin"] else -1
    last = max([status["tick"], origin + 1] + [line["tick"] + 2 for line in inputs])
    expected = golden.reference(scenario, "--ticks", last + 1, "--inputs", write_inputs(tmp_path / "log", inputs))
    assert_complete(cluster.stream(last, first_tick=origin + 1), expected[origin + 1 :])


def await_kept(cluster, tick):
    """The status, once it has a kept checkpoint that is later than this tick."""
    return cluster.await_status("checkpoints", lambda now: any(one["tick"] > tick for one in now["kept_checkpoints"]))


def ask_to_amend(cluster, run, body):
    return cluster.gateway.request("POST", "/v1/amend", json.dumps(body), {"Tickgrid-Run": run} if run else {})


def test_an_amended_run_equals_the_reference_and_keeps_every_input_that_is_sent_meanwhile(up, scenario, tmp_path):
    cluster = up(scenario, 2, tick_ms=20, keep_every=10, gateways=2)
    cluster.await_status("a checkpoint", lambda now: now["kept_checkpoints"])
    wrong = {"tick": cluster.gateway.add_input(new_fire(0), "wrong"), "input": new_fire(0)}
    old = await_kept(cluster, wrong["tick"])
    sent, is_over = [], threading.Event()

    def send():
        while not is_over.wait(0.03):
            fire = new_fire(1 + len(sent) % 3)
            sent.append({"tick": cluster.gateway.add_input(fire, f"key-{len(sent)}"), "input": fire})

    sender = threading.Thread(target=send)
    sender.start()
    try:
        eventually("an input", lambda: sent)
        said = succeed("amend", "--dir", cluster.run_dir, "--drop", 0)
        count = len(sent)
        eventually("an input for the new run", lambda: len(sent) > count + 1)
    finally:
        is_over.set()
        sender.join()

    new = cluster.gateway.status()
    [superseded] = new["supersedes"]
    assert said.startswith(f"run {new['run']} supersedes run {old['run']} from tick {wrong['tick']} on")
    assert (superseded["run"], superseded["first_changed_tick"]) == (old["run"], wrong["tick"])
    assert new["origin"]["run"] == old["run"] and 0 < new["origin"]["tick"] < wrong["tick"]
    assert new["tick"] >= superseded["last_tick"] >= old["tick"] and new["other_gateways"] == old["other_gateways"]
    assert_follows(cluster, scenario, sent, tmp_path)

    assert cluster.gateway.add_input(sent[0]["input"], "key-0") == sent[0]["tick"]
    retry = cluster.gateway.request("POST", "/v1/inputs", json.dumps(new_fire(0)), {"Idempotency-Key": "wrong"})
    assert retry.status == 409 and "taken this input back" in retry.json()["detail"]
    assert cluster.gateway.request("GET", "/v1/ticks", headers={"Last-Event-ID": f"5@{old['run']}"}).status == 412
    left = cluster.run_dir / "superseded" / old["run"]
    assert golden.read(left / "inputs.jsonl")[0] == wrong
    assert len(golden.read(left / "records.jsonl")) > old["tick"]
    assert_true_snapshot(left, scenario)


def test_amendments_follow_each_other_live_and_at_rest(up, scenario, options, tmp_path):
    cluster = up(scenario, 2, **options)
    await_kept(cluster, 40)
    paused_on = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.scale(3)
    first = cluster.await_tick(paused_on)
    answer = ask_to_amend(cluster, first["run"], {"drop": [PLANNED[1]]})
    assert answer.json() == {
        "run": first["run"],
        "first_changed_tick": 25,
        "last_tick": paused_on,
        "branched_from_tick": None,
    }
    second = cluster.await_status("a new run at rest", lambda now: now["supersedes"] and now["at_rest"] and now["tick"])
    assert (second["tick"], second["intent"]) == (paused_on, "pause") and cluster.await_workers(3)
    assert ask_to_amend(cluster, first["run"], {"drop": [PLANNED[1]]}).json() == answer.json()
    assert ask_to_amend(cluster, first["run"], {"drop": [0]}).status == 412
    cluster.gateway.post("/v1/resume")
    cluster.finish_after(paused_on + 1)

    succeed("amend", "--dir", cluster.run_dir, "--add", write_inputs(tmp_path / "late", [LATE]))
    assert "has yet to begin" in tickgrid("amend", "--dir", cluster.run_dir, "--drop", 0).stderr
    cluster = up(scenario, 1, **options)
    assert_follows(cluster, scenario, [PLANNED[0], LATE], tmp_path)
    third = cluster.gateway.status()
    assert [one["run"] for one in third["supersedes"]] == [first["run"], second["run"]]
    # Only the first run had kept it.
    kept = [one["tick"] for one in first["kept_checkpoints"] if one["tick"] < LATE["tick"]]
    assert third["origin"]["tick"] == max(kept, default=-1)


def test_an_input_is_not_bound_before_one_that_the_old_run_has_acknowledged(up, scenario, options):
    cluster = up(scenario, 1, **options)
    old = cluster.await_tick(30)
    cluster.gateway.post("/v1/pause")
    earlier = cluster.gateway.add_input(new_fire(3), "earlier")
    assert ask_to_amend(cluster, old["run"], {"drop": [0]}).status == 200
    # It has no workers yet, or is still far behind.
    assert cluster.gateway.add_input(new_fire(4), "later") >= earlier
    assert [line["input"] for line in inputs_of(cluster)] == [new_fire(1), new_fire(3), new_fire(4)]


def test_a_mistake_is_refused_and_disturbs_nothing(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    run, processes = cluster.await_tick(30)["run"], cluster.processes("gateway")
    for body, cause in [
        ({"drop": [2]}, "there is no line 2"),
        ({"drop": [-1]}, "there is no line -1"),
        ({"drop": [LATE]}, "no such line"),
        ({"drop": ["0"]}, "give a line's number"),
        ({"dorp": [0]}, "dorp"),
        ({}, "changes nothing"),
        ({"drop": [0], "add": [PLANNED[0]]}, "changes nothing"),
        ({"add": [{"input": new_fire(2)}]}, "tick"),
        ({"add": [{"tick": 5, "input": {"spot": 3}}]}, "add:1"),
        ({"add": [{"time": "2024-08-01T14:00Z", "input": new_fire(2)}]}, "has no date"),
    ]:
        answer = ask_to_amend(cluster, run, body)
        assert answer.status == 400 and cause in answer.json()["detail"], answer.body
    assert ask_to_amend(cluster, None, {"drop": [0]}).status == 428
    (tmp_path / "bad.jsonl").write_text(json.dumps(LATE) + "\nnonsense\n")
    refusal = tickgrid("amend", "--dir", cluster.run_dir, "--add", tmp_path / "bad.jsonl")
    assert refusal.returncode == 2 and "bad.jsonl:2" in refusal.stderr
    status = cluster.gateway.status()
    assert (status["run"], status["intent"], inputs_of(cluster)) == (run, "run", PLANNED)
    assert cluster.processes("gateway") == processes


FAR_AHEAD = [{"tick": 900_000, "input": new_fire(8)}, {"tick": 900_001, "input": new_fire(9)}]


def names_in_refusal(cluster, numbers, lines):
    """The command refuses these numbers, and shows just these lines."""
    told = tickgrid("amend", "--dir", cluster.run_dir, "--drop", numbers)
    assert told.returncode == 2 and "taking back" not in told.stderr, told.stderr
    named = re.findall(r"is now (\S+), which is ([^;]+)", told.stderr)
    assert [json.loads(line) for _, line in named] == lines
    return [name for name, _ in named]


def test_a_number_that_may_have_been_another_lines_is_refused(up, scenario, tmp_path):
    plan = [PLANNED[0], *FAR_AHEAD]
    options = dict(tick_ms=20, inputs=write_inputs(tmp_path / "plan.jsonl", plan))
    cluster = up(scenario, 1, **options)
    run = cluster.await_tick(5)["run"]
    live = {"tick": cluster.gateway.add_input(new_fire(1), "another client's"), "input": new_fire(1)}
    assert ask_to_amend(cluster, run, {"drop": [1]}).status == 400
    _, name = names_in_refusal(cluster, "0,1,2", [live, FAR_AHEAD[0]])
    assert inputs_of(cluster) == [PLANNED[0], live, *FAR_AHEAD]
    succeed("amend", "--dir", cluster.run_dir, "--drop", f"0,{name}")
    assert inputs_of(cluster) == [live, FAR_AHEAD[1]]

    assert "no line has the name" in tickgrid("amend", "--dir", cluster.run_dir, "--drop", name).stderr
    [name] = names_in_refusal(cluster, 0, [live])
    cluster.finish_after(live["tick"])
    assert names_in_refusal(cluster, 0, [live]) == [name]
    succeed("amend", "--dir", cluster.run_dir, "--drop", name)
    assert inputs_of(up(scenario, 1, **options)) == [FAR_AHEAD[1]]


def test_the_python_client_drops_the_line_that_it_has_shown(up, scenario, tmp_path):
    cluster = up(scenario, 1, tick_ms=20, inputs=write_inputs(tmp_path / "plan.jsonl", FAR_AHEAD))
    cluster.await_tick(1)
    operator = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    assert operator.inputs() == FAR_AHEAD
    live = {"tick": cluster.gateway.add_input(new_fire(1), "another client's"), "input": new_fire(1)}
    with pytest.warns(client.Superseded):
        operator.amend(drop=0)
    assert inputs_of(cluster) == [live, FAR_AHEAD[1]]


BEFORE_THE_COMMIT = ["vetted", "stopped", "ended", "drafted"]
AFTER_IT = ["committed", "emptied:2", "emptied:5", "cleared", "replaced"]


@pytest.mark.parametrize("step", BEFORE_THE_COMMIT + AFTER_IT)
def test_a_crash_at_any_step_leaves_one_whole_run(up, scenario, options, tmp_path, step):
    cluster = up(scenario, 1, environment={"TICKGRID_STRIKE": f"amend_{step}:kill"}, **options)
    old = cluster.await_tick(30)
    live = {"tick": cluster.gateway.add_input(new_fire(3), "live"), "input": new_fire(3)}
    told = tickgrid("amend", "--dir", cluster.run_dir, "--drop", 1)
    assert cluster.up.wait(TIMEOUT_S) == -signal.SIGKILL
    eventually("its folder to be free", lambda: not is_held(cluster.run_dir / "lock"))

    stands = step in AFTER_IT
    assert told.returncode == (0 if stands else 1), told.stderr
    cluster = up(scenario, 1, **options)
    assert_follows(cluster, scenario, [PLANNED[0], live] if stands else [*PLANNED, live], tmp_path)
    assert (cluster.gateway.status()["run"] != old["run"]) == stands
    assert (cluster.run_dir / "superseded" / old["run"] / "snapshot.json").exists() == stands
    assert not list(cluster.run_dir.glob("amendment")) + list(cluster.run_dir.glob("amendment.draft"))


def test_a_request_that_is_repeated_after_a_crash_is_not_refused_for_good(up, scenario, options):
    cluster = up(scenario, 1, environment={"TICKGRID_STRIKE": "amend_stopped:kill"}, **options)
    old = cluster.await_tick(30)
    tickgrid("amend", "--dir", cluster.run_dir, "--drop", 1)
    assert cluster.up.wait(TIMEOUT_S) == -signal.SIGKILL
    eventually("its folder to be free", lambda: not is_held(cluster.run_dir / "lock"))
    # The log says that the run is stopped, until it has begun again. post() repeats a request that gets 503.
    cluster = up(scenario, 1, **options)
    assert cluster.gateway.post("/v1/amend", {"drop": [1]}, {"Tickgrid-Run": old["run"]}).json()["run"] == old["run"]
    cluster.await_status("the new run", lambda now: now["supersedes"])
    assert inputs_of(cluster) == [PLANNED[0]]


def test_a_crash_of_the_new_run_before_it_has_caught_up_loses_nothing(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    old = cluster.await_tick(30)
    live = {"tick": cluster.gateway.add_input(new_fire(3), "live"), "input": new_fire(3)}
    workers = cluster.processes("worker")
    last_tick = ask_to_amend(cluster, old["run"], {"drop": [1]}).json()["last_tick"]
    eventually("new processes", lambda: cluster.processes("worker") not in ([], workers))
    cluster.crash()
    cluster = up(scenario, 1, **options)
    assert cluster.await_tick(0)["tick"] >= last_tick
    assert_follows(cluster, scenario, [PLANNED[0], live], tmp_path)


def test_an_input_that_gets_in_at_the_last_moment_is_kept(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, environment={"TICKGRID_STRIKE": "amend_stopped:stop"}, **options)
    cluster.await_tick(30)
    amend = subprocess.Popen([TICKGRID, "amend", "--dir", cluster.run_dir, "--drop", "1"])
    try:
        eventually("up to freeze", lambda: ") T " in Path(f"/proc/{cluster.up.pid}/stat").read_text())
        cluster.gateway.post("/v1/resume")
        last = {"tick": cluster.gateway.add_input(new_fire(3), "last"), "input": new_fire(3)}
    finally:
        cluster.up.send_signal(signal.SIGCONT)
    assert amend.wait(TIMEOUT_S) == 0
    assert_follows(cluster, scenario, [PLANNED[0], last], tmp_path)


def test_the_old_runs_last_snapshot_is_not_final_once_it_is_amended(up, scenario, options, tmp_path):
    final = tmp_path / "shared/final"
    cluster = up(scenario, 1, snapshots=final.parent, **options)
    cluster.finish_after(30)
    assert final.exists()
    ended_on = final.readlink()
    told = tickgrid("amend", "--dir", cluster.run_dir, "--drop", 1)
    assert told.returncode == 0 and 'taking back line 1: {"tick":25,' in told.stderr and not final.exists()
    assert "has yet to begin" in tickgrid("verify", "--dir", cluster.run_dir).stderr
    # As the steps for a cluster leave it.
    final.symlink_to(ended_on)
    up(scenario, 1, snapshots=final.parent, **options).gateway.add_input(new_fire(3), "live")
    assert not final.exists()


def test_a_forecast_waits_until_the_amended_run_has_caught_up(up, tmp_path):
    fire = dict(tick_s=30, weather=CALM, ignitions=[dict(x=50, y=50, radius_m=60)])
    scenario = write_scenario(tmp_path, 100_000, landscape=dict(generate="valleys", side_m=3000), **fire)
    cluster = up(scenario, 1, tick_ms=0)
    old = cluster.await_tick(1000)
    cluster.gateway.post("/v1/pause")
    late = {"tick": 0, "input": {"kind": "ignite", "x": 20, "y": 20}}
    last_tick = ask_to_amend(cluster, old["run"], {"add": [late]}).json()["last_tick"]
    cluster.await_status("the new run", lambda now: now["supersedes"])
    succeed("forecast", "--dir", cluster.run_dir, "--hours", 0.1, "--out", tmp_path / "out")
    assert json.loads((tmp_path / "out/forecast.json").read_text())["first_tick"] == last_tick + 1


def test_a_late_perimeter_finds_its_tick_and_a_checkpoint_that_is_kept_by_default(up, tmp_path):
    landscape = dict(generate="valleys", side_m=6000)
    fire = dict(tick_s=30, start="2024-08-01T09:00-07:00", ignitions=[dict(x=100, y=100, radius_m=60)])
    scenario = write_scenario(tmp_path, 2880, landscape=landscape, weather=CALM, **fire)
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0.2)
    await_kept(cluster, 0)
    paused_on = cluster.gateway.post("/v1/pause").json()["tick"]
    origin = cluster.await_tick(paused_on)["kept_checkpoints"][0]["tick"]
    # With its many corners, it is too large for an ordinary request.
    ring = [[40 + n / 500, 40.125] for n in range(60_000)] + [[160, 160], [40, 160]]
    seen = {"kind": "observed", "perimeter": [ring]}
    during_origin = datetime.fromisoformat("2024-08-01T16:00Z") + timedelta(seconds=30 * origin + 10)
    late = write_inputs(tmp_path / "late", [{"time": during_origin.isoformat(), "input": seen}])
    assert f"from tick {origin + 1} on" in succeed("amend", "--dir", cluster.run_dir, "--add", late)
    assert cluster.gateway.status()["origin"]["tick"] == origin
    cluster.gateway.post("/v1/resume")
    log = write_inputs(tmp_path / "given", [{"tick": origin + 1, "input": seen}])
    expected = golden.reference(scenario, "--ticks", origin + 10, "--inputs", log)
    assert_complete(cluster.stream(origin + 9, first_tick=origin + 1), expected[origin + 1 :])
    assert expected[-1] != golden.reference(scenario, "--ticks", origin + 10)[-1]


def test_the_python_client_follows_and_says_so(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    cluster.await_tick(30)
    watcher, operator = (client.Run(cluster.gateway.url, patience_s=TIMEOUT_S) for _ in range(2))
    ticks = watcher.ticks(0)
    seen = [next(ticks) for _ in range(30)]
    assert watcher.inputs() == PLANNED
    with pytest.warns(client.Superseded, match="amended from tick 14 on"):
        status = operator.amend(drop=operator.inputs()[1], add=LATE)
    assert status["tick"] >= status["supersedes"][0]["last_tick"] and operator.inputs() == [PLANNED[0], LATE]

    with pytest.warns(client.Superseded, match=f"following run {status['run']}"):
        while (record := next(ticks))["tick"] == len(seen):
            seen.append(record)
    assert record["tick"] == LATE["tick"]
    log = write_inputs(tmp_path / "log", [PLANNED[0], LATE])
    followed = seen[: record["tick"]] + [record] + [next(ticks) for _ in range(25)]
    assert_complete(followed, golden.reference(scenario, "--ticks", 40, "--inputs", log))
    with pytest.raises(client.Refused, match="numbered its lines"):
        watcher.amend(drop=1)


def test_a_cluster_refuses_with_steps_that_do_the_same(machines, scenario, options, tmp_path):
    names = ",".join(map(machine_name, range(3)))
    cluster = machines(scenario, 3, threads=1, may_move_to=names, **options)
    cluster.start(0, 1, 2)
    await_kept(cluster, 25)
    old = cluster.await_tick(cluster.gateway.post("/v1/pause").json()["tick"])
    live = {"tick": cluster.gateway.add_input(new_fire(3), "live"), "input": new_fire(3)}
    refusal = tickgrid("amend", "--cluster", cluster.cluster, "--drop", 1)
    assert refusal.returncode == 2 and "tickgrid amend --stores" in refusal.stderr and not old["can_amend"]
    amend = ["amend", "--stores", *map(cluster.data, range(3)), "--drop", 1, "--out", tmp_path / "amended"]
    assert "is in use" in tickgrid(*amend).stderr

    cluster.order("stop")
    cluster.await_exit()
    succeed(*amend)
    moved = ["--moved-from", cluster.cluster, "--machines", names]
    cluster.cluster = cluster.folder / "new-cluster"
    succeed("init", "--from", tmp_path / "amended", "--dir", cluster.cluster, *moved)
    cluster.data = lambda number: cluster.folder / f"data-amended-{number}"
    cluster.start(0, 1, 2)
    assert_follows(cluster, scenario, [PLANNED[0], live], tmp_path)
    new = cluster.gateway.status()
    assert new["origin"]["run"] == new["supersedes"][0]["run"] == old["run"]
    kept = [one["tick"] for one in old["kept_checkpoints"] if one["tick"] < 25]
    assert new["origin"]["tick"] == max(kept, default=-1)
