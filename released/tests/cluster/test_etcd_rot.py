"""Bits flip in the databases of etcd's members. No answer changes, and the damaged members are named and rebuilt."""

import time
import base64
import mmap
import os
import re
import signal
from contextlib import contextmanager

import pytest
from cluster import assert_published, eventually, tickgrid
from harness import golden
from harness.gateway import Gateway
from hotspot import spot, steady_fire
from local_etcd import await_seated, database_of, flip_a_bit_after
from test_etcd_members import Etcd, call, encode, freeze

# Each input has a marker, after which comes its radius. A flipped bit there leaves the input valid.
EARLY, LATE = b"606060,", b"707070,"
KEEPS_ITS_DATA = re.compile(r"etcd (\d) .*keeps its data")


def within(seconds, probe):
    """Waits for something that need not happen, and returns whether it did."""
    deadline = time.monotonic() + seconds
    while not (has_happened := probe()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return has_happened


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=20).write(tmp_path)


def add_input(cluster, marker):
    cluster.gateway.add_input({"spot": spot((0, 5000, int(marker[:-1]), 20, 0))}, key=marker.decode()[:2])


def pause(cluster):
    """So that the log stays as it is. Returns the inputs."""
    tick = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_tick(tick, "saved_tick")
    return cluster.gateway.get("/v1/inputs").body


def rot(folder, marker, offset=0):
    eventually("the value to reach the database", lambda: flip_a_bit_after(folder, marker, offset))


def keep_rotting(folder, marker, until):
    """For a running member, which may be moving the value to another page. Its successor's database is spared."""
    eventually("the value to reach the database", lambda: marker in database_of(folder).read_bytes())
    with open(database_of(folder), "r+b") as file:

        def rot_every_copy():
            with mmap.mmap(file.fileno(), 0) as database:
                while (start := database.find(marker + b"2")) >= 0:
                    database[start + len(marker)] = ord("3")
            return until()

        eventually("the damage to show", rot_every_copy)


def values_in(member, folder):
    found = call(member, "kv/range", key=encode(f"{folder}/"), range_end=encode(f"{folder}0")) or {}
    return b"".join(base64.b64decode(pair.get("value", "")) for pair in found.get("kvs", []))


@contextmanager
def frozen(*pids):
    for pid in pids:
        freeze(pid)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def assert_goes_on_rightly(cluster, scenario, inputs):
    cluster.gateway.post("/v1/resume")
    assert cluster.gateway.get("/v1/inputs").body == inputs
    last = cluster.await_tick(0)["tick"] + 30
    log = cluster.folder / "inputs"
    log.write_bytes(inputs)
    assert_published(cluster.stream(last), golden.reference(scenario, "--ticks", last + 1, "--inputs", log))


def restart_readers_of_the_log(cluster):
    """The new processes know only what the present leader has read from etcd."""
    for process in cluster.processes("worker") + cluster.processes("gateway"):
        os.kill(process["pid"], signal.SIGKILL)


def await_rebuilt(etcd, before, members):
    names = {f"etcd-{member['id']}" for member in members}
    eventually("new identities", lambda: not {before[name] for name in names} & set(etcd.await_whole().values()))
    assert {name for name, identity in etcd.await_whole().items() if identity != before[name]} == names
    etcd.cluster.await_status("no damage", lambda status: status["leader"] is not None and not damaged(status))
    result = tickgrid("verify", "--dir", etcd.cluster.run_dir)
    assert result.returncode == 0, result.stdout


def damaged(status):
    return set(status["damaged_etcd_members"])


def coordinators_logs(cluster):
    return "".join(log.read_text() for log in cluster.run_dir.glob("logs/coordinator-*.log"))


@pytest.fixture
def paused(up, endless):
    cluster = up(endless, 1, tick_ms=20)
    cluster.await_tick(0)
    add_input(cluster, EARLY)
    cluster.inputs = pause(cluster)
    return cluster


def replace_leader_until_named(cluster, addresses):
    """One takeover must be enough. Returns the coordinator that is left."""
    leading = cluster.await_status("a leader", lambda status: status["leader"] is not None)["leader"]
    heir, leader = sorted(cluster.processes("coordinator"), key=lambda process: process["id"] == leading)
    os.kill(leader["pid"], signal.SIGKILL)
    cluster.await_status("both to be named", lambda now: now["leader"] == heir["id"] and damaged(now) == addresses)
    return heir


def test_two_members_with_damage_in_different_keys_are_read_around_named_and_rebuilt(up, endless):
    cluster = up(endless, 1, tick_ms=5)
    cluster.await_tick(0)
    add_input(cluster, EARLY)
    etcd = Etcd(cluster)
    # The sound member is not Raft's leader, whose database a new member would be sent.
    before, (sound, second, first) = etcd.await_whole(), etcd.leader_last()
    eventually("the input to be in a base image", lambda: EARLY in values_in(first, "/tickgrid/base"))
    add_input(cluster, LATE)
    inputs = pause(cluster)

    etcd.freeze_supervisor(sound, second, first)  # so that nothing is repaired yet
    for member, marker in [(first, EARLY), (second, LATE)]:
        keep_rotting(member["data_dir"], marker, lambda: marker + b"3" in values_in(member, "/tickgrid"))
    addresses = {first["address"], second["address"]}
    leader = replace_leader_until_named(cluster, addresses)

    def metrics():
        return cluster.gateway.get("/metrics").body + Gateway(f"http://{leader['metrics']}").get("/metrics").body

    for address in addresses:
        gauge = f'etcd_member_damaged{{member="{address}"}} 1'.encode()
        eventually("both gauges", lambda: metrics().count(gauge) == 2)
        eventually("a line in the log", lambda: f"etcd at {address} has no sound copy" in coordinators_logs(cluster))
    restart_readers_of_the_log(cluster)
    cluster.up.send_signal(signal.SIGCONT)

    await_rebuilt(etcd, before, [first, second])
    assert_goes_on_rightly(cluster, endless, inputs)


