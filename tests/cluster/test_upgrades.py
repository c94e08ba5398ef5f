"""A run passes to another build only if that reproduces it, or on the operator's word."""

import json
import re
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster import Cluster, TIMEOUT_S, TINY, assert_complete, assert_published, eventually, tickgrid
from harness import golden
from harness.local import TICKGRID
from hotspot import Hotspot, spot, steady_fire

ENDLESS = 1_000_000
BUILD_ID = r"build ([\w-]+)"
MULTIPLIER_OF_MIX = (0xC2B2AE35).to_bytes(4, "little")


class Build:
    """The program under another build id, and perhaps with a hotspot model whose cells take other values."""

    def __init__(self, path, changes_model, keeps_gnu_id=False):
        self.first_id, self.path = re.search(BUILD_ID, tickgrid("--version").stdout)[1], str(path)
        program, gnu_id = Path(TICKGRID).read_bytes(), bytes.fromhex(self.first_id.partition("-")[0])
        if not keeps_gnu_id:
            program = program.replace(gnu_id, gnu_id[1:] + bytes([changes_model]))
        if changes_model:
            assert MULTIPLIER_OF_MIX in program
            program = program.replace(MULTIPLIER_OF_MIX, b"\x37" + MULTIPLIER_OF_MIX[1:])
        path.write_bytes(program)
        path.chmod(0o755)
        self.id = re.search(BUILD_ID, self("--version").stdout)[1]

    def __call__(self, *words):
        return subprocess.run([self.path, *map(str, words)], capture_output=True, text=True, timeout=TIMEOUT_S)

    def history(self, first_tick, basis):
        return [
            {"id": self.first_id, "first_tick": 0, "basis": "first"},
            {"id": self.id, "first_tick": first_tick, "basis": basis},
        ]


def build_fixture(changes_model):
    @pytest.fixture
    def fixture(tmp_path):
        yield Build(tmp_path / f"tickgrid-{changes_model}", changes_model)
        (tmp_path / f"tickgrid-{changes_model}").unlink()

    return fixture


same_model, other_model = build_fixture(False), build_fixture(True)


def assert_refused(cluster, tick):
    assert cluster.up.wait(TIMEOUT_S) == 2 and f"computes tick {tick} differently" in cluster.complaints()
    assert not cluster.records() and not cluster.survivors()


def stop(cluster):
    cluster.await_tick(0)
    assert tickgrid("stop", "--dir", cluster.run_dir).returncode == 0
    cluster.finish()


def fire_from(tick, ticks):
    return Hotspot([spot((tick, 5000, 5000, 20, 0), (ticks, 5000, 5000, 30, 0))], ticks)


@pytest.mark.parametrize("first_ticks", [40, 200], ids=["stopped", "finished"])
def test_another_model_is_refused_and_leaves_the_run_as_it_was(up, reference, other_model, first_ticks):
    up(TINY, 2, tick_ms=0, ticks=first_ticks).finish()
    assert_refused(up(TINY, 2, tick_ms=0, program=other_model.path), 0)
    cluster = up(TINY, 2, tick_ms=0, stay=True)
    assert_complete(cluster.stream(199), reference(TINY))
    assert [build["basis"] for build in cluster.await_state("finished")["builds"]] == ["first"]


def test_a_program_that_is_patched_under_its_old_build_id_is_another_build(
    up: Callable[..., Cluster], tmp_path: Path
) -> None:
    up(TINY, 2, tick_ms=0, ticks=5).finish()
    assert_refused(up(TINY, 2, tick_ms=0, program=Build(tmp_path / "patched", True, keeps_gnu_id=True).path), 0)


def test_a_stripped_program_is_the_same_build(tmp_path: Path) -> None:
    subprocess.run(["strip", TICKGRID, "-o", tmp_path / "stripped"], check=True)
    assert subprocess.check_output([tmp_path / "stripped", "--version"], text=True) == tickgrid("--version").stdout


