"""etcd is founded again from a member that was behind, and the stores that knew better are as old as it is."""

import shutil

import pytest
from test_etcd_rot import EARLY, add_input
from test_etcd_votes import await_seated


@pytest.mark.xfail(strict=False, reason="no disk that is left has ever heard of the input")
def test_a_survivor_that_was_behind_is_noticed_though_most_stores_are_old(three_machines, tmp_path):
    cluster = three_machines
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(20, "saved_tick")
    cluster.crash()
    for number in (0, 1):
        shutil.copytree(cluster.data(number) / "store", tmp_path / f"backup-{number}")
    shutil.copytree(cluster.data(2), tmp_path / "behind", ignore=shutil.ignore_patterns("*.tmp"))
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    add_input(cluster, EARLY)
    cluster.crash()
    cluster.forget_disks()

    shutil.rmtree(cluster.data(2))
    (tmp_path / "behind").rename(cluster.data(2))
    for number in (0, 1):
        for folder in ("etcd", "store"):
            shutil.rmtree(cluster.data(number) / folder)
        (tmp_path / f"backup-{number}").rename(cluster.data(number) / "store")
    cluster.start(0, 1, 2, refound_etcd=True)
    status = cluster.await_status("a verdict", lambda status: "etcd has lost" in status["reason"] or status["tick"])
    assert status["state"] == "halted"
