"""Workers at their limit of memory."""

from contextlib import suppress

from fires import CALM, write_scenario
from harness.usage import MIB, status_bytes
from showing import disc, kill_worker, known, within


def peak_mib(cluster):
    peaks = [0]
    for worker in cluster.processes("worker"):
        with suppress(OSError, StopIteration):
            peaks.append(status_bytes(worker["pid"], "VmHWM") / MIB)
    return max(peaks)


def await_full(cluster):
    return cluster.await_status("a halt for memory", lambda status: status["reason_kind"] == "out_of_memory")


@known(r"assert within\(10, answers\)", "K99: recovery weighs the grid anew, and finds it a little larger")
def test_a_full_run_still_answers_after_a_worker_has_restarted(start, tmp_path):
    def answers():
        return cluster.gateway.request("GET", "/v1/cells?x=1048570&y=1048580&width=1&height=1").status == 200

    cluster = start(disc(tmp_path, (0, 1000), (550, 2100)), 3, worker_memory="56MiB", recovery="rebuild")
    full = await_full(cluster)
    # After 10 s it tries the further ticks that may fit.
    within(12, lambda: cluster.gateway.status()["tick"] > full["tick"])
    cluster.await_status("its rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"])
    kill_worker(cluster, 1)
    within(2, lambda: not answers())
    assert within(10, answers)


@known("assert peak <= 52", "K100: the budget counts no chunk")
def test_small_workers_load_a_tick_within_their_limit(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 300), (200, 1369)), 4, worker_memory="52MiB", recovery="rebuild")
    await_full(cluster)
    for workers in 5, 6, 7:
        cluster.scale(workers)
        for _ in range(4):
            within(0.5, lambda: peak_mib(cluster) > 52)
            peak = peak_mib(cluster)
            assert peak <= 52
            kill_worker(cluster, workers - 1)


@known("assert peak <= 96", "K101: a step holds more copies of a tile than the budget counts")
def test_workers_step_a_large_tile_within_their_limit(start, tmp_path):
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
    cluster = start(scenario.read_text(), 4, worker_memory="96MiB", tick_ms=0, stay=True)
    cluster.await_status("its end", lambda now: now["state"] == "finished" or now["reason_kind"] == "out_of_memory")
    peak = peak_mib(cluster)
    assert peak <= 96
