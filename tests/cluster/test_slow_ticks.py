"""Runs that keep step with the clock. With an hour for each tick, whatever waited for the next would time out."""

import io
import re
import signal

import numpy as np
import pytest
import tickgrid as client
from cluster import TIMEOUT_S
from hotspot import spot, steady_fire

HOUR_MS = 3_600_000


def start_slowly(up, tmp_path, workers=1, **options):
    cluster = up(steady_fire(1000, radius=40).write(tmp_path), workers, **options)
    cluster.await_tick(0)
    return cluster


def test_the_tick_is_saved_before_the_next_comes(up, tmp_path):
    cluster = start_slowly(up, tmp_path, tick_ms=HOUR_MS, checkpoint_every=0.2)
    assert cluster.await_tick(0, "saved_tick")["tick"] == 0


def test_sigterm_saves_the_tick_and_the_run_goes_on_from_it(up, tmp_path):
    """A restart brings no tick forward, so it takes a shorter period to go on."""
    for _ in range(2):
        cluster = start_slowly(up, tmp_path, tick_ms=HOUR_MS, checkpoint_every=0)
        assert cluster.await_state("running")["tick"] == 0
        assert cluster.gateway.post("/v1/inputs", {"spot": spot((0, 500, 500, 9, 0))}).json()["tick"] == 2
        cluster.up.send_signal(signal.SIGTERM)
        assert cluster.up.wait(TIMEOUT_S) == 128 + signal.SIGTERM
        assert "resumes after tick 0" in cluster.complaints()
    cluster = start_slowly(up, tmp_path, tick_ms=5000, checkpoint_every=0)
    unsaved = cluster.await_tick(1)
    assert unsaved["saved_tick"] == 0
    cluster.up.send_signal(signal.SIGTERM)
    assert cluster.up.wait(TIMEOUT_S) == 128 + signal.SIGTERM
    assert int(re.findall(r"resumes after tick (\d+)", cluster.complaints())[-1]) >= unsaved["tick"]
    records = start_slowly(up, tmp_path, tick_ms=20).stream(2)
    assert [record["generation"] > 1 for record in records] == [False, True, True]
    assert not any(record["replay"] for record in records)


def test_a_worker_drains_before_the_next_tick(up, tmp_path):
    cluster = start_slowly(up, tmp_path, 2, tick_ms=HOUR_MS, checkpoint_every=0, use_all_workers=True)
    cluster.await_workers(2)
    cluster.gateway.post("/v1/workers/1/drain")
    status = cluster.await_workers(1)
    assert (status["tick"], status["saved_tick"]) == (0, 0)


class SlowConnection:
    """It has the tick that is asked for only for a request that can wait two periods."""

    patience_s = 60

    def __init__(self, **status):
        self.status = {"state": "running", "reason": "", "tick": 5, "period_ms": HOUR_MS} | status

    def glance(self, *_):
        return self.status

    def request(self, path, patience=None):
        if not patience or patience.seconds < 2 * HOUR_MS / 1000:
            raise client.Unavailable(path)
        npy = io.BytesIO()
        np.save(npy, np.zeros(0, [("x", "u4")]))
        return {"Tickgrid-Tick": "7"}, npy.getvalue()


def tick_of_cells(min_tick, **status):
    run = client.Run()
    run._connection = SlowConnection(**status)
    return run.cells(0, 0, 1, 1, min_tick=min_tick)[0]


def test_the_python_client_waits_for_its_own_input_beyond_its_patience():
    assert tick_of_cells(7) == 7


@pytest.mark.parametrize("min_tick, status", [(7, {"state": "halted"}), (7, {"reason": "stalled"}), (70, {})])
def test_the_python_client_waits_no_longer_for_a_tick_that_is_not_about_to_come(min_tick, status):
    with pytest.raises(client.Unavailable):
        tick_of_cells(min_tick, **status)
