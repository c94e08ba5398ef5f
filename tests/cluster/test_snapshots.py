"""Snapshots of live and stopped runs, what reads them, and the snapshots that a run leaves by itself."""

import shutil
import signal
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import TIMEOUT_S, Cluster, eventually, tickgrid
from harness import golden
from harness.local import frozen
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS, assert_true_snapshot, index_of, new_fire, succeed, take_snapshot, write_inputs


def test_every_way_of_taking_a_snapshot_gives_the_same(machines, tmp_path):
    scenario = steady_fire(ENDLESS, radius=40).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=20, threads=1)
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    cluster.await_tick(cluster.gateway.add_input(new_fire(0), "past"))
    tick = cluster.gateway.post("/v1/pause").json()["tick"]
    assert cluster.gateway.add_input(new_fire(1), "future") > tick
    cluster.await_tick(tick, "saved_tick")
    inputs = cluster.gateway.get("/v1/inputs").body

    access = ["--token-file", cluster.credentials / "read.token", "--authority", cluster.credentials / "authority.pem"]
    take_snapshot(tmp_path / "url", "--url", cluster.gateway.url, *access)
    take_snapshot(tmp_path / "file", "--cluster", cluster.cluster)
    eventually("the stores", lambda: all((cluster.data(number) / "store/witness").exists() for number in range(3)))
    cluster.crash()
    assert "--stores" in tickgrid("snapshot", "--cluster", cluster.cluster, "--out", tmp_path / "late").stderr
    shutil.rmtree(cluster.cluster)
    take_snapshot(tmp_path / "stores", "--stores", *(cluster.data(number) / "store" for number in range(3)))

    for name in "url", "file", "stores":
        assert (index_of(tmp_path / name)["tick"], (tmp_path / name / "inputs.jsonl").read_bytes()) == (tick, inputs)
        assert_true_snapshot(tmp_path / name, scenario)
    assert [record["tick"] for record in golden.read(tmp_path / "url/records.jsonl")] == list(range(tick + 1))


class FailingRelay(BaseHTTPRequestHandler):
    """Passes requests on to the gateway, but only as many for chunks as it has `room` for."""

    def do_GET(self):
        status, body = 500, b"out of order"
        if "/chunk?" not in self.path or self.server.room.acquire(blocking=False):
            status, body = 200, self.server.gateway.get(self.path).body
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_an_interrupted_snapshot_resumes_though_the_run_has_saved_other_ticks(up, tmp_path):
    scenario = steady_fire(ENDLESS).write(tmp_path)
    # Without moves, each worker has one range, and writes one chunk.
    cluster = up(scenario, 3, tick_ms=20, checkpoint_every=0.2, balance="off")
    cluster.await_tick(5, "saved_tick")
    out = tmp_path / "snapshot"

    def attempt(chunks, *options):
        with ThreadingHTTPServer(("127.0.0.1", 0), FailingRelay) as relay:
            relay.gateway, relay.room = cluster.gateway, threading.Semaphore(chunks)
            threading.Thread(target=relay.serve_forever, args=[0.02], daemon=True).start()
            result = tickgrid("snapshot", "--url", f"http://127.0.0.1:{relay.server_port}", "--out", out, *options)
            relay.shutdown()
        return result

    assert attempt(1).returncode == 1
    refused = tickgrid("reference", "--from", out)
    assert refused.returncode == 2 and "snapshot.json" in refused.stderr and "unfinished" in refused.stderr
    tick = saved = int((out / "unfinished-snapshot").read_text())
    for _ in range(4):
        saved = cluster.await_tick(saved + 1, "saved_tick")["saved_tick"]
    shutil.copytree(out, tmp_path / "newest")
    resumed = attempt(2, "--tick", tick)
    assert resumed.returncode == 0, resumed.stderr
    assert index_of(out)["tick"] == tick and len(list(out.glob("chunks/*"))) == 3
    assert_true_snapshot(out, scenario)
    assert take_snapshot(tmp_path / "newest", "--dir", cluster.run_dir)["tick"] >= saved
    assert_true_snapshot(tmp_path / "newest", scenario)


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    """A folder with a finished run, and its snapshot."""
    folder = tmp_path_factory.mktemp("finished")
    scenario = steady_fire(40, radius=40).write(folder)
    inputs = write_inputs(folder / "inputs.jsonl", [{"tick": 3, "input": new_fire(0)}])
    cluster = Cluster(scenario, 2, folder, tick_ms=0, ticks=20, inputs=inputs, stay=True)
    try:
        cluster.await_state("finished")
        cluster.await_all_stores()
        # The stores witness a stop, and with it that they are three.
        cluster.finish_after(19)
    finally:
        cluster.stop()
    assert take_snapshot(folder / "snapshot", "--dir", cluster.run_dir)["tick"] == 19
    yield folder
    shutil.rmtree(folder)


