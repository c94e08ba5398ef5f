"""A member of etcd whose disk is slow does not keep the lead, and the status names it."""

import os
import signal

from cluster import eventually
from test_etcd_members import call
from test_etcd_votes import FaultyEtcd

# The member keeps its process id, and the tracer ends with it.
SLOW_SYNCS = 'exec strace -D -f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=120000 etcd "$@"'


def test_a_member_with_a_slow_disk_passes_the_lead_on_and_is_named(up, tmp_path):
    etcd = FaultyEtcd(up, tmp_path)
    etcd.await_whole()
    slow = etcd.leader_last()[0]
    (tmp_path / f"fault-{slow['id']}").write_text(SLOW_SYNCS)
    os.kill(slow["pid"], signal.SIGKILL)
    slow_id = etcd.await_whole()[f"etcd-{slow['id']}"]

    def takes_the_lead():
        return any(call(member, "maintenance/transfer-leadership", targetID=slow_id) == {} for member in etcd.members())

    def has_passed_it_on():
        etcd.write()
        return "has a slow disk, and has passed the lead" in etcd.cluster.complaints()

    eventually("the slow member's lead", takes_the_lead)
    eventually("another leader", has_passed_it_on)
    assert etcd.leader_last()[-1]["id"] != slow["id"]
    eventually(
        "its name", lambda: [slow["cause"] for slow in etcd.cluster.gateway.status()["slow_machines"]] == ["etcd"]
    )
    etcd.assert_nothing_lost()
