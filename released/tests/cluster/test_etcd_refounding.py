"""Most of etcd's disks are lost, and the operator has it founded again from the one that is left."""

import os
import re
import shutil
import time
from pathlib import Path

import pytest
from cluster import TINY, eventually
from hotspot import steady_fire
from local_etcd import last_entry, log_in
from test_etcd_members import Etcd, kill_unnoticed
from test_etcd_rot import EARLY, add_input, assert_goes_on_rightly, pause
from test_etcd_votes import FaultyEtcd, await_seated


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=20).write(tmp_path)


def lose(members, folder):
    for member in members:
        shutil.move(member["data_dir"], folder / f"lost-{member['id']}")


def find_again(members, folder):
    for member in members:
        shutil.rmtree(member["data_dir"])
        shutil.move(folder / f"lost-{member['id']}", member["data_dir"])


def start_tiny(up, **options):
    return up(TINY, 1, tick_ms=0, ticks=5, stay=True, **options)


def test_nodes_go_on_from_one_disk_with_their_inputs(machines, endless):
    cluster = machines(endless, 3, tick_ms=20)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(0)
    add_input(cluster, EARLY)
    inputs = pause(cluster)
    saved = cluster.await_tick(0, "saved_tick")["saved_tick"]
    cluster.crash()
    # The longest log has all that was acknowledged.
    for number in sorted(range(3), key=lambda number: last_entry(cluster.data(number) / "etcd")[0])[:2]:
        shutil.rmtree(cluster.data(number) / "etcd")
    cluster.start(0, 1, 2, refound_etcd=True)
    cluster.vouch_for_log()
    cluster.await_tick(saved, "saved_tick")
    assert_goes_on_rightly(cluster, endless, inputs)
    # The word is needed only once.
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.crash()
    cluster.start(0, 1, 2)
    cluster.await_tick(saved)


def test_no_acknowledged_write_is_dropped_and_the_lost_disks_never_vote_again(up, tmp_path):
    etcd = Etcd(start_tiny(up))
    etcd.cluster.await_state("finished")
    # A member that has rejoined leaves a learner in the log.
    before, rebuilt = etcd.await_whole(), etcd.all_members()[0]
    with etcd.killed(rebuilt):
        shutil.rmtree(Path(rebuilt["data_dir"]) / "member")
    eventually("it to rejoin", lambda: etcd.await_whole() != before)

    await_seated(member["data_dir"] for member in etcd.all_members())
    survivor, *lost = etcd.leader_last()
    etcd.freeze_supervisor(survivor, *lost)
    kill_unnoticed(lost[0]["pid"])
    eventually("a write", lambda: etcd.write([lost[1]]))
    etcd.cluster.crash()
    # As if it had died before it heard that its last entry was committed.
    os.truncate(log_in(survivor["data_dir"]), last_entry(survivor["data_dir"])[1])
    lose(lost, tmp_path)
    etcd.cluster = start_tiny(up, refound_etcd=True)
    etcd.assert_nothing_lost()
    etcd.cluster.vouch_for_log()
    etcd.cluster.await_state("finished")

    etcd.cluster.crash()
    find_again(lost, tmp_path)
    etcd.cluster = start_tiny(up)
    eventually("one to wait", lambda: "is behind" in etcd.cluster.complaints())
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert not etcd.write([member for member in etcd.members() if member["id"] != survivor["id"]])


def test_a_survivor_that_lacks_what_the_stores_have_witnessed_halts_the_run(up, endless, tmp_path):
    etcd = Etcd(up(endless, 1, tick_ms=20))
    etcd.cluster.await_tick(0)
    etcd.await_whole()
    await_seated(member["data_dir"] for member in etcd.all_members())
    survivor, *lost = etcd.leader_last()
    etcd.freeze_supervisor(survivor, *lost)
    kill_unnoticed(survivor["pid"])
    add_input(etcd.cluster, EARLY)
    inputs = pause(etcd.cluster)
    etcd.cluster.crash()
    lose(lost, tmp_path)
    cluster = up(endless, 1, tick_ms=20, refound_etcd=True)
    cluster.await_status("the loss to be noticed", lambda status: "etcd has lost" in status["reason"])
    assert not cluster.records()

    cluster.crash()
    find_again(lost, tmp_path)
    shutil.rmtree(survivor["data_dir"])
    cluster = up(endless, 1, tick_ms=20)
    cluster.await_tick(0)
    assert_goes_on_rightly(cluster, endless, inputs)


def test_a_survivor_whose_witnesses_are_lost_too_needs_the_operators_word(machines, endless):
    cluster = machines(endless, 3, tick_ms=20)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(0)
    pause(cluster)
    eventually("a witness", (cluster.data(2) / "store" / "witness").exists)
    cluster.crash()
    # For all that this one knows, the other two went on without it.
    for number in (0, 1):
        shutil.rmtree(cluster.data(number))
    cluster.start(0, 1, 2, refound_etcd=True)
    verdict = eventually("its verdict", lambda: re.search("waits for a lost disk|founds the", cluster.said(2)))
    assert verdict[0] == "waits for a lost disk"

    cluster.crash()
    cluster.start(0, 1, 2, refound_etcd=True, trust_etcd_disk=True)
    eventually("the operator's word to count", lambda: "founds the" in cluster.said(2))


def test_nobody_founds_a_rival_beside_a_survivor_without_its_stamp(up, tmp_path):
    etcd = FaultyEtcd(up, tmp_path)
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    await_seated(member["data_dir"] for member in etcd.all_members())
    members = etcd.all_members()
    etcd.cluster.crash()
    *lost, survivor = sorted(members, key=lambda member: last_entry(member["data_dir"])[0])
    lose(lost, tmp_path)
    (Path(survivor["data_dir"]) / "stamp").unlink()
    etcd.fail_starts(survivor, "killed")
    etcd.start(refound_etcd=True)

    def has_failed_often():
        assert not any((Path(member["data_dir"]) / "member").exists() for member in lost)
        return etcd.failed_starts() >= 5

    eventually("failed starts", has_failed_often)
    etcd.mend(survivor)
    etcd.assert_nothing_lost()


def test_a_survivor_is_not_stopped_while_nobody_else_could_lead(up, tmp_path):
    etcd = FaultyEtcd(up, tmp_path)
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    await_seated(member["data_dir"] for member in etcd.all_members())
    members = etcd.all_members()
    etcd.cluster.crash()
    *lost, survivor = sorted(members, key=lambda member: last_entry(member["data_dir"])[0])
    lose(lost, tmp_path)
    for member in lost:
        etcd.fail_starts(member, "hangs")  # as a learner is silent until it has fetched the database
    etcd.start(refound_etcd=True)
    eventually("a write", etcd.write)
    time.sleep(6)  # a leader is stopped after 2 to 4 s
    assert "gets its writes to too few members" not in etcd.cluster.complaints()
