"""An amended run has all that the old one's clients were told: records, refusals, orders and checkpoints."""

import json
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
import test_amend
import tickgrid as client
from cluster import TIMEOUT_S, assert_complete, eventually, tickgrid
from harness import golden
from harness.local import TICKGRID
from hotspot import spot, steady_fire
from snapshots import ENDLESS, SEAM, index_of, new_fire, succeed, write_inputs
from test_amend import LATE, PLANNED, ask_to_amend, await_kept, inputs_of
from test_input_limits import submit
from test_upgrades import build_fixture

options, scenario, other_model = test_amend.options, test_amend.scenario, build_fixture(True)


def amend(cluster, **body):
    """Returns the new run's status, once it has caught up."""
    old = cluster.await_tick(0)["run"]
    cluster.gateway.post("/v1/amend", body, {"Tickgrid-Run": old})
    return cluster.await_status("the new run", lambda now: now["run"] not in (None, old) and now["tick"] is not None)


def kept_ticks(status):
    return [one["tick"] for one in status["kept_checkpoints"]]


def late_file(tmp_path, tick, number=2):
    return write_inputs(tmp_path / "late.jsonl", [{"tick": tick, "input": new_fire(number)}])


def test_a_reader_that_misses_two_amendments_gets_every_tick(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    ticks = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S).ticks(0)
    held = {record["tick"]: record for record in (next(ticks) for _ in range(20))}
    amend(cluster, drop=[PLANNED[0]])
    kept = kept_ticks(await_kept(cluster, 35))
    late = {"tick": kept[-1] + 1, "input": new_fire(2)}
    status = amend(cluster, add=[late])
    assert (status["origin"]["tick"], status["first_tick"]) == (kept[-1], 0)
    assert kept_ticks(status)[: len(kept)] == kept

    last = status["tick"] + 5
    with pytest.warns(client.Superseded, match="from tick 3 on"):
        while (record := next(ticks))["tick"] < last:
            held[record["tick"]] = record
    expected = golden.reference(
        scenario, "--ticks", last, "--inputs", write_inputs(tmp_path / "log", [PLANNED[1], late])
    )
    assert_complete(list(held.values()), expected)
    assert_complete(cluster.stream(last - 1), expected)
    assert "\nsound" in succeed("verify", "--dir", cluster.run_dir)


