"""A gateway that has itself found two replicas to differ still takes orders."""

from machines import Machines
from test_threads import FAULTY, faulty_scenario


def test_a_gateway_that_has_raised_an_alarm_takes_a_stop(tmp_path, monkeypatch):
    monkeypatch.setattr("cluster.TICKGRID", FAULTY)
    cluster = Machines(faulty_scenario(tmp_path, uses_pid=True), 4, tmp_path, replicas=2, threads=1)
    try:
        cluster.start(*range(4), program=FAULTY)
        cluster.await_status("the alarm", lambda status: status["alarm"])
        replies = [cluster.gateway.request("POST", f"/v1/{order}") for order in ("pause", "stop")]
        assert [reply.status for reply in replies] == [200, 200], replies[-1].body
    finally:
        cluster.crash()
        cluster.forget_disks()
