"""An alarm withdraws the ticks that it doubts, though they were recorded or saved. Nothing goes on from them."""

import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from cluster import TIMEOUT_S, assert_complete, eventually, tickgrid
from harness import golden
from harness.gateway import UNREACHABLE
from harness.local import TICKGRID, frozen, send_signal
from hotspot import steady_fire
from snapshots import ENDLESS, index_of, new_fire, succeed, write_inputs
from test_remembered_ticks import MARK
from test_replicas import await_protection, pid_of
from test_threads import FAULTY, faulty_scenario

OPTIONS = {"replicas": 2, "checkpoint_every": 0, "program": FAULTY}


def save(cluster):
    return cluster.gateway.post("/v1/save").json()["tick"]


def tick_of(snapshot):
    """A series may be replacing it."""
    with suppress(FileNotFoundError):
        return index_of(snapshot)["tick"] or 0
    return 0


def spoil_the_survivor(cluster, scenario, folder):
    """Worker 0 must be frozen. Returns the first wrong tick, once 15 more are published."""
    cluster.await_status("the drop", lambda status: status["unprotected_shards"])
    return spoil(cluster, 1, scenario, folder)


def spoil(cluster, worker, scenario, folder):
    flip = folder / str(pid_of(cluster, worker))
    flip.touch()
    eventually("the bit to flip", lambda: not flip.exists())
    last = cluster.await_tick(cluster.await_tick(0)["tick"] + 15)["tick"]
    expected = golden.reference(scenario, "--ticks", last + 1, program=FAULTY)
    return next(one["tick"] for one in cluster.stream(last) if one["digest"] != expected[one["tick"]]["digest"])


def raise_late_alarm(cluster, run, wrong):
    """As if the gateway had published the sound replica's result, and had been away since."""
    gateway = cluster.processes("gateway")[0]["pid"]
    with frozen([gateway]), open(f"/proc/{gateway}/fd/4", "r+b", buffering=0) as memory:
        memory.seek(wrong % 4096 * MARK.size)
        memory.write(MARK.pack(wrong, 1, run, 0))
        send_signal([gateway], signal.SIGKILL)
    assert cluster.up.wait(TIMEOUT_S) == 1 and f"tick {wrong} published twice" in cluster.complaints()


def assert_resumes_rightly(up, scenario, beyond, first=0, **options):
    last = beyond + 200
    resumed = up(scenario, 2, tick_ms=0, ticks=last + 1, stay=True, **OPTIONS | options)
    status = resumed.await_state("finished")
    assert_complete(
        resumed.stream(last, first), golden.reference(scenario, "--ticks", last + 1, program=FAULTY)[first:]
    )
    return status


def let_no_check_succeed(folder):
    """As when the workers have no memory to spare for one."""
    (folder / "once").touch()


def test_no_wrong_tick_is_saved_once_the_sound_replica_is_dropped(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=100_000)
    cluster = up(scenario, 2, environment={"FLIP_FOLDER": str(tmp_path)}, **OPTIONS)
    await_protection(cluster, 1)
    with frozen([pid_of(cluster, 0)]):
        cluster.await_status("the drop", lambda status: status["unprotected_shards"])
        sound = save(cluster)
        wrong = spoil_the_survivor(cluster, scenario, tmp_path)
        with suppress(*UNREACHABLE):
            assert cluster.gateway.request("POST", "/v1/save").status != 200, "a wrong tick is saved"
        assert cluster.up.wait(TIMEOUT_S) == 1 and "a second computation differs" in cluster.complaints()
    assert tickgrid("snapshot", "--dir", cluster.run_dir, "--out", tmp_path / "left", executable=FAULTY).returncode == 0
    assert index_of(tmp_path / "left")["tick"] == sound < wrong
    # Only the lone replica itself has checked that tick, which a lasting fault would have passed.
    assert "a second computation agrees" in tickgrid("verify", "--from", tmp_path / "left", executable=FAULTY).stdout
    assert_resumes_rightly(up, scenario, wrong)


def test_verify_computes_a_snapshot_again_that_rests_on_a_lone_replica(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=100_000)
    let_no_check_succeed(tmp_path)
    cluster = up(scenario, 2, environment={"FLIP_FOLDER": str(tmp_path)}, **OPTIONS)

    def verify_a_snapshot(name):
        save(cluster)
        assert (
            tickgrid("snapshot", "--dir", cluster.run_dir, "--out", tmp_path / name, executable=FAULTY).returncode == 0
        )
        return tickgrid("verify", "--from", tmp_path / name, executable=FAULTY)

    await_protection(cluster, 1)
    with frozen([pid_of(cluster, 0)]):
        cluster.await_status("the drop", lambda status: status["unprotected_shards"])
        sound = verify_a_snapshot("sound")
        assert sound.returncode == 0 and "a second computation agrees" in sound.stdout
        spoil_the_survivor(cluster, scenario, tmp_path)
        wrong = verify_a_snapshot("wrong")
        assert wrong.returncode == 1 and "a second computation differs" in wrong.stdout


