"""A member of etcd that hangs is taken for one with a bad disk, and the others go on without it."""

import pytest
from cluster import Cluster, eventually
from test_etcd_last_write import leave_last_write_on_one_disk
from test_etcd_votes import FaultyEtcd


@pytest.fixture
def etcd(tmp_path):
    etcd = FaultyEtcd(lambda *what, **how: Cluster(*what, tmp_path / "cluster", **how), tmp_path)
    yield etcd
    etcd.cluster.crash()


@pytest.mark.xfail(strict=False, reason="the only member with the last write is left out if it hangs")
def test_the_last_write_outlives_an_old_disk_and_a_member_that_hangs(etcd):
    newest = leave_last_write_on_one_disk(etcd)
    etcd.fail_starts(newest, "hangs")
    etcd.start()
    eventually("failed starts, or a write", lambda: etcd.failed_starts() >= 4 or etcd.write())
    etcd.mend(newest)
    etcd.assert_nothing_lost()
