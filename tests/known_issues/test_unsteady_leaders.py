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