def test_a_snapshot_of_a_finished_run_has_its_records(finished):
    assert_true_snapshot(finished / "snapshot", finished / "scenario.toml")
    assert len(golden.read(finished / "snapshot/records.jsonl")) == 20


def flip_a_bit(path):
    damaged = bytearray(path.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    path.write_bytes(damaged)


@pytest.mark.parametrize("harm", [flip_a_bit, lambda path: path.unlink()], ids=["damaged", "missing"])
def test_each_harmed_file_is_named(finished, tmp_path, harm):
    copy, out = tmp_path / "copy", tmp_path / "out"
    commands = [["verify"], ["reference"], ["export", "--out", out], ["up", "--dir", out, "--listen", "127.0.0.1:0"]]
    for name in ["snapshot.json", *index_of(finished / "snapshot")["files"]]:
        shutil.copytree(finished / "snapshot", copy, dirs_exist_ok=True)
        harm(copy / name)
        for command in commands:
            result = tickgrid(*command, "--from", copy)
            assert result.returncode != 0 and str(copy / name) in result.stdout + result.stderr, (command, name)
            assert not out.exists()


def test_a_snapshot_from_too_few_stores_is_used_only_on_the_operators_word(finished, tmp_path):
    out = tmp_path / "out"
    assert tickgrid("snapshot", "--stores", *finished.glob("run/stores/[01]"), "--out", out).returncode == 1
    assert tickgrid("verify", "--from", out).returncode == 1
    assert "--accept-incomplete" in tickgrid("reference", "--from", out).stderr
    whole = succeed("reference", "--from", finished / "snapshot")
    assert succeed("reference", "--from", out, "--accept-incomplete") == whole


def test_up_leaves_snapshots_as_it_goes_and_when_it_is_interrupted(up, tmp_path):
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0.2, snapshots=shared, snapshot_every=0.3)
    seen = set()
    eventually("four snapshots", lambda: seen.update(shared.glob("run-*")) or len(seen) >= 4)
    assert not (shared / "final").exists()
    cluster.gateway.add_input(new_fire(0), "late")
    cluster.up.send_signal(signal.SIGINT)
    cluster.up.wait(TIMEOUT_S)
    index = index_of(shared / "final")
    assert index["inputs"] == 1 and f"resumes after tick {index['tick']}" in cluster.complaints()
    assert len(list(shared.glob("run-*"))) == 2
    assert_true_snapshot(shared / "latest", scenario)

    up(scenario, 1, tick_ms=20, snapshots=shared).await_tick(index["tick"] + 1)
    eventually("the snapshot to be final no more", lambda: not (shared / "final").exists())


def test_up_waits_for_a_slow_stop_to_leave_its_final_snapshot(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=40).write(tmp_path), 1, tick_ms=1200, snapshots=tmp_path / "shared")
    seen = cluster.await_tick(1)["tick"]
    with frozen([process["pid"] for process in cluster.processes("store")]):
        cluster.up.send_signal(signal.SIGINT)
        time.sleep(5)  # The length of the fault, for which the stop has to wait.
    cluster.up.wait(TIMEOUT_S)
    assert index_of(tmp_path / "shared/final")["tick"] >= seen


