"""What a change of the leader, or of etcd's, costs though a quorum is there."""

import signal
import time

import pytest
from cluster import eventually
from harness.gateway import leads_etcd
from harness.local import frozen, send_signal
from showing import disc, known, within


@pytest.mark.parametrize("after_s", [0.01, 0.02, 0.03])
@known("assert within", "K19: a member that starts serves nobody until etcd repeats its announcement")
def test_ticks_go_on_if_a_member_is_lost_just_after_another_has_started(start, tmp_path, after_s):
    def pids():
        return {one["id"]: one["pid"] for one in cluster.processes("etcd")}

    cluster = start(disc(tmp_path, (0, 20)), 1)
    cluster.await_tick(3)
    leader = eventually(
        "etcd's leader", lambda: [one for one in cluster.processes("etcd") if leads_etcd(one["metrics"])]
    )[0]
    follower = (leader["id"] + 1) % 3
    old = pids()[follower]
    send_signal([old], signal.SIGKILL)
    eventually("its start", lambda: pids().get(follower) not in (None, 0, old))
    time.sleep(after_s)  # The window is a few milliseconds of etcd's own, which no failpoint reaches.
    with frozen([leader["pid"]]):
        beyond = cluster.await_tick(0)["runnable_tick"]
        assert within(4, lambda: cluster.gateway.status()["tick"] > beyond)


@known("assert age_s >= 6", "K143: the log has no dates, and nobody else remembers")
def test_the_saved_ticks_age_outlives_the_leader_and_the_gateway(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 20)), 1, checkpoint_every=3600)
    cluster.await_tick(0)
    cluster.gateway.post("/v1/save")
    cluster.await_status("an old saved tick", lambda now: (now["saved_age_s"] or 0) > 7)
    old = {one["pid"] for role in ("coordinator", "gateway") for one in cluster.processes(role)}
    send_signal(old, signal.SIGKILL)
    eventually("new processes", lambda: not old & {one["pid"] for one in cluster.processes()})
    age_s = cluster.await_status("a leader", lambda now: now["state"] == "running")["saved_age_s"] or 0
    assert age_s >= 6
