"""An etcd member that comes back must never cost a write that etcd has acknowledged."""

import base64
import json
import os
import random
import resource
import shutil
import signal
import struct
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from cluster import TINY, eventually
from harness.gateway import UNREACHABLE
from local_etcd import SocketClient, await_seated, database_of


def call(member, path, **request):
    """etcd's answer, or None."""
    with suppress(*UNREACHABLE):
        reply = SocketClient(member).request("POST", f"/v3/{path}", json.dumps(request))
        return reply.json() if reply.status == 200 else None


def encode(text):
    return base64.b64encode(text.encode()).decode()


class Etcd:
    """The etcd of a local cluster, and the writes that it has acknowledged to us."""

    def __init__(self, cluster):
        self.cluster, self.acknowledged = cluster, set()

    def members(self):
        return self.cluster.processes("etcd")

    def all_members(self):
        """A supervisor may restart its member at any time, for example if it leads and its disk stalls."""
        return eventually("three members", lambda: len(members := self.members()) == 3 and members)

    def freeze_supervisor(self, *members):
        """Freezes `up` at a moment when these members run, and brings their process ids up to date."""

        def all_run():
            listed = {each["id"]: each for each in self.members()}
            for member in members:
                member.update(listed.get(member["id"], {}))
            return all(member["id"] in listed and is_running(member["pid"]) for member in members)

        while True:
            eventually("the members to run", all_run)
            freeze(self.cluster.up.pid)
            if all_run():
                return
            self.cluster.up.send_signal(signal.SIGCONT)

    @contextmanager
    def killed(self, member):
        """Nobody touches its folder meanwhile."""
        self.freeze_supervisor(member)
        try:
            kill_unnoticed(member["pid"])
            yield
        finally:
            self.cluster.up.send_signal(signal.SIGCONT)

    def write(self, members=None):
        key = encode(f"test/{time.monotonic_ns()}")
        done = any(call(member, "kv/put", key=key) for member in members or self.members())
        self.acknowledged |= {key} if done else set()
        return done

    def await_whole(self):
        """Waits for three voters that all take writes, and returns their ids by name."""

        def voters():
            members = self.members()
            if len(members) == 3 and all(self.write([member]) for member in members):
                seats = (call(members[0], "cluster/member/list") or {}).get("members", [])
                ids = {seat.get("name"): seat["ID"] for seat in seats if not seat.get("isLearner")}
                return len(seats) == len(ids) == 3 and ids

        return eventually("three voters", voters)

    def leader_last(self):
        def leads(member):
            status = eventually("its status", lambda: call(member, "maintenance/status"))
            return status.get("leader") == status["header"]["member_id"]

        return sorted(self.all_members(), key=leads)

    def assert_nothing_lost(self):
        self.await_whole()
        for member in self.members():
            read = eventually(
                "a read", lambda: call(member, "kv/range", key=encode("test/"), range_end=encode("test0"))
            )
            assert self.acknowledged <= {pair["key"] for pair in read["kvs"]}


def freeze(pid):
    def has_stopped():
        with suppress(FileNotFoundError, ProcessLookupError):  # a thread has ended meanwhile
            stats = [stat.read_text() for stat in Path(f"/proc/{pid}/task").glob("*/stat")]
            return all(stat.rpartition(") ")[2][0] in "TZ" for stat in stats)

    os.kill(pid, signal.SIGSTOP)
    eventually("it to stop", has_stopped)


def is_running(pid):
    with suppress(OSError):
        return len(os.listdir(f"/proc/{pid}/task")) > 1
    return False


def kill_unnoticed(pid):
    """While `up` is frozen, so that the process stays a zombie."""
    os.kill(pid, signal.SIGKILL)
    eventually("its end", lambda: not is_running(pid))


@pytest.fixture
def etcd(up):
    etcd = Etcd(up(TINY, 1, tick_ms=0, ticks=5, stay=True))
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    await_seated(member["data_dir"] for member in etcd.all_members())
    return etcd


@pytest.mark.parametrize("place", [0, -1], ids=["follower", "leader"])
def test_a_member_that_dies_comes_back_without_giving_up_its_vote(etcd, place):
    before, victim = etcd.await_whole(), etcd.leader_last()[place]
    os.kill(victim["pid"], signal.SIGKILL)
    eventually("it to be started again", lambda: len(etcd.members()) == 3 and victim not in etcd.members())
    assert etcd.await_whole() == before
    etcd.assert_nothing_lost()


