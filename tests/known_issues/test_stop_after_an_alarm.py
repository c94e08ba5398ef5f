"""An alarm forbids the save that a stop waits for."""

import pytest
from machines import Machines
from test_threads import FAULTY, faulty_scenario


@pytest.mark.xfail(strict=False, reason="a node exits only once the last tick is saved")
def test_a_stop_after_an_alarm_ends_the_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr("cluster.TICKGRID", FAULTY)
    cluster = Machines(faulty_scenario(tmp_path, uses_pid=True), 4, tmp_path, replicas=2, threads=1)
    try:
        cluster.start(*range(4), program=FAULTY)
        cluster.await_status("the alarm", lambda status: status["alarm"])
        cluster.gateway.post("/v1/stop")
        for node in cluster.nodes.values():
            node.wait(20)
    finally:
        cluster.crash()
        cluster.forget_disks()