def test_a_difference_that_shows_only_after_a_live_input_is_found(up, tmp_path, same_model, other_model):
    scenario = fire_from(ENDLESS - 1, ENDLESS).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=10)
    cluster.await_tick(50)
    body = json.dumps({"spot": {"rounds": 1, "keys": [[0, 9000, 9000, 9, 0]]}})
    lit = cluster.gateway.request("POST", "/v1/inputs", body).json()["tick"]
    cluster.await_tick(lit + 10)
    cluster.crash()
    # The log may lack the record of that tick, and then the build is refused for that reason.
    refused = up(scenario, 2, tick_ms=10, program=other_model.path)
    assert refused.up.wait(TIMEOUT_S) == 2 and not refused.records() and not refused.survivors()
    assert re.search(f"computes tick {lit} differently|without a record", refused.complaints())

    stop(up(scenario, 2, tick_ms=10))
    assert_refused(up(scenario, 2, tick_ms=10, program=other_model.path), lit)

    cluster = up(scenario, 2, tick_ms=10, program=same_model.path)
    assert cluster.await_state("running")["builds"][-1]["basis"] == "verified"


def test_no_build_is_verified_while_published_ticks_may_lack_their_records(up, tmp_path, same_model):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=10)
    cluster.await_tick(20)
    cluster.crash()
    refused = up(scenario, 2, tick_ms=10, program=same_model.path)
    eventually("a verdict", lambda: refused.up.poll() is not None or refused.records())
    assert refused.up.poll() == 2 and "and stop it first" in refused.complaints() and not refused.records()


def test_a_rule_that_has_not_acted_yet_passes_and_the_whole_run_is_the_new_builds(up, tmp_path, other_model):
    scenario = fire_from(60, 100).write(tmp_path)
    up(scenario, 2, tick_ms=0, ticks=30).finish()
    cluster = up(scenario, 2, tick_ms=0, stay=True, program=other_model.path)
    assert cluster.await_state("finished")["builds"] == other_model.history(30, "verified")
    expected = golden.parse_lines(other_model("reference", scenario).stdout)
    assert expected != golden.reference(scenario)
    assert_complete(cluster.stream(99), expected)


def test_the_operator_can_force_another_model_and_the_run_records_it(up, tmp_path, other_model):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=10, checkpoint_every=0)
    cluster.await_tick(20)
    tickgrid("stop", "--dir", cluster.run_dir)
    resumed_at = cluster.finish()[-1]["tick"] + 1
    cluster = up(scenario, 2, tick_ms=10, force_upgrade=True, program=other_model.path)
    assert cluster.await_tick(resumed_at + 10)["builds"] == other_model.history(resumed_at, "forced")


def test_a_forced_model_keeps_the_saved_ticks_and_computes_the_others_anew(up, tmp_path, other_model):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    old = up(scenario, 2, tick_ms=0, ticks=20).finish()
    assert tickgrid("snapshot", "--dir", tmp_path / "cluster/run", "--out", tmp_path / "saved").returncode == 0
    cluster = up(scenario, 2, tick_ms=10, checkpoint_every=0)
    cluster.await_tick(200)
    # These fill the log, so that some of the unsaved ticks' records are in an archive.
    ballast = {"spot": {"rounds": 1, "keys": [[900_000 + n, 1 << 30, 1 << 30, 1, 0] for n in range(1500)]}}
    while len(list(cluster.run_dir.glob("stores/*/archive-*.chunk"))) < 3:
        cluster.gateway.post("/v1/inputs", ballast)
    last = cluster.await_tick(cluster.await_tick(0)["tick"] + 30)["tick"] + 20
    cluster.crash()

    cluster = up(scenario, 2, tick_ms=10, force_upgrade=True, program=other_model.path)
    assert cluster.await_tick(last, "saved_tick")["builds"] == other_model.history(20, "forced")
    assert "ticks 20 to" in cluster.complaints()
    new = other_model("reference", "--from", tmp_path / "saved", "--force-upgrade", "--ticks", last + 1)
    expected = old + golden.parse_lines(new.stdout)
    assert_complete(cluster.stream(last), expected)
    stop(cluster)
    printed = {record["tick"]: record["digest"] for record in cluster.records()}
    assert [printed.get(record["tick"]) for record in expected[20:]] == [record["digest"] for record in expected[20:]]
    assert other_model("snapshot", "--dir", cluster.run_dir, "--out", tmp_path / "mixed").returncode == 0
    assert_complete(golden.read(tmp_path / "mixed/records.jsonl")[: last + 1], expected)
    assert_complete(up(scenario, 2, tick_ms=10, program=other_model.path).stream(last), expected)


def test_a_paused_run_that_was_forced_goes_on_from_its_snapshot(up, tmp_path, other_model):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=10)
    cluster.await_tick(5)
    tick = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_tick(tick, "saved_tick")
    cluster.crash()
    cluster = up(scenario, 1, tick_ms=10, force_upgrade=True, program=other_model.path)
    cluster.await_status("the upgrade", lambda now: len(now["builds"]) == 2)
    assert other_model("snapshot", "--url", cluster.gateway.url, "--out", tmp_path / "final").returncode == 0
    moved = other_model("reference", "--from", tmp_path / "final", "--ticks", tick + 3)
    assert moved.returncode == 0, moved.stderr


