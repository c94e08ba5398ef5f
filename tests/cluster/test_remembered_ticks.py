"""A gateway compares what it has published with the log, even after its `node` has restarted."""

import json
import struct
from contextlib import suppress

from cluster import TIMEOUT_S, eventually
from harness.gateway import UNREACHABLE
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS

MARK = struct.Struct("qQQQ")  # a PublishedMark


def test_a_wrong_tick_raises_the_alarm_though_the_gateways_node_has_restarted(machines, tmp_path):
    cluster = machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, tick_ms=50, gateways=machine_name(0))
    cluster.start(0, 1, 2)
    run = int(cluster.await_tick(2, "saved_tick")["run"], 16)
    tick = cluster.gateway.post("/v1/pause").json()["tick"] + 1
    processes = json.loads((cluster.data(0) / "processes.json").read_text())
    (gateway,) = (process["pid"] for process in processes if process["role"] == "gateway")
    with open(f"/proc/{gateway}/fd/4", "r+b") as memory:  # As if a replica had reported that tick wrongly.
        memory.seek(tick % 4096 * MARK.size)
        memory.write(MARK.pack(tick, 1, run, 0))
    cluster.kill(0)
    cluster.start(0)
    cluster.await_status("a leader", lambda status: status["leader"] is not None)
    cluster.order("resume")
    assert f"tick {tick} published twice" in cluster.await_status("the alarm", lambda status: status["alarm"])["alarm"]


def test_a_wrong_tick_raises_the_alarm_though_the_gateways_machine_has_lost_its_power(machines, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=50, gateways=machine_name(0), replicas=2)
    cluster.start(0, 1, 2)
    run = int(cluster.await_tick(2, "saved_tick")["run"], 16)
    tick = cluster.gateway.post("/v1/pause").json()["tick"] + 1
    processes = json.loads((cluster.data(0) / "processes.json").read_text())
    (gateway,) = (process["pid"] for process in processes if process["role"] == "gateway")
    with open(f"/proc/{gateway}/fd/4", "r+b") as memory:
        memory.seek(tick % 4096 * MARK.size)
        memory.write(MARK.pack(tick, 1, run, 0))

    def is_synced():
        with suppress(FileNotFoundError):
            return MARK.pack(tick, 1, run, 0) in (cluster.data(0) / "published.synced").read_bytes()

    eventually("the mark to reach the disk", is_synced)
    cluster.kill(0)
    cluster.forget_disks(0)
    cluster.start(0)
    cluster.await_status("a leader", lambda status: status["leader"] is not None)
    cluster.order("resume")
    assert f"tick {tick} published twice" in cluster.await_status("the alarm", lambda status: status["alarm"])["alarm"]


def test_a_wrong_tick_raises_the_alarm_though_up_has_restarted(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=50)
    run = int(cluster.await_tick(2)["run"], 16)
    tick = cluster.gateway.post("/v1/pause").json()["tick"] + 1
    with open(f"/proc/{cluster.processes('gateway')[0]['pid']}/fd/4", "r+b") as memory:
        memory.seek(tick % 4096 * MARK.size)
        memory.write(MARK.pack(tick, 1, run, 0))
    cluster.crash()
    cluster = up(scenario, 1, tick_ms=50, ticks=tick + 100)

    def is_resumed():
        """At the alarm `up` exits, which may be before a client has heard anything."""
        with suppress(*UNREACHABLE):
            return cluster.up.poll() is not None or cluster.gateway.request("POST", "/v1/resume").status == 200

    eventually("the run to go on", is_resumed)
    assert cluster.up.wait(TIMEOUT_S) == 1 and f"tick {tick} published twice" in cluster.complaints()