def test_a_wrong_tick_that_was_saved_is_handed_to_nobody_after_the_alarm(up, tmp_path):
    scenario, shared = faulty_scenario(tmp_path, ticks=100_000), tmp_path / "shared"
    let_no_check_succeed(tmp_path)
    cluster = up(
        scenario,
        2,
        environment={"FLIP_FOLDER": str(tmp_path)},
        keep_every=10,
        snapshots=shared,
        snapshot_every=1,
        **OPTIONS,
    )
    run = int(await_protection(cluster, 1)["run"], 16)
    cluster.await_tick(10, "saved_tick")
    with frozen([pid_of(cluster, 0)]):
        wrong = spoil_the_survivor(cluster, scenario, tmp_path)
        saved = save(cluster)
        eventually("a snapshot of a wrong tick", lambda: tick_of(shared / "latest") >= saved)
        raise_late_alarm(cluster, run, wrong)

    assert all(tick_of(snapshot) < wrong for snapshot in shared.iterdir() if snapshot.is_dir())
    assert not any(link.is_symlink() and not link.exists() for link in shared.iterdir())
    for source in "--dir", "--stores":
        out = tmp_path / source.strip("-")
        result = tickgrid("snapshot", source, cluster.run_dir, "--out", out, executable=FAULTY)
        assert result.returncode == 0, result.stderr
        assert 10 <= index_of(out)["tick"] < wrong
    withdrawal = assert_resumes_rightly(up, scenario, saved)["builds"][-1]
    assert (withdrawal["basis"], withdrawal["first_tick"]) == ("recomputed", wrong)


def test_a_wrong_record_that_a_replay_shows_up_does_not_strand_the_run(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=100_000)
    cluster = up(scenario, 2, environment={"FLIP_FOLDER": str(tmp_path)}, **OPTIONS)
    await_protection(cluster, 1)
    saved = save(cluster)
    with frozen([pid_of(cluster, 0)]):
        wrong = spoil_the_survivor(cluster, scenario, tmp_path)
        send_signal([pid_of(cluster, 1)], signal.SIGKILL)
        assert cluster.up.wait(TIMEOUT_S) == 1 and f"tick {wrong} " in cluster.complaints()
    assert saved < wrong
    assert_resumes_rightly(up, scenario, wrong)


def test_a_branch_that_has_no_sound_checkpoint_left_computes_its_past_again(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=100_000)
    parent = up(scenario, 1, "parent", tick_ms=0, ticks=30, snapshots=tmp_path / "shared", program=FAULTY)
    parent.finish()
    let_no_check_succeed(tmp_path)
    origin = {"from_": tmp_path / "shared/final"}
    cluster = up(scenario, 2, environment={"FLIP_FOLDER": str(tmp_path)}, ticks=100_000, **origin, **OPTIONS)
    run = int(await_protection(cluster, 1)["run"], 16)
    with frozen([pid_of(cluster, 0)]):
        wrong = spoil_the_survivor(cluster, scenario, tmp_path)
        cluster.await_tick(save(cluster) + 1)
        saved = save(cluster)
        raise_late_alarm(cluster, run, wrong)
    assert_resumes_rightly(up, scenario, saved, first=30, **origin)


def test_a_wrong_record_does_not_strand_a_run_with_one_replica(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=100_000)
    cluster = up(scenario, 1, environment={"FLIP_FOLDER": str(tmp_path)}, **OPTIONS | {"replicas": 1})
    cluster.await_tick(2)
    save(cluster)
    wrong = spoil(cluster, 0, scenario, tmp_path)
    send_signal([pid_of(cluster, 0)], signal.SIGKILL)
    assert cluster.up.wait(TIMEOUT_S) == 1 and f"tick {wrong} " in cluster.complaints()
    withdrawal = assert_resumes_rightly(up, scenario, wrong, replicas=1)["builds"][-1]
    assert (withdrawal["basis"], withdrawal["first_tick"]) == ("recomputed", wrong)


def test_an_amendment_vouches_for_no_tick_that_an_alarm_has_withdrawn(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0)
    run = int(cluster.await_tick(2)["run"], 16)
    wrong = save(cluster) + 5
    cluster.await_tick(wrong + 20)
    raise_late_alarm(cluster, run, wrong)
    later = write_inputs(tmp_path / "later.jsonl", [{"tick": wrong + 10, "input": new_fire(0)}])
    succeed("amend", "--dir", cluster.run_dir, "--add", later)
    assert up(scenario, 1, tick_ms=20).await_tick(wrong)["supersedes"][0]["first_changed_tick"] == wrong


def test_an_alarm_during_an_amendment_ends_the_launch_and_amends_nothing(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20, environment={"TICKGRID_STRIKE": "amend_vetted:stop"})
    run, gateway = int(cluster.await_tick(2)["run"], 16), cluster.processes("gateway")[0]["pid"]
    late = write_inputs(tmp_path / "late.jsonl", [{"tick": 1, "input": new_fire(0)}])
    with subprocess.Popen([TICKGRID, "amend", "--dir", cluster.run_dir, "--add", late]) as amend:
        try:
            eventually("up to freeze", lambda: ") T " in Path(f"/proc/{cluster.up.pid}/stat").read_text())
            # The gateway is told that it has published the next ticks already, and otherwise.
            first = cluster.await_tick(0)["tick"] + 1
            with frozen([gateway]), open(f"/proc/{gateway}/fd/4", "r+b", buffering=0) as memory:
                for tick in range(first, first + 1000):
                    memory.seek(tick % 4096 * MARK.size)
                    memory.write(MARK.pack(tick, 1, run, 0))
            cluster.await_status("the alarm", lambda now: now["alarm"])
        finally:
            cluster.up.send_signal(signal.SIGCONT)
        assert amend.wait(TIMEOUT_S) != 0
    assert cluster.up.wait(TIMEOUT_S) == 1 and "the run has halted: " in cluster.complaints()
    assert not list(cluster.run_dir.glob("superseded/*"))
