"""A folder of etcd's that no longer says whose it is counts as one damaged disk."""

import pytest
from cluster import eventually
from hotspot import steady_fire


def contents(folder):
    return {path: hash(path.read_bytes()) for path in folder.rglob("*") if path.is_file()}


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
    for path in folder.glob("owner*"):
        path.write_text("rot")
    before = contents(folder)

    cluster.start(0, 1, 2)
    assert cluster.await_tick(0, "saved_tick")["saved_tick"] >= saved
    cluster.await_tick(saved + 50, "saved_tick")
    eventually("it to say why it waits", lambda: "says whose" in cluster.said(2))
    assert contents(folder) == before