def test_up_waits_for_stalled_coordinators_to_leave_its_final_snapshot(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=40).write(tmp_path), 1, tick_ms=20, snapshots=tmp_path / "shared")
    seen = cluster.await_tick(1)["tick"]
    eventually("up to see it run", (cluster.run_dir / "begun").exists)
    with frozen([process["pid"] for process in cluster.processes("coordinator")]):
        cluster.await_status("no leader", lambda status: status["leader"] is None)
        cluster.up.send_signal(signal.SIGINT)
        eventually("it to wait or exit", lambda: "saving before" in cluster.complaints() or cluster.up.poll())
    cluster.up.wait(TIMEOUT_S)
    assert index_of(tmp_path / "shared/final")["tick"] >= seen


@pytest.mark.parametrize("ending", ["stop", "signal"])
def test_machines_leave_a_final_snapshot(machines, tmp_path, ending):
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    cluster = machines(scenario, 3, tick_ms=20, threads=1, snapshots=shared)
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    seen = cluster.await_tick(cluster.gateway.add_input(new_fire(0), "one"))["tick"]
    if ending == "stop":
        cluster.order("stop")
    else:
        for node in cluster.nodes.values():
            node.terminate()
    cluster.await_exit()
    index = index_of(shared / "final")
    assert index["tick"] >= seen and index["inputs"] == 1
    assert_true_snapshot(shared / "final", scenario)


def test_machines_that_poll_no_gateway_withdraw_a_final_snapshot_and_stay_for_the_next(machines, tmp_path):
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    cluster = machines(scenario, 5, tick_ms=20, threads=1, snapshots=shared, as_large=True, gateways=machine_name(0))
    cluster.start(0, 1, 2, 3)
    cluster.vouch_for_log("4 are up")
    cluster.await_tick(0)
    eventually("the first machines to see it run", lambda: all((cluster.data(n) / "begun").exists() for n in range(4)))
    eventually("those that poll to see ticks", lambda: all("running" in cluster.said(n) for n in range(3)))
    shared.mkdir(mode=0o700, exist_ok=True)
    (shared / "final").symlink_to("earlier")
    cluster.start(4)
    eventually("the last machine to see it run", (cluster.data(4) / "begun").exists)
    eventually("the last machine to withdraw it", lambda: not (shared / "final").is_symlink())
    seen = cluster.await_tick(0)["tick"]
    for node in cluster.nodes.values():
        node.terminate()
    cluster.await_exit()
    assert index_of(shared / "final")["tick"] >= seen


def test_a_snapshot_is_not_final_if_an_input_has_come_since(machines, tmp_path):
    shared = tmp_path / "shared"
    scenario = steady_fire(ENDLESS, radius=40).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=20, threads=1, snapshots=shared, insecure=True)
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    cluster.order("stop")
    eventually("the final snapshot", (shared / "final").exists)
    # Each supervisor stands still as soon as it is about to exit, so that its roles are there to take the input.
    with ExitStack() as standing:
        running = set(cluster.nodes)
        while running:
            for number in eventually("an end", lambda: [n for n in running if "this machine stops" in cluster.said(n)]):
                standing.enter_context(frozen([cluster.nodes[number].pid]))
                running.remove(number)
        cluster.gateway.post("/v1/pause")  # A stopped run takes no input.
        cluster.gateway.add_input(new_fire(0), "late")
        cluster.gateway.post("/v1/stop")
    statuses = {number: node.wait(TIMEOUT_S) for number, node in cluster.nodes.items()}
    assert statuses == {number: 3 * ("taken an input since" in cluster.said(number)) for number in statuses}
    assert index_of(shared / "final")["inputs"] == 1 if (shared / "final").exists() else any(statuses.values())
