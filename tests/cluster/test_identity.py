"""No process adopts, changes or empties data that does not name its run, and none serves a log that is in doubt."""

import json
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from cluster import TINY, eventually, tickgrid
from harness.local import TICKGRID
from hotspot import steady_fire
from machines import BASE_PORT, machine_name

INPUT = {"spot": {"rounds": 1, "keys": [[0, 5000, 5000, 5, 0]]}}


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@contextmanager
def running(*command):
    with subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=30).write(tmp_path)


@pytest.fixture
def finished(up):
    """The folder of a run in which every store holds the saved tick."""
    cluster = up(TINY, 1, name="finished", tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    eventually("chunks", lambda: all(list((cluster.run_dir / f"stores/{n}").glob("*.chunk")) for n in range(3)))
    cluster.stop()
    return cluster.run_dir


@pytest.mark.parametrize("lost, words", [("owner", "belongs to store 0"), ("owner*", "says whose")])
def test_a_store_does_not_adopt_a_folder_whose_owner_is_lost(finished, lost, words):
    folder = finished / "stores/0"
    for path in folder.glob(lost):
        path.write_text("rot")
    before = contents(folder)
    command = [TICKGRID, "store", TINY, "--id=0", "--coordinators=127.0.0.1:1", "--data", folder]
    refusal = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert refusal.returncode == 2 and words in refusal.stderr, refusal.stderr
    assert contents(folder) == before


def test_a_copy_of_a_run_may_not_share_its_stores(up, finished, tmp_path):
    elsewhere = (finished / "stores").rename(tmp_path / "other-disk")
    (finished / "stores").symlink_to(elsewhere)
    subprocess.run(["cp", "-a", finished, tmp_path / "copy"], check=True)
    before = contents(elsewhere)
    again = ["up", TINY, "--workers=1", "--tick-ms=0", "--ticks=10", "--listen=127.0.0.1:0", "--dir"]
    refusal = tickgrid(*again, tmp_path / "copy")
    assert refusal.returncode == 2 and "is also the data of the run in" in refusal.stderr, refusal.stderr
    assert contents(elsewhere) == before

    moved = tickgrid(*again, finished.rename(tmp_path / "moved"))
    assert moved.returncode == 0, moved.stderr


def test_a_second_run_does_not_take_over_the_log_in_etcd(tmp_path):
    client, peer = (f"{machine_name(20)}:{BASE_PORT + offset}" for offset in (0, 1))
    urls = [f"--{kind}-client-urls=http://{client}" for kind in ("listen", "advertise")]
    with running("etcd", *urls, f"--listen-peer-urls=http://{peer}", f"--data-dir={tmp_path}/etcd"):
        coordinator = [TICKGRID, "coordinator", TINY, "--id=0", "--etcd", client, "--cluster"]
        with open(tmp_path / "first.log", "w") as log, subprocess.Popen([*coordinator, "first"], stderr=log) as first:
            try:
                eventually("the first to lead", lambda: "leading" in (tmp_path / "first.log").read_text())
            finally:
                first.kill()
        refusal = subprocess.run([*coordinator, "second"], capture_output=True, text=True, timeout=30)
        assert refusal.returncode != 0 and "etcd holds run first" in refusal.stderr, refusal.stderr


def test_a_machine_that_was_not_wiped_is_left_out_of_the_next_run(machines, endless):
    cluster = machines(endless, 4, tick_ms=20, checkpoint_every=0.2, insecure=True)
    store = cluster.data(3) / "store"
    cluster.start(0, 1, 2, 3)
    cluster.await_tick(100, "saved_tick")
    eventually("its witness", (store / "witness").exists)
    cluster.crash()
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    (cluster.cluster / "begun").unlink(missing_ok=True)
    cluster.forget_disks()
    before = {path: held for path, held in contents(store).items() if not path.name.startswith(".partial")}

    cluster.start(0, 1, 2)
    cluster.vouch_for_log("3 are up")
    cluster.await_tick(0, "saved_tick")
    cluster.start(3)
    status = cluster.await_status("it to be named", lambda status: "store 3 on" in status["reason"])
    cluster.await_tick(status["saved_tick"] + 20, "saved_tick")
    assert contents(store) == before


def test_the_inputs_of_a_log_that_has_gone_back_are_not_listed(up, endless, tmp_path):
    cluster = up(endless, 1, tick_ms=20, checkpoint_every=0.2)
    cluster.await_tick(0, "saved_tick")
    cluster.crash()
    etcd = cluster.run_dir / "etcd"
    subprocess.run(["cp", "-a", "--sparse=always", etcd, tmp_path / "old"], check=True)
    cluster = up(endless, 1, tick_ms=20, checkpoint_every=0.2)
    cluster.await_state("running")
    body, key = json.dumps(INPUT), {"Idempotency-Key": "one"}
    eventually("an input", lambda: cluster.gateway.request("POST", "/v1/inputs", body, key).status == 200)
    cluster.crash()
    shutil.rmtree(etcd)
    (tmp_path / "old").rename(etcd)

    cluster = up(endless, 1, tick_ms=20, checkpoint_every=0.2)
    status = cluster.await_status("the loss to be noticed", lambda status: "etcd has lost" in status["reason"])
    assert cluster.gateway.request("GET", "/v1/inputs").status == 503
    assert status["saved_tick"] is None
