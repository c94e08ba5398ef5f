"""A window holds the cells of one published tick."""

import io
import re
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

from cluster import CUTOVERS, TIMEOUT_S, assert_moved, eventually
from hotspot import checksum, steady_fire

COLUMNS = ["x", "y", "heat", "trace"]
WHOLE = {"x": (1 << 20) - 200, "y": (1 << 20) - 200, "width": 420, "height": 420}


def cells_as_json(gateway, **query):
    answer = gateway.get("/v1/cells", **query).json()
    assert answer["columns"] == COLUMNS
    return answer["tick"], [tuple(row) for row in answer["rows"]]


def cells_as_npy(gateway, **query):
    reply = gateway.get("/v1/cells", format="npy", **query)
    array = numpy.load(io.BytesIO(reply.body))
    assert list(array.dtype.names) == COLUMNS
    return int(reply.headers["Tickgrid-Tick"]), array.tolist()


def within(rows, x, y, width, height, step=1):
    return sorted(row for row in rows if row[0] in range(x, x + width, step) and row[1] in range(y, y + height, step))


@pytest.mark.sanitized
@pytest.mark.parametrize("cutover", CUTOVERS)
def test_cells_add_up_to_the_checksum_while_ranges_move(up, tmp_path, cutover):
    scenario = steady_fire(ticks=100_000, radius=100)
    cluster = up(scenario.write(tmp_path), 5, tick_ms=20, cutover=cutover, repartition_every=0.2)
    cluster.await_state("running")

    def are_enough(ticks):
        if len(set(ticks)) < 30 or ticks[-1] < ticks[0] + 150:
            return False
        return any(record["moved_bytes"] and ticks[0] < record["tick"] < ticks[-1] for record in cluster.records())

    def watch(cells):
        sums, deadline = [], time.monotonic() + 3 * TIMEOUT_S
        while not are_enough([tick for tick, *_ in sums]):
            assert time.monotonic() < deadline, "still waiting for a move among the ticks seen"
            tick, rows = cells(cluster.gateway, **WHOLE)
            sums.append((tick, len(rows), checksum(rows)))
        return sums

    with ThreadPoolExecutor() as pool:
        clients = list(pool.map(watch, [cells_as_json, cells_as_npy]))
    for sums in clients:
        ticks = [tick for tick, *_ in sums]
        assert ticks == sorted(ticks)
        records = cluster.stream(ticks[-1])
        assert_moved(records[ticks[0] :])
        assert sums == [(tick, records[tick]["totals"]["cells"], records[tick]["totals"]["checksum"]) for tick in ticks]


@pytest.mark.sanitized
def test_a_finished_run_answers_with_its_last_tick(up, tmp_path):
    scenario = steady_fire(ticks=12, radius=110)
    cluster = up(scenario.write(tmp_path), 3, tick_ms=0, stay=True)
    *_, last = scenario.run()
    assert cluster.await_state("finished")["saved_tick"] == last["tick"]
    seam = 1 << 20
    for window in [
        WHOLE,
        {**WHOLE, "step": 7},
        {"x": seam - 1000, "y": seam - 1000, "width": 5000, "height": 5000, "step": 100},
        {"x": seam - 1, "y": seam - 63, "width": 2, "height": 129},
        {"x": seam, "y": seam, "width": 1, "height": 1},
        {"x": 0, "y": 0, "width": 64, "height": 64},
    ]:
        for cells in (cells_as_json, cells_as_npy):
            tick, rows = cells(cluster.gateway, **window)
            assert (tick, sorted(rows)) == (last["tick"], within(last["rows"], **window)), window


def test_min_tick_waits(up, tmp_path):
    cluster = up(steady_fire(ticks=100_000, radius=20).write(tmp_path), 2, tick_ms=20)
    wanted = cluster.await_tick(0)["tick"] + 50
    assert cells_as_json(cluster.gateway, min_tick=wanted, **WHOLE)[0] >= wanted


def test_a_window_that_is_too_large_is_refused_before_it_is_copied(up, tmp_path):
    """Neither owner has too many cells by itself. What they did copy would show in the bytes that the gateway got."""
    cluster = up(steady_fire(ticks=100_000, radius=1300).write(tmp_path), 2, worker_memory="1GiB")
    assert cluster.await_tick(3)["cells"] > 1 << 22

    def received_bytes():
        page = cluster.gateway.get("/metrics").body.decode()
        return float(re.search(r'tickgrid_link_received_bytes_total\{lane="tick"\} (\S+)', page)[1])

    def ask(width):
        corner = (1 << 20) - 1500
        return cluster.gateway.request("GET", f"/v1/cells?x={corner}&y={corner}&width={width}&height=3000&format=npy")

    refusal = eventually("a verdict", lambda: (reply := ask(3000)).status != 503 and reply)
    assert (refusal.status, refusal.json()["type"]) == (400, "urn:tickgrid:problem:window-too-large")
    assert received_bytes() < 1 << 20
    half = eventually("half of the fire", lambda: (reply := ask(1500)).status == 200 and reply)
    assert 2_000_000 < len(numpy.load(io.BytesIO(half.body))) and received_bytes() > 20 << 20
