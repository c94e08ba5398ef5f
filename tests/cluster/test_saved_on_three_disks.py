"""No save is confirmed while two lost disks would lose it. See journal/bugs/bug-saved-on-two-disks.md."""

from collections import Counter

import pytest
from harness.local import listed_processes
from hotspot import steady_fire
from machines import Machines
from test_etcd_members import freeze
from test_removal import chunks_of


@pytest.mark.parametrize("count", [4, 5])
def test_a_confirmed_save_is_on_three_disks(tmp_path, count):
    cluster = Machines(steady_fire(ticks=1_000_000).write(tmp_path), count, tmp_path, checkpoint_every=0, threads=1)
    try:
        cluster.start(*range(count))
        cluster.await_status("every store", lambda status: status.get("store_count") == count)
        cluster.await_tick(5)
        freeze(next(each["pid"] for each in listed_processes(cluster.data(0)) if each["role"] == "store"))
        cluster.order("save")
        fewest = min(Counter(name for number in range(count) for name in chunks_of(cluster, number)).values())
    finally:
        cluster.crash()
        cluster.forget_disks()
    assert fewest >= 3, "a chunk has only two copies"
