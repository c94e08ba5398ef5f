"""Workers that are as small as can be, and full."""

import signal
import time
from contextlib import suppress

from cluster import eventually
from fires import CALM, write_scenario
from harness.local import send_signal
from harness.usage import MIB, status_bytes
from hotspot import Hotspot, spot

ENDLESS = 1_000_000


def growing_disc(folder, *radii):
    keys = [(tick, 1048570, 1048580, radius, 0) for tick, radius in [*radii, (ENDLESS, radii[-1][1])]]
    return Hotspot([spot(*keys)], ENDLESS, 7, ember_rate=600, ember_reach=90).write(folder)


def peak_mib(cluster):
    peaks = [0]
    for worker in cluster.processes("worker"):
        with suppress(OSError, StopIteration):
            peaks.append(status_bytes(worker["pid"], "VmHWM") / MIB)
    return max(peaks)


def is_full(status):
    return status["reason_kind"] == "out_of_memory" and status["state"] == "halted" and status["at_rest"]


def kill_worker(cluster, number):
    send_signal(
        [one["pid"] for one in cluster.processes("worker") if one["id"] == number and one["pid"]], signal.SIGKILL
    )


def test_a_full_run_still_answers_after_a_worker_has_restarted(up, tmp_path):
    def answers():
        return cluster.gateway.request("GET", "/v1/cells?x=1048570&y=1048580&width=1&height=1").status == 200

    cluster = up(growing_disc(tmp_path, (0, 1000), (550, 2100)), 3, worker_memory="56MiB", recovery="rebuild")
    full = cluster.await_status("a halt for memory", is_full)
    # After 10 s it tries the further ticks that may fit, if there are any.
    tried_by = time.monotonic() + 12
    cluster.await_status("those", lambda now: now["tick"] > full["tick"] or time.monotonic() > tried_by)
    for number in 1, 2:
        rest = cluster.await_status("its rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"])
        kill_worker(cluster, number)
        cluster.await_status("another generation", lambda now: now["generation"] > rest["generation"] and is_full(now))
        eventually("an answer", answers)


def test_small_workers_load_a_tick_within_their_limit(up, tmp_path):
    """The kills come at any moment, so that both crews and new generations load."""
    cluster = up(growing_disc(tmp_path, (0, 300), (200, 1369)), 4, worker_memory="52MiB", recovery="rebuild")
    cluster.await_status("a halt for memory", lambda status: status["reason_kind"] == "out_of_memory")
    for workers in 5, 6, 7:
        cluster.scale(workers)
        for _ in range(4):
            time.sleep(0.5)
            assert peak_mib(cluster) <= 52
            kill_worker(cluster, workers - 1)


def test_workers_step_a_large_tile_within_their_limit(up, tmp_path):
    places = [
        dict(name=f"p{n}", x=320 + n % 64 + n // 3900 * 64, y=448 + n % 3900 // 64, radius_m=30) for n in range(7800)
    ]
    scenario = write_scenario(
        tmp_path,
        1000,
        cell_m=30,
        tick_s=20,
        landscape=dict(generate="uniform", fuel=102, side_m=18_000),
        weather=CALM | dict(wind_m_s=2, wind_from_deg=270),
        smoke=dict(g_per_kg=100, mixing_height_m=100),
        ignitions=[dict(line=[[290, 380], [290, 560]])],
        places=places,
    )
    cluster = up(scenario, 4, worker_memory="96MiB", tick_ms=0, stay=True)
    cluster.await_status("its end", lambda now: now["state"] == "finished" or "raise --worker-memory" in now["reason"])
    assert peak_mib(cluster) <= 96
