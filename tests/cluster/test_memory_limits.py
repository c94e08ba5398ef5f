"""Workers that are as small as can be, and full."""

import signal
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


def restart_worker(cluster, number):
    """Returns once the run has gone back, and has filled its workers again."""
    before = cluster.gateway.status()["generation"]
    send_signal([one["pid"] for one in cluster.processes("worker") if one["id"] == number], signal.SIGKILL)
    cluster.await_status("another generation", lambda status: status["generation"] > before and is_full(status))


def test_a_full_run_still_answers_after_a_worker_has_restarted(up, tmp_path):
    def answers():
        return cluster.gateway.request("GET", "/v1/cells?x=1048570&y=1048580&width=1&height=1").status == 200

    cluster = up(growing_disc(tmp_path, (0, 1000), (550, 2100)), 3, worker_memory="56MiB", recovery=None)
    cluster.await_status("a halt for memory", is_full)
    for number in 1, 2:
        restart_worker(cluster, number)
        eventually("an answer", answers)


def test_small_workers_load_a_tick_within_their_limit(up, tmp_path):
    cluster = up(growing_disc(tmp_path, (0, 300), (300, 1900)), 4, tick_ms=20, worker_memory="52MiB", recovery=None)
    cluster.await_status("a halt for memory", is_full)
    for workers in 5, 6, 7:
        cluster.scale(workers)
        cluster.await_status("a halt", lambda status: is_full(status) and f"has {workers};" in status["reason"])
        assert peak_mib(cluster) <= 52
        restart_worker(cluster, workers - 1)
        assert peak_mib(cluster) <= 52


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