def read_head(member, revision=0):
    pairs = (call(member, "kv/range", key=encode("/tickgrid/head"), revision=revision) or {}).get("kvs")
    return pairs and pairs[0] | {name: base64.b64decode(pairs[0][name]) for name in ("key", "value")}


def rot_the_head(member, part, revision=0):
    """Flips a bit in the head's key or value, by default in its last revision. Returns whether it is now served so."""
    if not (head := read_head(member, revision)):
        return False
    if head["key"] != b"/tickgrid/head" or not head["value"][-1:].isascii():
        return True
    pattern = head["key"] + b".{1,16}" + re.escape(head["value"])
    if record := re.search(pattern, database_of(member["data_dir"]).read_bytes(), re.S):
        offset = -1 if part == "value" else len("/tickgrid/") - len(record[0])
        flip_a_bit_after(member["data_dir"], record[0], offset, bit=7)
    return False


@pytest.mark.parametrize("part", ["value", "key"])
def test_a_member_whose_head_rots_is_outvoted_and_rebuilt(paused, endless, part):
    etcd = Etcd(paused)
    before, member = etcd.await_whole(), etcd.all_members()[0]
    with frozen(paused.up.pid):
        with frozen(*(process["pid"] for process in paused.processes("coordinator"))):
            etcd.await_whole()  # so that no write of theirs is still on its way
            eventually("the head to rot", lambda: rot_the_head(member, part))
            if part == "key":
                # When it starts again, the member has an earlier head, with a good checksum. If that were the one
                # before the last, a leader that repeats its last write would mend it.
                previous = int(eventually("the head", lambda: read_head(member))["mod_revision"]) - 1
                eventually("the head before it to rot", lambda: rot_the_head(member, part, previous))
                os.kill(member["pid"], signal.SIGKILL)
        if part == "value":
            paused.await_status("it to be named", lambda status: damaged(status) == {member["address"]})
    await_rebuilt(etcd, before, [member])
    assert_goes_on_rightly(paused, endless, paused.inputs)
    assert "fatal" not in coordinators_logs(paused)


def test_damage_to_every_copy_halts_the_run_until_one_is_restored(paused, up, endless):
    etcd = Etcd(paused)
    before, members = etcd.await_whole(), etcd.all_members()
    eventually("the databases", lambda: all(EARLY in database_of(each["data_dir"]).read_bytes() for each in members))
    paused.stop()
    for member in members:
        rot(member["data_dir"], EARLY)
    result = tickgrid("verify", "--dir", paused.run_dir)
    assert result.returncode == 1 and result.stdout.count("damaged: etcd member") == 3

    etcd.cluster = cluster = up(endless, 1, tick_ms=20)
    status = cluster.await_status("a halt", lambda status: len(damaged(status)) == 3)
    assert status["state"] == "halted" and "too few sound members" in status["reason"]
    assert cluster.gateway.request("GET", "/v1/inputs").status == 503
    eventually("each member to keep its data", lambda: len(set(KEEPS_ITS_DATA.findall(cluster.complaints()))) == 3)
    assert etcd.await_whole() == before and "fatal" not in coordinators_logs(cluster)

    *lost, restored = etcd.all_members()
    with frozen(restored["pid"]):
        rot(restored["data_dir"], EARLY)
    await_rebuilt(etcd, before, lost)
    assert_goes_on_rightly(cluster, endless, paused.inputs)


def test_verify_names_a_damaged_member_and_mends_nothing(paused):
    folder = paused.run_dir / "etcd" / "1"
    eventually("the database", lambda: EARLY in database_of(folder).read_bytes())
    paused.stop()
    rot(folder, EARLY)
    for _ in range(2):
        result = tickgrid("verify", "--dir", paused.run_dir)
        assert result.returncode == 1 and result.stdout.count("damaged: ") == 1
        assert "damaged: etcd member 1 at" in result.stdout and "add up to the published digest" in result.stdout


def test_a_node_rebuilds_its_damaged_member(machines, endless):
    cluster = machines(endless, 3, tick_ms=20)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(0)
    add_input(cluster, EARLY)
    inputs = pause(cluster)
    folder = cluster.data(1) / "etcd"
    keep_rotting(folder, EARLY, lambda: "no sound copy" in cluster.said(1))
    eventually(
        "it to rejoin", lambda: re.search("no sound copy.*gives up its data.*votes again", cluster.said(1), re.S)
    )
    # A learner whose first start fails leaves a copy too.
    assert any(EARLY + b"3" in copy.read_bytes() for copy in folder.glob("set-aside-*/snap/db"))
    assert not any("gives up" in cluster.said(number) for number in (0, 2))
    report = cluster.order("verify", "--data", cluster.data(1))
    assert "not checked" not in report
    assert_goes_on_rightly(cluster, endless, inputs)