def test_a_member_whose_data_is_damaged_comes_back_as_somebody_new(etcd):
    before, victim = etcd.await_whole(), etcd.all_members()[0]
    with etcd.killed(victim):
        for segment in Path(victim["data_dir"]).glob("member/wal/*.wal"):
            segment.write_bytes(b"\x10" + bytes(7) + b"rot" * 100)
    eventually("it to rejoin", lambda: "votes again" in etcd.cluster.complaints())
    after = etcd.await_whole()
    assert {name for name in before if before[name] != after[name]} == {f"etcd-{victim['id']}"}
    etcd.assert_nothing_lost()


def test_a_promotion_whose_answer_was_missed_is_still_announced(etcd):
    before, (victim, other, _) = etcd.await_whole(), etcd.all_members()
    with etcd.killed(victim):
        shutil.rmtree(Path(victim["data_dir"]) / "member")
    etcd.freeze_supervisor(victim)

    def all_vote():
        if not is_running(victim["pid"]):  # A learner exits if the member that it asks first has not heard of it yet.
            etcd.cluster.up.send_signal(signal.SIGCONT)
            etcd.freeze_supervisor(victim)
        seats = (call(other, "cluster/member/list") or {}).get("members", [])
        learners = [seat["ID"] for seat in seats if seat.get("isLearner")]
        for learner in learners:
            call(other, "cluster/member/promote", ID=learner)
        return {seat["ID"] for seat in seats} - set(before.values()) and not learners

    eventually("its promotion", all_vote)
    etcd.cluster.up.send_signal(signal.SIGCONT)
    eventually("the announcement", lambda: "votes again" in etcd.cluster.complaints())


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_forgetful_member_and_a_lagging_one_elect_nobody(etcd, tmp_path, disk):
    forgetful, lagging, leader = etcd.leader_last()
    backup = tmp_path / "backup"
    freeze(forgetful["pid"])
    shutil.copytree(forgetful["data_dir"], backup, ignore=shutil.ignore_patterns("*.new", "*.tmp"))
    os.kill(forgetful["pid"], signal.SIGCONT)
    stamp = Path(forgetful["data_dir"]) / "stamp"
    eventually("the backup to be old", lambda: stamp.read_text() != (backup / "stamp").read_text())

    etcd.freeze_supervisor(forgetful, lagging, leader)
    kill_unnoticed(lagging["pid"])
    for _ in range(10):
        eventually("a write", lambda: etcd.write([leader]))
    freeze(leader["pid"])
    kill_unnoticed(forgetful["pid"])
    shutil.rmtree(forgetful["data_dir"])
    if disk == "old":
        backup.rename(forgetful["data_dir"])
    etcd.cluster.up.send_signal(signal.SIGCONT)

    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        assert not etcd.write([forgetful, lagging])
    os.kill(leader["pid"], signal.SIGCONT)
    etcd.assert_nothing_lost()


def test_an_old_disk_is_left_out_when_all_start_again(etcd, up, tmp_path):
    before, member = etcd.await_whole(), etcd.all_members()[0]
    etcd.cluster.stop()
    shutil.copytree(member["data_dir"], tmp_path / "backup")
    time.sleep(1.5)
    etcd.cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    assert etcd.await_whole() == before
    stamps = [Path(each["data_dir"]) / "stamp" for each in etcd.members()]
    eventually("new stamps", lambda: all(int(stamp.read_text()) > 1000 * (time.time() - 1) for stamp in stamps))
    etcd.cluster.stop()
    shutil.rmtree(member["data_dir"])
    (tmp_path / "backup").rename(member["data_dir"])
    etcd.cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    etcd.assert_nothing_lost()


def damage_last_entry(folder, part):
    """Flips one bit of the last entry in a member's write-ahead log."""
    with open(max(Path(folder).glob("member/wal/*.wal")), "r+b") as log:
        contents, frame = log.read(1 << 20), 0
        while word := struct.unpack_from("<Q", contents, frame)[0]:
            if contents.startswith(b"\x08\x02", frame + 8):
                last = frame
            frame += 8 + (word & (1 << 56) - 1) + (word >> 56 & 7)
        at = {"length": last + 1, "term": contents.index(b"\x08\x00\x10", last + 8) + 3}[part]
        log.seek(at)
        log.write(bytes([contents[at] ^ 0x40]))


