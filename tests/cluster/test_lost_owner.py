"""A folder that has lost its owner files is known by its mark. Without that too, it counts as one damaged disk."""

import shutil

import pytest
from cluster import TINY, eventually, tickgrid
from hotspot import steady_fire


def contents(folder):
    return {path: hash(path.read_bytes()) for path in folder.rglob("*") if path.is_file()}


def lose_owner_files(folder):
    for path in folder.glob("owner*"):
        path.write_text("rot")


def lose_every_name(folder):
    lose_owner_files(folder)
    for path in folder.glob("belongs-to-*"):
        path.unlink()


@pytest.fixture
def crashed(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    eventually("the members", lambda: all((cluster.data(number) / "etcd/member/run").exists() for number in range(3)))
    eventually("the stores", lambda: all((cluster.data(number) / "store/witness").exists() for number in range(3)))
    cluster.saved = cluster.await_tick(20, "saved_tick")["saved_tick"]
    cluster.crash()
    return cluster


def test_a_machine_that_has_lost_all_its_owner_files_takes_its_part_again(crashed):
    crashed.forget_disks()
    owners = {path: path.read_text() for path in crashed.data(2).rglob("owner*")}
    for place in (".", "etcd", "store"):
        lose_owner_files(crashed.data(2) / place)
    crashed.start(0, 1, 2)
    assert crashed.await_tick(0, "saved_tick")["saved_tick"] >= crashed.saved
    crashed.await_tick(crashed.saved + 50, "saved_tick")
    assert owners == {path: path.read_text() for path in owners}
    eventually(
        "a sound run",
        lambda: tickgrid("verify", "--cluster", crashed.cluster, "--data", crashed.data(2)).returncode == 0,
    )


def test_up_knows_its_folders_by_their_marks_and_only_in_their_places(up):
    cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    folders = [cluster.run_dir / place for place in ("etcd/0", "stores/0", "stores/1")]
    eventually("the data", lambda: all((each / "member").exists() or (each / "witness").exists() for each in folders))
    cluster.stop()
    for folder in folders:
        lose_owner_files(folder)
    own = folders[1].rename(cluster.run_dir / "own")
    shutil.copytree(folders[2], folders[1])
    before = contents(folders[1])
    refused = up(TINY, 1, tick_ms=0, ticks=10)
    assert refused.up.wait(60) == 2 and "says whose" in refused.complaints()
    assert contents(folders[1]) == before

    shutil.rmtree(folders[1])
    own.rename(folders[1])
    up(TINY, 1, tick_ms=0, ticks=10).finish()


def test_a_store_that_names_nobody_keeps_only_itself_out(crashed):
    crashed.forget_disks()
    folder = crashed.data(2) / "store"
    lose_every_name(folder)
    before = contents(folder)
    crashed.start(0, 1, 2)
    eventually("it to say why it waits", lambda: "says whose" in crashed.said(2))
    crashed.await_status("the store to be named", lambda status: "store 2" in (status.get("reason") or ""))
    assert contents(folder) == before
    folder.rename(folder.with_name("aside"))
    crashed.vouch_for_log("a store is empty")
    crashed.await_tick(crashed.saved + 50, "saved_tick")


@pytest.mark.parametrize("rebooted", [False, True])
def test_the_others_resume_and_the_folder_is_left_alone(machines, tmp_path, rebooted):
    cluster = machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    folder = cluster.data(2) / "etcd"
    cluster.start(0, 1, 2)
    eventually("the members", lambda: all((cluster.data(number) / "etcd/member/run").exists() for number in range(3)))
    saved = cluster.await_tick(20, "saved_tick")["saved_tick"]
    cluster.crash()
    if rebooted:
        cluster.forget_disks()
    lose_every_name(folder)
    before = contents(folder)

    cluster.start(0, 1, 2)
    assert cluster.await_tick(0, "saved_tick")["saved_tick"] >= saved
    cluster.await_tick(saved + 50, "saved_tick")
    eventually("it to say why it waits", lambda: "says whose" in cluster.said(2))
    assert contents(folder) == before
