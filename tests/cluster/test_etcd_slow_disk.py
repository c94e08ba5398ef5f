"""A member of etcd whose disk is slow does not keep the lead, and the status names it."""

import os
import signal

from cluster import eventually
from test_etcd_members import call
from test_etcd_votes import FaultyEtcd

# The member keeps its process id, and the tracer ends with it.
SLOW_SYNCS = 'exec strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=120000 etcd "$@"'


def test_a_member_with_a_slow_disk_passes_the_lead_on_and_is_named(up, tmp_path):
    etcd = FaultyEtcd(up, tmp_path)
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    slow = etcd.leader_last()[0]
    (tmp_path / f"fault-{slow['id']}").write_text(SLOW_SYNCS)
    os.kill(slow["pid"], signal.SIGKILL)
    slow_id = etcd.await_whole()[f"etcd-{slow['id']}"]

    def has_passed_the_lead_on():
        """On a busy machine an election may come first, so the slow member is given the lead again."""
        leader = etcd.leader_last()[-1]
        etcd.write([leader])
        if "has a slow disk, and has passed the lead" in etcd.cluster.complaints():
            return True
        call(leader, "maintenance/transfer-leadership", targetID=slow_id)

    def is_named():
        etcd.write()
        return "etcd" in [slow["cause"] for slow in etcd.cluster.gateway.status()["slow_machines"]]

    eventually("another leader", has_passed_the_lead_on)
    eventually("its name", is_named)
    etcd.assert_nothing_lost()
