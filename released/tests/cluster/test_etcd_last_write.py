"""A member of etcd does not know that the last entry of its log is committed, and the others may all lack it."""

import shutil
from pathlib import Path

import pytest
from cluster import eventually
from local_etcd import last_entry
from test_etcd_members import freeze, kill_unnoticed
from test_etcd_rot import frozen
from test_etcd_votes import FaultyEtcd, await_seated


def leave_last_write_on_one_disk(etcd, earlier_writes=0):
    """Crashes the cluster, and returns that disk's member. One of the others lagged, and one has an old disk."""
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    await_seated(member["data_dir"] for member in etcd.all_members())
    old, lagging, newest = members = etcd.leader_last()
    etcd.freeze_supervisor(*members)
    for coordinator in etcd.cluster.processes("coordinator"):
        freeze(coordinator["pid"])
    eventually("equal logs", lambda: len({last_entry(each["data_dir"])[0] for each in members}) == 1)
    kill_unnoticed(lagging["pid"])
    etcd.write_some(earlier_writes, newest)
    with frozen(old["pid"]):
        shutil.copytree(old["data_dir"], etcd.folder / "backup", ignore=shutil.ignore_patterns("*.new", "*.tmp"))
    etcd.write_some(1, newest)
    etcd.cluster.crash()
    shutil.rmtree(old["data_dir"])
    (etcd.folder / "backup").rename(old["data_dir"])
    return newest


def test_the_last_write_outlives_an_old_disk_and_a_member_that_is_killed(up, tmp_path):
    etcd = FaultyEtcd(up, tmp_path)
    newest = leave_last_write_on_one_disk(etcd)
    etcd.fail_starts(newest, "killed")
    etcd.start()
    eventually("failed starts, or a write", lambda: etcd.failed_starts() >= 5 or etcd.write())
    etcd.mend(newest)
    etcd.assert_nothing_lost()


@pytest.mark.parametrize("earlier_writes", [0, 5])
def test_the_others_go_on_with_the_last_write_of_a_member_that_cannot_start(up, tmp_path, earlier_writes):
    """After earlier writes only the old disk can take it over, and that member has started already."""
    etcd = FaultyEtcd(up, tmp_path)
    newest = leave_last_write_on_one_disk(etcd, earlier_writes)
    # An election while the old disk was copied adds entries, which are known to be committed and so are waited for.
    *_, second, first = sorted(last_entry(folder)[0][1] for folder in Path(newest["data_dir"]).parent.glob("[0-2]"))
    may_wait = first > second + 1
    etcd.fail_starts(newest, "exits")
    etcd.start()
    eventually("a write", lambda: (may_wait and etcd.failed_starts() >= 5) or etcd.write())
    etcd.mend(newest)
    etcd.assert_nothing_lost()