def test_a_stream_that_cannot_give_a_tick_fails(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    await_kept(cluster, 25)
    origin = amend(cluster, drop=[PLANNED[1]])["origin"]["tick"]
    cluster.finish_after(origin + 5)
    for archive in cluster.run_dir.glob("stores/*/archive-1-*"):
        archive.unlink()
    succeed("amend", "--dir", cluster.run_dir, "--add", late_file(tmp_path, ENDLESS - 1))

    cluster = up(scenario, 1, **options)
    cluster.await_tick(0)
    assert cluster.gateway.request("GET", f"/v1/ticks?from={origin}").status == 410
    with pytest.raises(client.Refused, match=f"no records before tick {origin + 1}"):
        next(client.Run(cluster.gateway.url, patience_s=TIMEOUT_S).ticks(0))
    assert cluster.stream(origin + 1, first_tick=origin + 1)[0]["tick"] == origin + 1


def test_the_stores_alone_have_the_refusals_the_pause_and_the_records(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    kept = kept_ticks(await_kept(cluster, 25))
    refusal = submit(cluster, {"spot": 3}, "bad")
    paused_on = cluster.await_tick(cluster.gateway.post("/v1/pause").json()["tick"])["tick"]
    cluster.crash()
    shutil.rmtree(cluster.run_dir / "etcd")
    late = late_file(tmp_path, kept[-1] + 1)
    succeed("amend", "--stores", cluster.run_dir, "--add", late, "--out", tmp_path / "amended")

    new = up(scenario, 1, name="new", from_=tmp_path / "amended", tick_ms=20, keep_every=10)
    status = new.await_tick(0)
    assert (status["intent"], kept_ticks(status)[: len(kept)]) == ("pause", kept) and status["tick"] >= paused_on
    again = submit(new, {"spot": 3}, "bad")
    assert refusal.status == again.status == 400
    assert again.json()["detail"].startswith(refusal.json()["detail"] + "; this Idempotency-Key keeps that answer")
    log = write_inputs(tmp_path / "log", inputs_of(new))
    assert_complete(new.stream(paused_on), golden.reference(scenario, "--ticks", paused_on + 1, "--inputs", log))


def test_after_a_crash_no_answer_goes_back(up, scenario, tmp_path):
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0)
    seen = cluster.stream(60)[-1]["tick"]
    cluster.gateway.add_input(new_fire(0), "live")
    cluster.crash()
    succeed("amend", "--stores", cluster.run_dir, "--add", late_file(tmp_path, 4), "--out", tmp_path / "amended")
    new = up(scenario, 1, name="new", from_=tmp_path / "amended", tick_ms=20)
    status = new.await_tick(0)
    assert status["tick"] >= status["supersedes"][0]["last_tick"] >= seen
    assert new.stream(seen)[-1]["replay"]


@pytest.fixture
def held_amendment(up, scenario, options):
    """A cluster whose `up` is frozen in an amendment, just after it has stopped the old run."""
    cluster = up(scenario, 1, environment={"TICKGRID_STRIKE": "amend_stopped:stop"}, **options)
    cluster.await_tick(30)
    with subprocess.Popen([TICKGRID, "amend", "--dir", cluster.run_dir, "--drop", "1"]):
        eventually("up to freeze", lambda: ") T " in Path(f"/proc/{cluster.up.pid}/stat").read_text())
        try:
            yield cluster
        finally:
            cluster.up.send_signal(signal.SIGCONT)


def test_a_stop_during_an_amendment_ends_the_new_run(held_amendment):
    cluster = held_amendment
    for order in "/v1/stop", "/v1/workers/0/drain":
        assert cluster.gateway.request("POST", order).status == 503
    with subprocess.Popen([TICKGRID, "stop", "--dir", cluster.run_dir], stderr=subprocess.PIPE, text=True) as stop:
        assert "is being amended" in stop.stderr.readline()
        cluster.up.send_signal(signal.SIGCONT)
        assert stop.wait(TIMEOUT_S) == 0, stop.stderr.read()
    cluster.finish()
    assert list(cluster.run_dir.glob("superseded/*/snapshot.json"))


def test_a_scale_during_an_amendment_holds_for_the_new_run(held_amendment):
    cluster = held_amendment
    with subprocess.Popen([TICKGRID, "scale", "--dir", cluster.run_dir, "--workers", "3"]) as scale:
        eventually("its request", (cluster.run_dir / "scale-request").exists)
        cluster.up.send_signal(signal.SIGCONT)
        assert scale.wait(TIMEOUT_S) == 0
    assert "scaling to 3 workers" in cluster.complaints()
    assert cluster.await_workers(3)["supersedes"]


def test_a_worker_that_has_yet_to_leave_does_not_come_back(up, scenario, options):
    cluster = up(scenario, 2, use_all_workers=True, **options)
    cluster.await_workers(2)
    cluster.await_tick(30)
    cluster.await_tick(cluster.gateway.post("/v1/pause").json()["tick"])
    cluster.gateway.post("/v1/workers/1/drain")
    amend(cluster, drop=[PLANNED[1]])
    assert len(cluster.processes("worker")) == 1


def test_the_order_within_a_tick_is_kept(up, scenario, tmp_path):
    first, second, third = lines = [{"tick": 5, "input": new_fire(number)} for number in range(3)]
    cluster = up(scenario, 1, tick_ms=20, inputs=write_inputs(tmp_path / "plan", lines))
    amend(cluster, drop=[first])
    amend(cluster, drop=[second], add=[LATE | {"tick": 5, "input": new_fire(3)}])
    amend(cluster, add=[first])
    assert [line["input"] for line in inputs_of(cluster)] == [first["input"], new_fire(3), third["input"]]


def test_of_equal_lines_the_one_that_is_meant_is_dropped(up, scenario, tmp_path):
    twin, between = ({"tick": 5, "input": new_fire(number)} for number in range(2))
    cluster = up(scenario, 1, tick_ms=20, inputs=write_inputs(tmp_path / "plan", [twin, between, twin]))
    refusal = ask_to_amend(cluster, cluster.await_tick(0)["run"], {"drop": [twin]})
    assert refusal.status == 400 and refusal.json()["detail"].count("is now 5:") == 2
    operator = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    with pytest.warns(client.Superseded):
        operator.amend(drop=operator.inputs()[-1])
    assert inputs_of(cluster) == [twin, between]


def test_the_real_runs_later_inputs_hold_no_input_of_an_amended_what_if_back(up, scenario, tmp_path):
    real = up(scenario, 1, name="real", tick_ms=0)
    real.await_tick(2000)
    later = real.gateway.add_input(new_fire(0), "later")
    succeed("snapshot", "--dir", real.run_dir, "--tick", 5, "--out", tmp_path / "earlier")
    real.stop()
    what_if = up(scenario, 1, from_=tmp_path / "earlier", tick_ms=200)
    amend(what_if, add=[{"tick": 6, "input": new_fire(1)}])
    assert what_if.gateway.add_input(new_fire(2), "now") < later


def test_a_moved_run_binds_no_input_before_one_that_is_pending(up, scenario, tmp_path):
    cluster = up(scenario, 1, tick_ms=20, snapshots=tmp_path / "shared")
    cluster.await_tick(3)
    paused_on = cluster.gateway.post("/v1/pause").json()["tick"]
    # Each fills a tick.
    large = {"spot": spot(*((tick, SEAM, SEAM, 8, 0) for tick in range(400)))}
    pending = [cluster.gateway.add_input(large, f"large-{number}") for number in range(8)][-1]
    assert pending > paused_on + 5
    cluster.gateway.post("/v1/stop?keep_pause=true")
    cluster.finish()
    moved = up(scenario, 1, name="moved", from_=tmp_path / "shared/final", keep_pause=True, tick_ms=20)
    assert moved.gateway.add_input(new_fire(0), "newer") >= pending


def test_inputs_that_are_given_with_an_amended_snapshot_count_as_changes(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    await_kept(cluster, 25)
    last_tick = cluster.finish_after(30)[-1]["tick"]
    succeed("amend", "--stores", cluster.run_dir, "--drop", 1, "--out", tmp_path / "amended")
    origin = index_of(tmp_path / "amended")["tick"]
    more = write_inputs(tmp_path / "more", [{"tick": origin + 1, "input": new_fire(2)}, {"input": new_fire(3)}])
    new = up(scenario, 1, name="new", from_=tmp_path / "amended", inputs=more, tick_ms=20)
    assert new.await_tick(0)["supersedes"][0]["first_changed_tick"] == origin + 1
    assert [line["tick"] for line in inputs_of(new)] == [3, origin + 1, last_tick + 1]


def test_no_other_build_computes_the_past_of_an_amended_run_unasked(up, scenario, other_model, tmp_path):
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0)
    cluster.finish_after(20)
    late = late_file(tmp_path, 15)
    succeed("amend", "--stores", cluster.run_dir, "--add", late, "--out", tmp_path / "amended")
    init = other_model("init", "--from", tmp_path / "amended", "--dir", tmp_path / "new", "--machines", "a,b,c")
    assert init.returncode == 2 and "was amended with build" in init.stderr

    succeed("amend", "--dir", cluster.run_dir, "--add", late)
    refused = up(scenario, 1, tick_ms=20, program=other_model.path)
    assert refused.up.wait(TIMEOUT_S) == 2 and "was amended with another build" in refused.complaints()
    forced = up(scenario, 1, tick_ms=20, program=other_model.path, force_upgrade=True)
    assert forced.await_tick(20)["builds"] == other_model.history(0, "forced")


def test_the_past_since_a_forced_upgrade_can_be_amended_twice(up, scenario, other_model, tmp_path):
    forced_at = up(scenario, 1, tick_ms=20).finish_after(5)[-1]["tick"]
    cluster = up(scenario, 1, tick_ms=20, keep_every=10, program=other_model.path, force_upgrade=True)
    first = kept_ticks(await_kept(cluster, forced_at))[0]
    later = kept_ticks(await_kept(cluster, first))[-1]
    amend(cluster, add=[{"tick": later + 1, "input": new_fire(0)}])
    snapshot = other_model("snapshot", "--dir", cluster.run_dir, "--tick", first + 1, "--out", tmp_path / "early")
    assert snapshot.returncode == 0, snapshot.stderr
    assert amend(cluster, add=[{"tick": first + 1, "input": new_fire(1)}])["origin"]["tick"] == first


def test_an_amended_run_leaves_a_snapshot_at_once(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, snapshots=tmp_path / "shared", snapshot_every=86_400, **options)
    run = amend(cluster, add=[LATE])["run"]
    eventually("a snapshot", (tmp_path / "shared/latest").exists)
    assert (index_of(tmp_path / "shared/latest")["run"], index_of(tmp_path / "shared/latest")["inputs"]) == (run, 3)


def test_latest_stands_for_the_old_runs_present_until_it_has_caught_up(up, scenario, tmp_path):
    latest = tmp_path / "shared/latest"
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0, snapshots=latest.parent, snapshot_every=86_400)
    cluster.await_tick(20)
    present = amend(cluster, add=[LATE])["supersedes"][0]["last_tick"]
    eventually("a snapshot", latest.exists)
    assert index_of(latest)["tick"] is None
    refusal = tickgrid("forecast", "--from", latest, "--ticks", 1, "--out", tmp_path / "out")
    assert f"has {present + 1} ticks already" in refusal.stderr

    succeed("save", "--dir", cluster.run_dir)
    eventually("a snapshot of the present", lambda: (index_of(latest)["tick"] or 0) >= present)
    succeed("snapshot", "--dir", cluster.run_dir, "--tick", 5, "--out", tmp_path / "past")
    refusal = tickgrid("forecast", "--from", tmp_path / "past", "--ticks", 1, "--out", tmp_path / "out")
    assert "has 6 ticks already" in refusal.stderr


