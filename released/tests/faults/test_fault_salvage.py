"""etcd's log is lost for good under load. A run from the stores' snapshot has all that clients were promised."""

import json
import re
import shutil

import pytest

from faultlab import checker, configuration, network
from faultlab.history import History, Truth
from faultlab.machine import crash_together, wait_until
from faultlab.program import HOTSPOT, json_lines, tickgrid
from faultlab.trial import TOGETHER, Trial, clients_of, skip_without_rights

FURTHER_TICKS = 10


def wipe_etcd(trial, _):
    for machine in trial.having("etcd"):
        shutil.rmtree(machine.disk / "etcd", ignore_errors=True)
    crash_together(trial.machines)


def restore_most_disks(trial, old_disks):
    """Only one store still knows better, and no member of etcd does."""
    crash_together(trial.machines)
    newest = max(
        trial.machines, key=lambda one: int.from_bytes((one.disk / "store/witness").read_bytes()[16:24], "little")
    )
    for machine in trial.all_but(newest):
        machine.replace_disk(old_disks[machine])
    shutil.rmtree(newest.disk / "etcd", ignore_errors=True)


def overwrite_newest_log(trial, old_disks):
    """Every member of etcd goes back, and the cluster runs on that log until it halts."""
    crash_together(trial.machines)
    for machine in trial.having("etcd"):
        machine.power_off()
        shutil.rmtree(machine.disk / "etcd")
        shutil.move(f"{old_disks[machine]}/etcd", machine.disk / "etcd")
    for machine in trial.machines:
        machine.start()
    trial.wait_for("it notices", lambda status: status["reason_kind"] == "log_lost")
    crash_together(trial.machines)


def salvage(stores, snapshot, may_lack_chunks):
    """If no disk holds some chunk of the saved tick, `snapshot` must say so, and then compute that tick again."""
    first = tickgrid("snapshot", "--stores", *stores, "--out", snapshot, check=not may_lack_chunks)
    if first.returncode != 0:
        chunk, tick = re.search(r"has (\S+), or compute it again with --tick (\d+)", first.stderr).groups()
        assert not any((store / chunk).exists() for store in stores)
        shutil.rmtree(snapshot)
        tickgrid("snapshot", "--stores", *stores, "--out", snapshot, "--tick", tick)


def judge_with_salvaged_log(history, snapshot):
    """The run never comes back to close its record, so the snapshot's inputs stand in for its final log."""
    assert all(history.answered(kind) for kind in ("tick", "window", "status", "table", "input"))
    lines = (snapshot / "inputs.jsonl").read_text().splitlines()
    log = {"kind": "final_input_log", "gateway": "snapshot", "code": 200, "retry_after": None, "answer": lines}
    closed = History([*history.entries, history.entries[-1] | log])
    breaches = checker.judge(closed, Truth.compute(HOTSPOT, closed), [checker.the_run_rests_and_is_read_back])
    assert not breaches, checker.describe(breaches)


@pytest.mark.not_in("defaults", "indirect")
@pytest.mark.parametrize("loss", [wipe_etcd, restore_most_disks, overwrite_newest_log])
def test_a_run_from_the_stores_has_the_saved_tick_and_every_acknowledged_input(tmp_path, loss):
    skip_without_rights()
    chosen = configuration.current
    with network.hub():
        trial = Trial(tmp_path, HOTSPOT, TOGETHER, replicas=chosen.replicas)
        try:
            trial.start("slices", chosen.tick_ms, chosen.options)
            access = (
                "--authority",
                trial.credentials / "authority.pem",
                "--token-file",
                trial.credentials / "operator.token",
            )
            with clients_of(tmp_path, HOTSPOT, [gateway.url for gateway in trial.gateways], *access):
                trial.is_whole_again()
                old_disks = {machine: machine.copy_disk("old") for machine in trial.machines}

                def count_inputs():
                    return trial.gateways[0].request("GET", "/v1/inputs")[2].count(b'"tick"')

                before = count_inputs()
                wait_until("more inputs have come", lambda: count_inputs() > before + 1)
                trial.goes_on()
                loss(trial, old_disks)
        finally:
            crash_together(trial.machines)

    history, snapshot = History.read(tmp_path / "history.jsonl"), tmp_path / "snapshot"
    salvage(
        [machine.disk / "store" for machine in trial.machines], snapshot, may_lack_chunks=loss is restore_most_disks
    )
    recovered = json_lines((snapshot / "inputs.jsonl").read_text())
    acknowledged = [{"tick": each["answer"]["tick"], "input": each["body"]} for each in history.answered("input")]
    assert acknowledged and all(one in recovered for one in acknowledged)
    tick = json.loads((snapshot / "snapshot.json").read_text())["tick"]
    assert tick >= max(answer["saved_tick"] or 0 for answer in history.answers("tick", "status"))
    judge_with_salvaged_log(history, snapshot)

    ticks = max(history.last_tick(), recovered[-1]["tick"]) + FURTHER_TICKS
    options = "--workers=2", "--tick-ms=0", "--listen=127.0.0.1:0", "--json", f"--ticks={ticks}"
    resumed = json_lines(tickgrid("up", "--from", snapshot, "--dir", tmp_path / "resumed", *options).stdout)
    truth = json_lines(tickgrid("reference", HOTSPOT, "--ticks", ticks, "--inputs", snapshot / "inputs.jsonl").stdout)
    assert {record["tick"] for record in resumed} == set(range(tick + 1, ticks))
    assert all(record["digest"] == truth[record["tick"]]["digest"] for record in history.answers("tick") + resumed)
    for database in tmp_path.glob("*/etcd"):
        shutil.rmtree(database)  # each is over 100 MiB
