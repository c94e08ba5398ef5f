"""See journal/bugs/bug-reboot-hides-a-wrong-tick.md."""

import signal
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import eventually
from harness import golden
from harness.gateway import UNREACHABLE
from harness.local import send_signal
from test_replicas import await_protection, pid_of
from test_threads import FAULTY, faulty_scenario


def test_a_wrong_tick_raises_the_alarm_though_the_power_fails_at_once(up, tmp_path):
    scenario = faulty_scenario(tmp_path, ticks=100_000)
    options = {"replicas": 2, "lead": 0, "program": FAULTY}
    cluster = up(scenario, 2, environment={"FLIP_FOLDER": str(tmp_path)}, **options)
    await_protection(cluster, 1)
    first = cluster.await_tick(10)["tick"]
    sound, spoiled = pid_of(cluster, 0), pid_of(cluster, 1)
    memory = Path(f"/proc/{cluster.processes('gateway')[0]['pid']}/fd/4").resolve()

    # One replica steps the ticks that are sealed already. `up` is frozen too, and so can sync nothing.
    send_signal([cluster.up.pid, sound, *(each["pid"] for each in cluster.processes("coordinator"))], signal.SIGSTOP)
    (tmp_path / str(spoiled)).touch()
    last = cluster.await_status("the leader to be missed", lambda status: status["leader"] is None)["tick"]
    seen = cluster.stream(last, first)[-1]
    cluster.crash()
    memory.unlink()
    expected = golden.reference(scenario, "--ticks", last + 1, program=FAULTY)[-1]
    if seen["digest"] == expected["digest"]:
        pytest.skip("no wrong tick was published in time")

    cluster = up(scenario, 2, **options)

    def has_verdict():
        with suppress(*UNREACHABLE):
            reply = cluster.gateway.request("GET", "/v1/status")
            return reply.status == 200 and (reply.json()["tick"] or 0) > last + 30
        return cluster.up.poll() is not None

    eventually("the run to end or go on", has_verdict)
    assert "published twice" in cluster.complaints(), "no alarm tells of the wrong tick"
