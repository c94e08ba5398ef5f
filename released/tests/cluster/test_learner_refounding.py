"""One member of etcd is still rejoining when the power fails, and another loses its disk."""

import os
import shutil
import signal

import pytest
from cluster import eventually
from local_etcd import last_entry
from test_etcd_members import freeze
from test_etcd_rot import EARLY, add_input
from test_etcd_votes import await_seated
from test_forked_log import MemberClient, member_on, start_three

FREEZING_ETCD = """#!/bin/sh
[ "$1" = --version ] && exec etcd --version
kill -STOP $PPID
ln -s /proc/$$/stat {}
exec etcd "$@"
"""


@pytest.mark.parametrize("survivor_is_old", [False, True])
def test_etcd_is_founded_again_beside_a_learner_with_a_longer_log(machines, tmp_path, monkeypatch, survivor_is_old):
    cluster = start_three(machines, tmp_path, insecure=True)  # so that etcd is reached without its node
    add_input(cluster, EARLY)
    inputs = cluster.gateway.get("/v1/inputs").body
    *voters, learner = range(3)

    def status_of(number):
        return eventually("its status", lambda: MemberClient(cluster, number).call("maintenance/status"))

    def leads(number):
        status = status_of(number)
        return status.get("leader") == status["header"]["member_id"]

    def end_of_log(number):
        return last_entry(cluster.data(number) / "etcd")[0]

    cluster.kill(learner)
    shutil.rmtree(cluster.data(learner) / "etcd")
    # Its node is frozen as its member starts, so that it is not promoted.
    freezing_etcd, started = tmp_path / "etcd", tmp_path / "started"
    freezing_etcd.write_text(FREEZING_ETCD.format(started))
    freezing_etcd.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("TICKGRID_ETCD", str(freezing_etcd))
        cluster.start(learner)

    def has_caught_up():
        # A learner exits if the member that it asks first has not heard of it yet. Its node must then start it again.
        if started.exists() and ") Z " in started.read_text():
            started.unlink()
            cluster.nodes[learner].send_signal(signal.SIGCONT)
        return (MemberClient(cluster, learner).call("maintenance/status") or {}).get("isLearner")

    eventually("it to catch up", has_caught_up)
    if survivor_is_old:
        for number in voters:
            member = member_on(cluster, number)
            freeze(member["pid"])
            shutil.copytree(
                cluster.data(number) / "etcd/member",
                tmp_path / f"old-{number}",
                ignore=shutil.ignore_patterns("*.tmp", "*.new"),
            )
            os.kill(member["pid"], signal.SIGCONT)
        _, last = max(map(end_of_log, voters))
        eventually("a later entry", MemberClient(cluster, 0).write)
        eventually("the learner to commit it", lambda: int(status_of(learner)["raftIndex"]) > last)

    def leave_a_voter_behind():
        """It fails if the leader has given up before it was asked to write."""
        survivor, leader = sorted(voters, key=leads)
        member = member_on(cluster, survivor)
        freeze(member["pid"])
        MemberClient(cluster, leader).write()
        if end_of_log(learner) > end_of_log(survivor):
            return survivor, leader
        os.kill(member["pid"], signal.SIGCONT)
        eventually("a leader", MemberClient(cluster, survivor).write)

    tick = cluster.await_tick(0, "saved_tick")["saved_tick"]
    survivor, leader = eventually("the learner to be ahead", leave_a_voter_behind)
    cluster.crash()
    cluster.forget_disks()
    shutil.rmtree(cluster.data(leader) / "etcd")
    if survivor_is_old:
        shutil.rmtree(cluster.data(survivor) / "etcd/member")
        (tmp_path / f"old-{survivor}").rename(cluster.data(survivor) / "etcd/member")
    cluster.start(0, 1, 2, refound_etcd=True)
    cluster.vouch_for_log()
    cluster.await_tick(tick + 20, "saved_tick")
    assert cluster.gateway.get("/v1/inputs").body == inputs
    await_seated(cluster.data(number) / "etcd" for number in range(3))
