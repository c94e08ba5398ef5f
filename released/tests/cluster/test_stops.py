"""A stop ends a run that can save no more, and is confirmed only while the saved tick has its copies."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from cluster import Cluster
from hotspot import steady_fire
from machines import Machines, machine_name
from snapshots import take_snapshot
from test_threads import FAULTY, faulty_scenario


def test_a_stop_after_an_alarm_ends_the_nodes(
    machines: Callable[..., Machines], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("cluster.TICKGRID", FAULTY)
    cluster = machines(faulty_scenario(tmp_path, uses_pid=True), 4, replicas=2, threads=1)
    cluster.start(*range(4), program=FAULTY)
    cluster.await_status("the alarm", lambda status: status["alarm"])
    cluster.gateway.post("/v1/stop")
    assert [node.wait(20) for node in cluster.nodes.values()] == [3] * 4


SUDDEN_FIRE = """
model = "hotspot"
seed = 1
ticks = 100000
[hotspot]
ember_rate = 20000
ember_reach = 8000
[[hotspot.spots]]
rounds = 1
keys = [[0, 1048576, 1048576, 150, 0], [29, 1048576, 1048576, 150, 0], [30, 1048576, 1048576, 2000, 0]]
"""


def test_a_stop_ends_a_run_that_has_no_room_to_replay(up: Callable[..., Cluster], tmp_path: Path) -> None:
    """Where the last overflow falls depends on timing, so only some runs have ticks that cannot be replayed."""
    (tmp_path / "fire.toml").write_text(SUDDEN_FIRE)
    cluster = up(tmp_path / "fire.toml", 2, tick_ms=100, worker_memory="64MiB")
    cluster.await_status("a halt for memory", lambda now: now["reason"].startswith("out of memory"))
    cluster.scale(8)
    cluster.await_status("the next halt", lambda now: "and has 8" in now["reason"] and now["tick"] >= 40)
    time.sleep(2)
    assert cluster.gateway.request("POST", "/v1/stop", "").status == 200
    assert cluster.up.wait(5) == 0


def test_a_stop_is_not_confirmed_while_a_chunk_has_no_copy(machines: Callable[..., Machines], tmp_path: Path) -> None:
    bare = ",".join(map(machine_name, [0, 1, 2, 10]))
    idle = ",".join(map(machine_name, range(10)))
    cluster = machines(
        steady_fire(ticks=1_000_000).write(tmp_path), 11, tick_ms=20, threads=1, no_store=bare, no_workers=idle
    )
    cluster.start(*range(11))
    cluster.await_status("every store", lambda now: now["store_count"] == 7 and now["tick"])
    tick = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_status("all copies", lambda now: now["saved_tick"] == tick and now["missing_copies"] == 0)
    take_snapshot(tmp_path / "snapshot", "--cluster", cluster.cluster)
    chunk = next((tmp_path / "snapshot").glob("*/*.chunk")).name
    lost = {10} | {number for number in range(3, 10) if (cluster.data(number) / "store" / chunk).exists()}
    cluster.kill(*lost)
    cluster.await_status("a chunk without a copy", lambda now: "has no copy" in now["reason"])
    with ThreadPoolExecutor() as pool:
        stop = pool.submit(cluster.order, "stop")
        is_confirmed = bool(wait([stop], timeout=5).done)
        cluster.start(*lost)
        assert not is_confirmed and int(stop.result().split()[-1]) == tick
