"""A snapshot that was taken while another machine was down lacks nothing that this machine has heard of."""

import time
from contextlib import suppress

import pytest
from harness.gateway import UNREACHABLE
from test_etcd_votes import await_seated
from test_restored_machine import LAGGING, NEWEST, RESTORED, take_snapshot


def says_within(machines, seconds, holds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(*UNREACHABLE):
            if holds(machines.gateway.request("GET", "/v1/status").json()):
                return True
        time.sleep(0.1)
    return False


@pytest.mark.xfail(
    shows="assert says_within",
    strict=False,
    reason="the old member and the one that lagged make a quorum, and outvote the newest",
)
def test_the_run_resumes_once_the_newest_disk_is_back(three_machines):
    cluster = three_machines
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    tick = cluster.await_tick(20, "saved_tick")["tick"]
    cluster.crash()
    restore = take_snapshot(cluster)

    cluster.start(RESTORED, NEWEST)
    cluster.await_status("it to ask", lambda status: "`tickgrid trust-log`" in status["reason"])
    cluster.order("trust-log")
    tick = cluster.await_tick(tick + 300, "saved_tick")["tick"]
    cluster.crash()

    restore()
    cluster.start(RESTORED, LAGGING)
    says_within(cluster, 15, lambda status: status.get("leader") is not None)
    cluster.start(NEWEST)
    assert says_within(cluster, 20, lambda status: (status.get("saved_tick") or 0) > tick + 20)
