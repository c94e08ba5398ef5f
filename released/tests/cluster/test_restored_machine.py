"""A machine that is restored together with its memory cannot tell that its etcd disk is old. The others may."""

import json
import os
import shutil
import signal
import struct
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from cluster import eventually
from harness.local import listed_processes
from hotspot import steady_fire
from local_etcd import await_caught_up
from machines import machine_name
from test_etcd_rot import EARLY, add_input
from test_etcd_votes import await_seated
from test_trusted_log import await_stores

RESTORED, NEWEST, LAGGING = 0, 1, 2
LONGEST_ALONE_S = 60


def memory_of(number):
    return {path: path.read_bytes() for path in Path("/dev/shm").glob(f"tickgrid-*-{machine_name(number)}")}


def take_snapshot(cluster):
    """Of a machine whose `node` is not running. Returns the function that restores it."""
    copy, memory = cluster.folder / "snapshot", memory_of(RESTORED)
    shutil.copytree(cluster.data(RESTORED), copy, ignore=shutil.ignore_patterns("*.tmp"))

    def restore():
        shutil.rmtree(cluster.data(RESTORED))
        copy.rename(cluster.data(RESTORED))
        for path, contents in memory.items():
            path.write_bytes(contents)

    return restore


def heard_of_restored():
    """The index that the lagging machine remembers. Its own stamp and position come first, and then a term."""
    (memory,) = memory_of(LAGGING).values()
    return struct.unpack_from("4Qq", memory.ljust(40, b"\0"))[4]


def await_heard_anew():
    for _ in range(2):
        before = heard_of_restored()
        eventually("the machines to hear each other", lambda: heard_of_restored() > before)


@contextmanager
def only_answering(cluster, number):
    """Its `node` runs meanwhile as after a reboot. It remembers nobody, and its member waits for all the others."""
    memory = memory_of(number)
    cluster.forget_disks(number)
    cluster.start(number)
    yield
    cluster.kill(number)
    for path, contents in memory.items():
        path.write_bytes(contents)


@pytest.mark.parametrize("first, second", [(RESTORED, LAGGING), (LAGGING, RESTORED)])
def test_the_run_resumes_once_the_newest_disk_is_back(machines, tmp_path, first, second):
    cluster = machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(20, "saved_tick")
    cluster.crash()
    restore = take_snapshot(cluster)

    cluster.start(0, 1, 2)
    tick = cluster.await_status("it runs", lambda status: status["state"] == "running" and status["tick"])["tick"]
    cluster.await_tick(tick + 20, "saved_tick")
    await_heard_anew()
    await_stores(cluster, range(3))
    cluster.kill(LAGGING)
    add_input(cluster, EARLY)
    tick = cluster.await_tick(cluster.await_tick(0)["tick"] + 20, "saved_tick")["tick"]
    inputs = cluster.gateway.get("/v1/inputs").body
    cluster.crash()

    restore()
    (cluster.data(first) / "processes.json").unlink()
    (cluster.folder / f"node-{first}.log").unlink()
    cluster.start(first)
    eventually("its member to wait", lambda: "hears no majority" in cluster.said(first))
    with only_answering(cluster, NEWEST):
        eventually("its member to run", lambda: listed_processes(cluster.data(first), "etcd"))
    assert "has been restored" not in cluster.said(RESTORED)
    cluster.start(second)
    eventually("it to be noticed", lambda: "so its machine has been restored" in cluster.said(RESTORED))
    cluster.start(NEWEST)
    cluster.await_tick(tick + 20, "saved_tick")
    assert cluster.gateway.get("/v1/inputs").body == inputs


def test_a_member_that_remembers_too_much_joins_the_others_quorum(machines, tmp_path):
    """So it is with the last machine to start after all were put back from one backup, without a reboot."""
    cluster = machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    await_heard_anew()
    cluster.kill(LAGGING)
    (memory,) = memory_of(LAGGING)
    too_much = 10**9
    with memory.open("r+b") as file:
        file.seek(struct.calcsize("4Q"))
        file.write(struct.pack("q", too_much))

    cluster.start(LAGGING)
    eventually("its member to serve, and to hear better", lambda: heard_of_restored() < too_much)


def test_the_newest_member_keeps_its_log_from_a_quorum_that_formed_while_it_was_frozen(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    folders = {number: cluster.data(number) / "etcd" for number in (RESTORED, LAGGING)}
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    tick = cluster.await_tick(20, "saved_tick")["tick"]
    cluster.crash()
    for number, folder in folders.items():
        shutil.copytree(folder, tmp_path / f"old-{number}", ignore=shutil.ignore_patterns("*.tmp"))
    cluster.start(0, 1, 2)
    cluster.await_tick(tick + 100, "saved_tick")
    await_heard_anew()
    await_caught_up(cluster.data(NEWEST) / "etcd", folders.values())

    roles = json.loads((cluster.data(NEWEST) / "processes.json").read_text())
    frozen = [cluster.nodes[NEWEST].pid, *(role["pid"] for role in roles)]
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
    cluster.kill(*folders)
    for number, folder in folders.items():
        folder.rename(tmp_path / f"new-{number}")
        (tmp_path / f"old-{number}").rename(folder)
    cluster.forget_disks(*folders)  # Or each might find the other restored, and wait for the frozen one.
    cluster.start(*folders, trust_etcd_disk=True)  # by mistake
    cluster.await_status("the loss to be noticed", lambda status: "etcd has lost" in status["reason"])
    for pid in frozen:
        os.kill(pid, signal.SIGCONT)
    eventually("it to stay out", lambda: "stays out" in cluster.said(NEWEST))


def test_a_member_that_has_long_been_alone_compares_its_log_before_it_meets_the_others(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tick_ms=20)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    tick = cluster.await_tick(0)["tick"]
    cluster.kill(1, 2)
    time.sleep(LONGEST_ALONE_S)
    eventually("it to stop", lambda: "has long heard no majority" in cluster.said(0))
    cluster.start(1, 2)
    cluster.await_status("it to be back", lambda status: status["state"] == "running" and (status["tick"] or 0) > tick)
    await_stores(cluster, range(3))  # or a new leader would wait for the third
    cluster.kill(2)
    add_input(cluster, EARLY)
