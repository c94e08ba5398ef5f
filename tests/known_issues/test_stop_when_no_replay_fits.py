"""A stop that is acknowledged, and never happens. journal/bug-stop-when-no-replay-fits.md says why."""

import time

import pytest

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


@pytest.mark.xfail(strict=False, reason="a stop gives up on room only if the tick after the saved one has overflowed")
def test_a_stop_ends_a_run_that_has_no_room_to_replay(start):
    """Where the last overflow falls depends on timing, so this shows the bug in some runs only."""
    cluster = start(SUDDEN_FIRE, 2, tick_ms=100, worker_memory="64MiB")
    cluster.await_status("a halt for memory", lambda now: now["reason"].startswith("out of memory"))
    cluster.scale(8)
    cluster.await_status("the next halt", lambda now: "and has 8" in now["reason"] and now["tick"] >= 40)
    time.sleep(2)
    assert cluster.gateway.request("POST", "/v1/stop", "").status == 200
    assert cluster.up.wait(5) == 0
