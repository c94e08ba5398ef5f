"""An etcd member gives up its vote only for data that is proved bad, and one that cannot serve keeps nobody out."""

import os
import re
import shutil
import signal
import struct
import time
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import TINY, eventually
from hotspot import steady_fire
from local_etcd import await_caught_up, await_rewritten, await_seated, database_of, flip_a_bit_after
from test_etcd_members import Etcd, freeze, kill_unnoticed

# Stands in for etcd, and runs a member's file of faults first, if there is one.
WRAPPER = """#!/bin/sh
fault="{folder}/fault-${{1#--name=etcd-}}"
[ -f "$fault" ] && . "$fault"
exec {etcd} "$@"
"""

FAULTS = {
    "killed": "kill -9 $$",
    "exits": "exit 0",
    "full": """echo '{"level":"fatal","error":"no space left on device"}'; exit 1""",
    "hangs": "exec sleep 600",
    "hangs once": 'rm "$fault"; exec sleep 600',
}


class FaultyEtcd(Etcd):
    """The etcd of a local cluster, whose members can be kept from starting."""

    def __init__(self, up, folder):
        self.up, self.folder = up, folder
        (folder / "etcd").write_text(WRAPPER.format(folder=folder, etcd=shutil.which("etcd")))
        (folder / "etcd").chmod(0o755)
        super().__init__(None)
        self.start()

    def start(self, **options):
        environment = {"TICKGRID_ETCD": str(self.folder / "etcd")}
        self.cluster = self.up(TINY, 1, environment=environment, tick_ms=0, ticks=5, stay=True, **options)

    def fail_starts(self, member, fault):
        (self.folder / f"fault-{member['id']}").write_text(f"echo >>{self.folder}/starts; {FAULTS[fault]}")

    def failed_starts(self):
        return (self.folder / "starts").stat().st_size if (self.folder / "starts").exists() else 0

    def mend(self, member):
        (self.folder / f"fault-{member['id']}").unlink()
        for process in self.members():
            with suppress(OSError):
                if Path(f"/proc/{process['pid']}/comm").read_text() == "sleep\n":
                    os.kill(process["pid"], signal.SIGKILL)

    def write_some(self, count, member):
        for _ in range(count):
            eventually("a write", lambda: self.write([member]))


@pytest.fixture
def etcd(up, tmp_path):
    etcd = FaultyEtcd(up, tmp_path)
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    await_seated(member["data_dir"] for member in etcd.all_members())
    return etcd


def log_of(member):
    return max(Path(member["data_dir"]).glob("member/wal/*.wal"))


def end_of_log(member):
    with open(log_of(member), "rb") as log:
        contents, end = log.read(8 << 20), 0
    while word := struct.unpack_from("<Q", contents, end)[0]:
        end += 8 + (word & (1 << 56) - 1) + (word >> 56 & 7)
    return end


def zero(member, start, count):
    with open(log_of(member), "r+b") as log:
        log.seek(start)
        log.write(bytes(count))


@pytest.mark.parametrize("fault", ["killed", "exits", "full"])
def test_a_member_that_cannot_start_keeps_its_vote_and_is_named(etcd, fault):
    before, victim = etcd.await_whole(), etcd.leader_last()[0]
    etcd.fail_starts(victim, fault)
    os.kill(victim["pid"], signal.SIGKILL)
    eventually("failed starts", lambda: etcd.failed_starts() >= 5)
    assert not list(Path(victim["data_dir"]).glob("set-aside-*"))
    etcd.cluster.await_status("its name", lambda status: status["missing_etcd_members"] == [victim["address"]])
    etcd.mend(victim)
    assert etcd.await_whole() == before
    etcd.cluster.await_status("no name", lambda status: not status["missing_etcd_members"])


def test_a_learner_that_hangs_before_it_has_a_log_is_started_again(etcd):
    victim = etcd.leader_last()[0]
    with etcd.killed(victim):
        shutil.rmtree(Path(victim["data_dir"]) / "member")
        etcd.fail_starts(victim, "hangs once")
    eventually("its start", etcd.failed_starts)
    etcd.await_whole()


