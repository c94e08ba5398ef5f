"""A member of etcd whose disk is slow does not keep the lead, and the status names it."""

from cluster import eventually
from test_etcd_members import call
from test_etcd_votes import FaultyEtcd

# A sync takes just this many microseconds, however busy the real disk is. The member keeps its process id.
SYNCS = (
    "exec strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fdatasync "
    '-e inject=fdatasync:retval=0:delay_enter={} etcd "$@"'
)


def test_a_member_with_a_slow_disk_passes_the_lead_on_and_is_named(up, tmp_path):
    for member, microseconds in enumerate((100_000, 1, 1)):
        (tmp_path / f"fault-{member}").write_text(SYNCS.format(microseconds))
    etcd = FaultyEtcd(up, tmp_path)
    etcd.cluster.await_state("finished")
    slow_id = etcd.await_whole()["etcd-0"]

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