def test_kept_checkpoints_give_way_to_an_amendment(up, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    cluster = up(steady_fire(ENDLESS, radius=200).write(tmp_path), 1, tick_ms=50, keep_every=5)
    kept = kept_ticks(cluster.await_status("checkpoints", lambda now: len(now["kept_checkpoints"]) >= 4))
    cluster.finish_after(kept[3])
    words = ["amend", "--stores", cluster.run_dir, "--add", late_file(tmp_path, kept[3] + 1), "--out"]
    succeed(*words, tmp_path / "ample")
    sizes = [chunk.stat().st_size for chunk in tmp_path.glob("ample/chunks/*")]
    (disk := tmp_path / "disk").mkdir()
    script = f'mount -t tmpfs -o size={sum(sizes)},mode=700 small "$0" && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, disk, TICKGRID, *words, disk / "tight"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr


def test_final_goes_when_the_run_goes_on_without_its_snapshots(up, scenario, tmp_path):
    up(scenario, 1, tick_ms=20, snapshots=tmp_path / "shared").finish_after(3)
    assert (tmp_path / "shared/final").exists()
    up(scenario, 1, tick_ms=20).gateway.add_input(new_fire(0), "live")
    assert not list(tmp_path.glob("shared/final*"))


def test_the_old_runs_may_be_kept_on_another_disk(up, scenario, options):
    cluster = up(scenario, 1, **options)
    old = cluster.await_tick(5)["run"]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_disk:
        (cluster.run_dir / "superseded").symlink_to(Path(other_disk) / "not-mounted")
        refusal = tickgrid("amend", "--dir", cluster.run_dir, "--drop", 0)
        assert refusal.returncode == 2 and cluster.gateway.status()["intent"] == "run"
        (Path(other_disk) / "not-mounted").mkdir()
        amend(cluster, drop=[0])
        assert [json.loads(index.read_text())["run"] for index in Path(other_disk).glob("*/*/snapshot.json")] == [old]


def test_an_amendment_at_rest_outlives_one_damaged_file(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, **options)
    cluster.finish_after(20)
    succeed("amend", "--dir", cluster.run_dir, "--add", write_inputs(tmp_path / "late", [LATE]))
    (cluster.run_dir / "beginning-copy/plan").write_text("damaged")
    cluster = up(scenario, 1, **options)
    assert cluster.await_status("a verdict", lambda now: now["tick"] or "damaged" in now["reason"])["supersedes"]
    assert inputs_of(cluster) == [PLANNED[0], LATE, PLANNED[1]]


@pytest.mark.parametrize("damaged", ["oldest", "every", "records"])
def test_an_amended_run_begins_without_a_part_of_its_past_that_is_damaged(up, scenario, options, tmp_path, damaged):
    cluster = up(scenario, 1, **options)
    kept = kept_ticks(cluster.await_status("checkpoints", lambda now: len(now["kept_checkpoints"]) >= 3))[:3]
    cluster.finish_after(kept[2] + 2)
    succeed("amend", "--dir", cluster.run_dir, "--add", late_file(tmp_path, kept[2] + 1))
    folder = cluster.run_dir / "beginning-copy"
    orders = sorted({int(chunk.name.split("-")[1]) for chunk in folder.glob("checkpoint-*")})
    spares = [f"checkpoint-{order}-*" for order in orders[:2]]
    patterns, left = {"oldest": (spares[:1], kept[1:2]), "every": (spares, []), "records": (["archive-*"], kept[:2])}[
        damaged
    ]
    for pattern in patterns:
        next(folder.glob(pattern)).write_text("damaged")

    cluster = up(scenario, 1, **options)
    status = cluster.await_status("a verdict", lambda now: now["tick"] or "cannot read" in now["reason"])
    assert "cannot read" not in status["reason"]
    assert [tick for tick in kept_ticks(status) if tick < kept[2]] == left
    first = kept[2] + 1 if damaged == "records" else 0
    assert first == 0 or cluster.gateway.request("GET", f"/v1/ticks?from={first - 1}").status == 410
    last, log = kept[2] + 5, write_inputs(tmp_path / "log", inputs_of(cluster))
    expected = golden.reference(scenario, "--ticks", last + 1, "--inputs", log)
    assert_complete(cluster.stream(last, first), expected[first:])
    assert "\nsound" in succeed("verify", "--dir", cluster.run_dir)


def test_the_stores_of_a_live_run_are_not_amended_by_any_name(up, scenario, options, tmp_path):
    (tmp_path / "disk").mkdir(mode=0o700)
    cluster = up(scenario, 1, **options)
    cluster.finish_after(5)
    stores = sorted(cluster.run_dir.glob("stores/*"))
    stores[0].symlink_to(stores[0].rename(tmp_path / "disk/store"))
    (tmp_path / "link").symlink_to(stores[1])
    up(scenario, 1, **options).await_tick(10)
    for names in stores, [stores[0]], [f"{stores[0]}/"], [tmp_path / "link"]:
        told = tickgrid("amend", "--stores", *names, "--drop", 1, "--out", tmp_path / "amended")
        assert told.returncode == 2 and "is in use" in told.stderr, names


def test_a_final_that_cannot_be_removed_is_named_with_the_way_out(up, scenario, tmp_path):
    old = tmp_path / "old"
    cluster = up(scenario, 1, tick_ms=20, snapshots=old)
    cluster.finish_after(3)
    # Unlike a lack of rights, this fails for root too.
    old.rename(tmp_path / "away")
    old.symlink_to(old)
    refused = up(scenario, 1, tick_ms=20, snapshots=tmp_path / "new")
    note = cluster.run_dir / "snapshots-folder"
    assert refused.up.wait(TIMEOUT_S) == 2 and f"delete {note}" in refused.complaints()
    note.unlink()
    up(scenario, 1, tick_ms=20, snapshots=tmp_path / "new").gateway.add_input(new_fire(0), "live")