@pytest.mark.parametrize("fault", ["killed", "exits", "hangs"])
def test_a_member_that_cannot_serve_gives_its_turn_to_a_sound_one(etcd, fault):
    """Of the two that are behind only one may start, and the useless one is the less behind."""
    before, (sound, useless, leader) = etcd.await_whole(), etcd.leader_last()
    etcd.freeze_supervisor(sound, useless, leader)
    # Or, if the useless one had come to lead meanwhile, it might die with a write of theirs that nobody else has.
    for coordinator in etcd.cluster.processes("coordinator"):
        freeze(coordinator["pid"])
    kill_unnoticed(sound["pid"])
    etcd.write_some(3, leader)
    kill_unnoticed(useless["pid"])
    assert not etcd.write([leader])  # only its own log gets the entry
    etcd.cluster.crash()
    etcd.fail_starts(useless, fault)
    etcd.start()
    eventually("a write", etcd.write)
    etcd.mend(useless)
    assert etcd.await_whole() == before
    etcd.assert_nothing_lost()


@pytest.mark.parametrize("zeroed", ["sector", "end"])
def test_a_member_with_zeros_in_its_log_does_not_vote(etcd, zeroed):
    damaged, lagging, leader = etcd.leader_last()
    etcd.fail_starts(lagging, "killed")
    os.kill(lagging["pid"], signal.SIGKILL)
    eventually("its end", etcd.failed_starts)
    start = end_of_log(damaged)
    etcd.write_some(40, leader)
    await_rewritten([Path(damaged["data_dir"]) / "stamp"], 2)
    etcd.freeze_supervisor(damaged, leader)
    freeze(leader["pid"])
    kill_unnoticed(damaged["pid"])
    zero(damaged, *((start // 512 * 512, 512) if zeroed == "sector" else (start, 1 << 20)))
    etcd.mend(lagging)
    etcd.cluster.up.send_signal(signal.SIGCONT)

    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        assert not etcd.write([damaged, lagging])
    os.kill(leader["pid"], signal.SIGCONT)
    etcd.assert_nothing_lost()


def test_a_running_member_whose_log_rots_is_rebuilt(etcd):
    before, victim = etcd.await_whole(), etcd.all_members()[0]
    etcd.write_some(20, victim)
    zero(victim, 512, 512)
    eventually("a new identity", lambda: etcd.await_whole() != before)
    assert {name for name, identity in etcd.await_whole().items() if identity != before[name]} == {"etcd-0"}
    etcd.assert_nothing_lost()


def raise_applied_index(member, bit):
    """The index is a big-endian word, and far too small to have this bit already."""
    assert flip_a_bit_after(member["data_dir"], b"consistent_index", 7 - bit // 8, bit % 8)


@pytest.mark.parametrize("bit", [15, 32])
def test_a_member_whose_database_claims_entries_that_nobody_has_is_rebuilt(etcd, bit):
    before, victim = etcd.await_whole(), etcd.all_members()[0]
    others = etcd.all_members()[1:]
    etcd.freeze_supervisor(victim, *others)
    kill_unnoticed(victim["pid"])
    etcd.write_some(1, others[0])  # so that the others have a leader
    raise_applied_index(victim, bit)
    etcd.cluster.up.send_signal(signal.SIGCONT)
    assert {name for name, identity in etcd.await_whole().items() if identity != before[name]} == {"etcd-0"}
    assert "claims to have applied" in etcd.cluster.complaints()
    etcd.assert_nothing_lost()


@pytest.mark.parametrize("bit", [15, 32])
def test_a_member_whose_database_is_beyond_its_log_is_not_started_to_make_a_quorum(etcd, bit):
    """It might be elected, and send that database to the one that is away."""
    away, damaged, _ = etcd.all_members()
    etcd.cluster.crash()
    raise_applied_index(damaged, bit)
    etcd.fail_starts(away, "killed")
    etcd.start()
    eventually("it to wait", lambda: f"etcd {damaged['id']} cannot start from its data" in etcd.cluster.complaints())
    etcd.mend(away)
    etcd.assert_nothing_lost()


def make_the_root_page_endless(member):
    """Sets the top bit but one of its count of overflow pages. etcd then grows by gigabytes, and never serves."""
    with open(database_of(member["data_dir"]), "r+b", buffering=0) as database:
        metas = [struct.unpack_from("<Q24xQ", database.read(4096), 32) for _ in range(2)]
        root, _ = max(metas, key=lambda meta: meta[1])
        database.seek(root * 4096 + 15)
        database.write(b"\x40")
    return root


def test_a_member_whose_database_would_hang_it_is_rebuilt(etcd):
    before, victim = etcd.await_whole(), etcd.all_members()[0]
    others = etcd.all_members()[1:]
    etcd.freeze_supervisor(victim, *others)
    kill_unnoticed(victim["pid"])
    etcd.write_some(1, others[0])  # so that the others have a leader
    page = make_the_root_page_endless(victim)
    etcd.cluster.up.send_signal(signal.SIGCONT)
    eventually("its verdict", lambda: f"whose page {page} reaches beyond its end" in etcd.cluster.complaints())
    assert {name for name, identity in etcd.await_whole().items() if identity != before[name]} == {"etcd-0"}
    etcd.assert_nothing_lost()


def test_two_old_disks_wait_for_a_newer_one_that_cannot_start(etcd, tmp_path):
    *old, newest = etcd.leader_last()
    etcd.cluster.crash()
    for member in old:
        shutil.copytree(member["data_dir"], tmp_path / f"old-{member['id']}", ignore=shutil.ignore_patterns("*.tmp"))
    etcd.start()
    etcd.await_whole()
    etcd.write_some(10, newest)
    await_caught_up(newest["data_dir"], [member["data_dir"] for member in old])  # It may answer before it has written.
    etcd.cluster.crash()
    for member in old:
        shutil.rmtree(member["data_dir"])
        (tmp_path / f"old-{member['id']}").rename(member["data_dir"])

    etcd.fail_starts(newest, "full")
    etcd.start()

    def has_failed_often():
        assert not etcd.write()
        return etcd.failed_starts() >= 6

    eventually("failed starts", has_failed_often)
    etcd.mend(newest)
    etcd.assert_nothing_lost()


def test_a_member_with_entries_that_the_others_have_lost_is_never_rebuilt(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    folders = [cluster.data(number) / "etcd" for number in range(3)]
    cluster.start(0, 1, 2)
    await_seated(folders)
    saved = cluster.await_tick(cluster.await_tick(0)["tick"] + 20, "saved_tick")["saved_tick"]
    cluster.crash()
    for number in (0, 1):
        shutil.copytree(folders[number], tmp_path / f"old-{number}", ignore=shutil.ignore_patterns("*.tmp"))
    newest = {"data_dir": folders[2]}
    old_end = end_of_log(newest)
    cluster.start(0, 1, 2)
    cluster.await_tick(saved + 200, "saved_tick")
    eventually("its log to grow", lambda: end_of_log(newest) > old_end + 16384)
    cluster.crash()
    for number in (0, 1):
        shutil.rmtree(folders[number])
        (tmp_path / f"old-{number}").rename(folders[number])
    with open(database_of(folders[2]), "r+b") as database:
        database.write(bytes(8192))

    cluster.start(0, 1, trust_etcd_disk=True)  # by mistake
    said = len(cluster.said(2))
    cluster.start(2)
    verdict = eventually("its verdict", lambda: re.search("stays out|rejoins", cluster.said(2)[said:]))
    assert verdict[0] == "stays out"


def test_a_member_whose_log_files_are_gone_does_not_vote(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 3, tick_ms=20, insecure=True)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.crash()
    for log in (cluster.data(0) / "etcd/member/wal").glob("*.wal"):
        log.unlink()
    # The one that is left may be behind, so its log must not be elected.
    shutil.rmtree(cluster.data(1) / "etcd/member")
    cluster.start(0, 1, 2)
    eventually("it to say why it waits", lambda: "cannot start from its data" in cluster.said(0))


def test_founders_that_died_before_their_first_entry_found_again(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 3, tick_ms=20, insecure=True)
    for number in range(3):
        cluster.start(number)
        eventually("its lot", (cluster.data(number) / "etcd/lot").exists)
        cluster.crash()
        (cluster.data(number) / "etcd/member/wal").mkdir(parents=True)
        (cluster.data(number) / "etcd/member/wal" / f"{0:016}-{0:016}.wal").touch()
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