@pytest.mark.parametrize("part", ["term", "database"])
def test_damage_to_the_member_with_the_longest_log_keeps_nobody_waiting(etcd, up, part):
    before, (*followers, leader) = etcd.await_whole(), etcd.leader_last()
    etcd.freeze_supervisor(*followers, leader)
    for follower in followers:
        kill_unnoticed(follower["pid"])
    assert not etcd.write([leader])  # only its own log gets the entry
    etcd.cluster.crash()
    if part == "database":
        with open(database_of(leader["data_dir"]), "r+b") as database:
            database.write(bytes(8192))
    else:
        damage_last_entry(leader["data_dir"], part)

    etcd.cluster = up(TINY, 1, tick_ms=0, ticks=10, stay=True)
    etcd.cluster.await_tick(9, "saved_tick")
    assert {name for name, identity in etcd.await_whole().items() if identity != before[name]} == {
        f"etcd-{leader['id']}"
    }
    etcd.assert_nothing_lost()


def test_a_member_that_etcd_would_start_with_its_log_cut_short_does_not_vote(etcd):
    damaged, lagging, leader = etcd.leader_last()
    etcd.freeze_supervisor(damaged, lagging, leader)
    kill_unnoticed(lagging["pid"])
    eventually("a write", lambda: etcd.write([leader]))
    freeze(leader["pid"])
    kill_unnoticed(damaged["pid"])
    # The entry now seems to reach into the file's zeros, which etcd takes for a torn write and discards.
    damage_last_entry(damaged["data_dir"], "length")
    etcd.cluster.up.send_signal(signal.SIGCONT)

    def waits():
        assert not etcd.write([damaged, lagging])
        return f"etcd {damaged['id']} cannot start from its data" in etcd.cluster.complaints()

    eventually("it to wait", waits)
    os.kill(leader["pid"], signal.SIGCONT)
    etcd.assert_nothing_lost()


@pytest.mark.parametrize("seed", range(int(os.environ.get("TICKGRID_ETCD_SEEDS", 2))))
def test_rejoining_survives_interruptions_and_second_failures(etcd, up, seed):
    dice = random.Random(seed)
    for _ in range(6):
        for _ in range(dice.randint(1, 3)):
            with suppress(ProcessLookupError, IndexError):
                os.kill(dice.choice(etcd.members())["pid"], signal.SIGKILL)
            time.sleep(dice.choice([0, 0.01, 0.03, 0.1, 0.4]) * dice.random())
        if dice.random() < 0.5:
            etcd.cluster.crash()
            etcd.cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
        eventually("a write", etcd.write)
    etcd.assert_nothing_lost()


def test_two_lost_disks_halt_etcd_until_one_is_found(etcd, up, tmp_path):
    *lost, _ = etcd.all_members()
    etcd.cluster.stop()
    for member in lost:
        shutil.move(member["data_dir"], tmp_path / f"lost-{member['id']}")
    etcd.cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    eventually("both to wait", lambda: etcd.cluster.complaints().count("waits until") == 2)
    assert not etcd.write()
    etcd.cluster.stop()

    shutil.rmtree(lost[0]["data_dir"])
    shutil.move(tmp_path / f"lost-{lost[0]['id']}", lost[0]["data_dir"])
    shutil.rmtree(tmp_path / f"lost-{lost[1]['id']}")
    etcd.cluster = up(TINY, 1, tick_ms=0, ticks=10, stay=True)
    etcd.assert_nothing_lost()
    etcd.cluster.await_tick(9, "saved_tick")
    assert [record["tick"] for record in eventually("its records", etcd.cluster.records)][0] == 5


def test_losing_every_disk_halts_the_run_and_spares_the_stores(etcd, up):
    members, stores = etcd.all_members(), [Path(store["data_dir"]) for store in etcd.cluster.processes("store")]
    eventually("witnesses", lambda: all((store / "witness").exists() for store in stores))
    etcd.cluster.stop()
    chunks = {chunk for store in stores for chunk in store.glob("checkpoint-*")}
    for member in members:
        shutil.rmtree(member["data_dir"])
    cluster = up(TINY, 1, tick_ms=0, ticks=10, stay=True)
    cluster.await_status("the loss to be noticed", lambda status: "etcd has lost" in status["reason"])
    assert not cluster.records()
    assert chunks and all(chunk.exists() for chunk in chunks)


def test_a_stamp_that_cannot_be_read_is_not_another_disk(etcd):
    members, pid = etcd.all_members(), etcd.cluster.up.pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    time.sleep(2)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    etcd.assert_nothing_lost()
    assert etcd.members() == members
