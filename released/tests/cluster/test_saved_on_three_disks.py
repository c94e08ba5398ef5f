"""No save is confirmed while two lost disks of five would lose it. See journal/bug-saved-on-two-disks.md."""

from collections import Counter

from harness.local import listed_processes
from hotspot import steady_fire
from machines import Machines
from test_etcd_members import freeze
from test_removal import chunks_of


def test_a_confirmed_save_is_on_three_disks_of_five(tmp_path):
    cluster = Machines(steady_fire(ticks=1_000_000).write(tmp_path), 5, tmp_path, checkpoint_every=0, threads=1)
    try:
        cluster.start(*range(5))
        cluster.await_status("five stores", lambda status: status.get("store_count") == 5)
        cluster.await_tick(5)
        freeze(next(each["pid"] for each in listed_processes(cluster.data(0)) if each["role"] == "store"))
        cluster.order("save")
        fewest = min(Counter(name for number in range(5) for name in chunks_of(cluster, number)).values())
    finally:
        cluster.crash()
        cluster.forget_disks()
    assert fewest >= 3, "a chunk has only two copies"
