"""The member with the newest log that is left can lose that log, or be kept from founding etcd again."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from cluster import eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import listed_processes
from hotspot import steady_fire
from machines import Machines
from test_etcd_members import encode, freeze
from test_etcd_refounding import last_entry
from test_etcd_rot import EARLY, add_input
from test_etcd_votes import await_seated
from test_restored_machine import LAGGING, NEWEST, RESTORED, take_snapshot
from test_restored_while_away import says_within

# Raft's leader keeps the 5,000 entries before its last snapshot, and takes one after every 2,000.
WRITES_OF_SOME_MINUTES = 7500


@pytest.fixture
def cluster(tmp_path):
    """It is insecure, so that a test can write to etcd."""
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    machines = Machines(scenario, 3, tmp_path, tick_ms=20, checkpoint_every=0.2, insecure=True)
    try:
        machines.start(0, 1, 2)
        await_seated(machines.data(number) / "etcd" for number in range(3))
        machines.await_tick(20, "saved_tick")
        yield machines
    finally:
        machines.crash()
        machines.forget_disks()


def member_on(cluster, number):
    return eventually("its member", lambda: listed_processes(cluster.data(number), "etcd"))[0]


def start_members(cluster, *numbers):
    for number in numbers:
        (cluster.data(number) / "processes.json").unlink()
    cluster.start(*numbers)
    return [member_on(cluster, number) for number in numbers]


def call(member, path, **request):
    """etcd's answer, or None."""
    with suppress(*UNREACHABLE):
        reply = Gateway(f"http://{member['address']}", patience_s=2).request("POST", f"/v3/{path}", json.dumps(request))
        return reply.json() if reply.status == 200 else None


def write(member):
    return call(member, "kv/put", key=encode("test"))


def within(seconds, probe):
    """Waits for something that need not happen."""
    deadline = time.monotonic() + seconds
    eventually("the time to pass", lambda: probe() or time.monotonic() > deadline)


def status_of(member):
    return eventually("its status", lambda: call(member, "maintenance/status"))


@pytest.mark.xfail(strict=False, reason="the leader's database arrives before the supervisor has compared the logs")
def test_the_newest_log_outlasts_an_old_quorum_that_it_meets_soon_after_its_start(cluster):
    cluster.crash()
    restore = take_snapshot(cluster)
    cluster.start(RESTORED, NEWEST)
    cluster.await_status("it to ask", lambda status: "`tickgrid trust-log`" in status["reason"])
    cluster.order("trust-log")
    add_input(cluster, EARLY)
    tick = cluster.await_tick(cluster.await_tick(0)["tick"] + 20, "saved_tick")["saved_tick"]
    inputs = cluster.gateway.get("/v1/inputs").body
    cluster.crash()

    restore()
    old = start_members(cluster, RESTORED, LAGGING)
    eventually("their quorum", lambda: write(old[0]))
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(write, [old[0]] * WRITES_OF_SOME_MINUTES))

    # The newest machine starts while it cannot reach the others. Then Raft gets through before the nodes do.
    nodes = [node.pid for node in cluster.nodes.values()]
    for pid in nodes + [member["pid"] for member in old]:
        freeze(pid)
    newest = member_on(cluster, NEWEST)
    cluster.start(NEWEST)
    within(5, lambda: call(newest, "maintenance/status"))
    for member in old:
        os.kill(member["pid"], signal.SIGCONT)
    within(8, lambda: write(newest))
    cluster.crash()

    for number in (RESTORED, LAGGING):
        shutil.rmtree(cluster.data(number) / "etcd")
    cluster.start(0, 1, 2, refound_etcd=True)
    status = cluster.await_status(
        "a verdict", lambda status: "etcd has lost" in status["reason"] or (status["saved_tick"] or 0) > tick
    )
    assert "etcd has lost" not in status["reason"]
    assert cluster.gateway.get("/v1/inputs").body == inputs


@pytest.mark.xfail(strict=False, reason="for all that the survivor knows, the learner has just been given its vote")
def test_etcd_is_founded_again_beside_a_learner_with_a_longer_log(cluster):
    learner, *voters = range(3)
    before = member_on(cluster, learner)
    cluster.kill(learner)
    eventually("its member to go", lambda: not call(before, "maintenance/status"))
    shutil.rmtree(cluster.data(learner) / "etcd")
    (joining,) = start_members(cluster, learner)
    freeze(cluster.nodes[learner].pid)  # so that it is not promoted
    eventually("it to catch up", lambda: status_of(joining).get("isLearner"))

    def leads(number):
        status = status_of(member_on(cluster, number))
        return status.get("leader") == status["header"]["member_id"]

    survivor, leader = sorted(voters, key=leads)
    tick = cluster.await_tick(0, "saved_tick")["saved_tick"]
    freeze(member_on(cluster, survivor)["pid"])
    write(member_on(cluster, leader))
    cluster.crash()
    cluster.forget_disks()
    assert last_entry(cluster.data(learner) / "etcd")[0] > last_entry(cluster.data(survivor) / "etcd")[0]

    shutil.rmtree(cluster.data(leader) / "etcd")
    cluster.start(0, 1, 2, refound_etcd=True)
    assert says_within(cluster, 10, lambda status: (status.get("saved_tick") or 0) > tick + 20)
