"""A data folder serves one role of one run, and nobody else changes it."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from cluster import TINY, assert_complete, assert_undisturbed, eventually, tickgrid
from harness import golden
from hotspot import steady_fire
from machines import machine_name
from test_etcd_rot import frozen
from test_etcd_votes import await_seated
from whole_runs import finish_whole


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file() and path.suffix != ".tmp"}


def put_in_place(folder, of):
    shutil.rmtree(of)
    folder.rename(of)


def start_store_by_hand(cluster, folder, id):
    """With all that it takes to join the cluster."""
    words = Path(f"/proc/{cluster.processes('store')[0]['pid']}/cmdline").read_text().split("\0")
    joining = [word for word in words if word.startswith(("--cluster", "--coordinators"))]
    scenario = cluster.run_dir / "scenario-copy"
    return tickgrid("store", scenario, *joining, f"--id={id}", "--machine=other", "--data", folder)


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=30).write(tmp_path)


@pytest.fixture
def earlier(up, endless):
    """The folder of another run of the same scenario, whose log is longer than that of a run that has just begun."""
    return finish_whole(up(endless, 1, name="earlier", tick_ms=5, ticks=200, stay=True))


def test_stray_stores_are_refused_and_disturb_neither_run(up, endless, earlier, tmp_path):
    cluster = up(endless, 1, tick_ms=50)
    cluster.await_tick(0)
    in_use = cluster.run_dir / "stores/1"
    eventually("store 1 to have started", (in_use / "witness").exists)
    (earlier / "stores/0/.partial-0").touch()
    before = contents(earlier)
    for folder, id, words in [
        (earlier / "stores/0", 0, "belongs to store 0 of run"),
        (earlier / "stores/0", 7, "belongs to store 0 of run"),
        (earlier / "etcd/0", 7, "belongs to etcd member 0"),
        (in_use, 7, "belongs to store 1"),
        (in_use, 1, "another process is using"),
    ]:
        refusal = start_store_by_hand(cluster, folder, id)
        assert refusal.returncode == 2 and words in refusal.stderr, refusal.stderr
    assert contents(earlier) == before
    records = cluster.stream(cluster.gateway.status()["tick"] + 20)
    assert_undisturbed(records, golden.reference(endless, "--ticks", len(records)))


@pytest.mark.parametrize("place", ["stores/0", "etcd/0"])
@pytest.mark.parametrize("whose", ["another run's", "another id's"])
def test_up_refuses_a_folder_that_is_out_of_place(up, endless, earlier, place, whose):
    misplaced = finish_whole(up(endless, 1, tick_ms=0, ticks=5, stay=True)) / place
    put_in_place(earlier / place if whose == "another run's" else misplaced.with_name("1"), of=misplaced)
    before = contents(misplaced)
    cluster = up(endless, 1, tick_ms=0, ticks=10)
    assert cluster.up.wait(60) == 2 and f"{misplaced}: belongs to" in cluster.complaints()
    assert contents(misplaced) == before


def test_an_etcd_member_does_not_come_back_on_the_disk_of_another_run(up, endless, earlier):
    cluster = up(endless, 1, tick_ms=20)
    cluster.await_tick(0)
    await_seated(cluster.run_dir / f"etcd/{id}" for id in range(3))
    with frozen(cluster.up.pid):
        member = next(member for member in cluster.processes("etcd") if member["id"] == 0)
        disk = Path(member["data_dir"])
        os.kill(member["pid"], signal.SIGKILL)
        disk.rename(disk.with_name("own"))
        (earlier / "etcd/0").rename(disk)
        before = contents(disk / "member")
    eventually("the refusal", lambda: "belongs to etcd member 0" in cluster.complaints())
    cluster.await_tick(cluster.await_tick(0)["tick"] + 20)
    assert contents(disk / "member") == before


@pytest.mark.parametrize("place", ["store", "etcd"])
def test_node_refuses_a_folder_of_another_machine(machines, place):
    cluster = machines(TINY, 3, tick_ms=0, ticks=5)
    cluster.start(0, 1, 2, stay=True)
    cluster.await_tick(4, "saved_tick")
    eventually("every folder", lambda: all((cluster.data(n) / place / "owner").exists() for n in range(3)))
    cluster.crash()
    put_in_place(cluster.data(1) / place, of=cluster.data(0) / place)
    refusal = tickgrid("node", cluster.cluster, "--data", cluster.data(0), "--name", machine_name(0))
    assert refusal.returncode == 2 and f"{place}: belongs to" in refusal.stderr, refusal.stderr


def test_a_damaged_owner_file_costs_nothing(up, reference):
    cluster = up(TINY, 1, tick_ms=0, ticks=20, stay=True)
    cluster.await_state("finished")
    owners = [cluster.run_dir / place / "owner" for place in ("etcd/0", "stores/0")]
    sound = eventually("the owners", lambda: all(map(Path.exists, owners)) and [path.read_text() for path in owners])
    cluster.stop()
    for path in owners:
        path.write_text(path.read_text().replace("local-", "locam-"))
    cluster = up(TINY, 1, tick_ms=0, stay=True)
    assert_complete(cluster.stream(199), reference(TINY))
    eventually("them to be written anew", lambda: [path.read_text() for path in owners] == sound)