def test_an_interrupt_that_saves_leaves_no_tick_to_replay(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=10, checkpoint_every=0)
    cluster.await_tick(20)
    cluster.up.send_signal(signal.SIGINT)
    cluster.up.wait(TIMEOUT_S)
    # On a busy machine it may give up before the save.
    if saved := re.search(r"resumes after tick (\d+)", cluster.complaints()):
        assert cluster.records()[-1]["tick"] <= int(saved[1])


def test_nodes_of_another_build_halt_until_it_is_checked(machines, tmp_path, same_model, other_model):
    def restart_with(build):
        cluster.crash()
        cluster.start(0, 1, 2, program=build.path)
        status = cluster.await_status("the halt", lambda now: "tickgrid upgrade" in now["reason"])
        assert status["state"] == "halted" and status["pending_upgrade"]["to"] == build.id
        return status

    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=10, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    cluster.await_tick(20, "saved_tick")
    # A stop leaves no tick without its record, so that only the comparison can refuse a build.
    cluster.order("stop")
    cluster.await_exit()

    halted = restart_with(other_model)
    ticks = halted["pending_upgrade"]["through_tick"] + 1
    for program, words in [(other_model, "computes tick 0 differently"), (tickgrid, "the cluster's own program")]:
        refusal = program("upgrade", "--cluster", cluster.cluster)
        assert refusal.returncode == 2 and words in refusal.stderr, refusal.stderr
    for evidence in ["", f"ticks={ticks}&fingerprint=1", f"force=true&build={same_model.id}"]:
        assert cluster.gateway.request("POST", f"/v1/upgrade?{evidence}").status == 409

    # The log would note it in a form that the run's own build may be unable to read.
    assert cluster.gateway.request("POST", "/v1/repartition").status == 409

    assert restart_with(same_model)["generation"] == halted["generation"]
    result = same_model("upgrade", "--cluster", cluster.cluster)
    assert result.returncode == 0, result.stderr
    records = cluster.stream(ticks + 20)
    assert_published(records, golden.reference(scenario, "--ticks", len(records)))
    assert [(build["id"], build["basis"]) for build in cluster.gateway.status()["builds"][1:]] == [
        (same_model.id, "verified")
    ]


def test_a_stop_ends_nodes_that_wait_for_an_upgrade_with_ticks_to_replay(machines, tmp_path, other_model):
    cluster = machines(steady_fire(ENDLESS, radius=30).write(tmp_path), 3, tick_ms=10, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    cluster.await_tick(20, "saved_tick")
    cluster.crash()
    cluster.start(0, 1, 2, program=other_model.path)
    halted = cluster.await_status("the halt", lambda now: "whose model may differ" in now["reason"])
    stopped = int(cluster.order("stop").split()[-1])
    cluster.await_exit()
    assert halted["saved_tick"] <= stopped <= halted["pending_upgrade"]["through_tick"]

    cluster.start(0, 1, 2)
    cluster.await_tick(stopped + 100)


def test_one_node_of_another_build_says_so(machines, tmp_path, same_model):
    """Machine 0 has the first gateway and no coordinator. The other machines have the original build."""
    cluster = machines(steady_fire(ENDLESS, radius=30).write(tmp_path), 3)
    cluster.start(0, program=same_model.path)
    cluster.start(1, 2)
    difference = f"its build is {same_model.first_id}, and ours is {same_model.id}"
    assert cluster.await_status("the reason", lambda now: difference in now["reason"])["state"] == "halted"
    eventually("its node to name both builds", lambda: same_model.first_id in cluster.said(0))
    assert same_model.id in cluster.said(0)


def test_a_node_of_another_build_says_so_even_if_it_has_no_gateway(machines, tmp_path, same_model):
    cluster = machines(steady_fire(ENDLESS, radius=30).write(tmp_path), 3)
    cluster.start(0, 1, 2)
    cluster.start(3, program=same_model.path)
    eventually("the warning", lambda: f"this machine runs build {same_model.id}" in cluster.said(3))
    assert f"runs build {same_model.first_id}" in cluster.said(3)
    assert "this machine runs build" not in cluster.said(0)
