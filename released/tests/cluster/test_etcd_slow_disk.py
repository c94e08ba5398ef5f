"""A member of etcd whose disk is slow does not keep the lead, and the status names it. Slow disks keep nobody out."""

import shutil

from cluster import eventually
from test_etcd_members import call
from test_etcd_votes import FaultyEtcd, await_seated

# A sync takes just this many microseconds, however busy the real disk is. The member keeps its process id.
SYNCS = (
    "exec strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fdatasync "
    '-e inject=fdatasync:retval=0:delay_enter={} etcd "$@"'
)
# Raft gives up handing its lead over after one election timeout, and the slow member needs three syncs to take it.
# The slow member keeps the usual timeout, since its own handover is what is being tested.
PATIENT_RAFT = " --election-timeout=1000"


def test_a_member_with_a_slow_disk_passes_the_lead_on_and_is_named(up, tmp_path):
    for member, microseconds in enumerate((100_000, 1, 1)):
        (tmp_path / f"fault-{member}").write_text(SYNCS.format(microseconds) + (PATIENT_RAFT if member else ""))
    etcd = FaultyEtcd(up, tmp_path)
    etcd.cluster.await_state("finished")
    slow_id = etcd.await_whole()["etcd-0"]

    def times_said():
        return etcd.cluster.complaints().count("has a slow disk, and has passed the lead")

    def leads():
        return etcd.leader_last()[-1]["id"] == 0

    def says_it_has_passed_the_lead_on():
        """On a busy machine an election may come first, so the slow member is given the lead again."""
        leader = etcd.leader_last()[-1]
        etcd.write([leader])
        if not (times := times_said()):
            call(leader, "maintenance/transfer-leadership", targetID=slow_id)
        return times

    def has_lost_the_lead():
        """It may have been given the lead once more just before it spoke. Nothing excuses a second empty word."""
        etcd.write()
        has_said_it_again, still_leads = times_said() > times, leads()
        assert not (has_said_it_again and still_leads)
        return not still_leads

    def is_named():
        etcd.write()
        return [slow["cause"] for slow in etcd.cluster.gateway.status()["slow_machines"]] == ["etcd"]

    times = eventually("its word", says_it_has_passed_the_lead_on)
    eventually("another leader", has_lost_the_lead)
    eventually("its name", is_named)
    etcd.assert_nothing_lost()


def test_a_member_rejoins_though_every_write_takes_over_half_a_second(up, tmp_path):
    for member in range(3):
        (tmp_path / f"fault-{member}").write_text(SYNCS.format(300_000))
    etcd = FaultyEtcd(up, tmp_path)
    await_seated(etcd.cluster.run_dir / "etcd" / str(member) for member in range(3))
    emptied = etcd.all_members()[0]
    with etcd.killed(emptied):
        shutil.rmtree(emptied["data_dir"])
    eventually("it to rejoin", lambda: "etcd 0 has caught up, and votes again" in etcd.cluster.complaints())
