"""Loads that an estimate of their memory can easily get wrong."""

import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from faultlab import network
from harness.usage import MIB, status_bytes
from hotspot import Hotspot, spot
from test_input_limits import submit


def hotspot(folder, spots, ember_rate=0, ember_reach=0):
    return Hotspot([spot(*keys) for keys in spots], 100_000, ember_rate=ember_rate, ember_reach=ember_reach).write(
        folder
    )


def test_an_input_that_grows_beyond_any_cluster_is_refused(up, tmp_path):
    cluster = up(hotspot(tmp_path, [[[0, 2**20, 2**20, 40, 0]]], 600, 4096), 1, worker_memory="96MiB")
    cluster.await_tick(20)

    def grow(x, tick, radius):
        keys = [[0, x, 5_000_000, 5, 0], [tick - 1, x, 5_000_000, 5, 0]][: min(tick, 2)]
        return submit(cluster, {"spot": spot(*keys, [tick, x, 5_000_000, radius, 0])}, f"spot-{x}").status

    assert grow(5_000_000, 1, 1_000_000) == 400
    # Each of these grows to about ten times what the worker holds.
    assert [grow(x, 90_000, 3300) for x in (6_000_000, 7_000_000)] == [200, 400]


def goes_on_or_halts(cluster, tick):
    def has_decided(status):
        return (status["tick"] or 0) >= tick or "out of memory" in status["reason"]

    return cluster.await_status(f"tick {tick}, or a halt for memory", has_decided)


def test_a_ring_that_is_lit_in_every_tick_resumes(up, tmp_path):
    ring = hotspot(
        tmp_path, [[[tick, 50000, 50000, 13000, 12997], [tick + 1, 50000, 50000, 0, 0]] for tick in range(600)]
    )
    options = {"worker_memory": "128MiB", "checkpoint_every": 1}
    first = up(ring, 2, **options)
    first.await_tick(30, "saved_tick")
    tick = first.await_tick(30)["tick"]
    first.crash()
    assert "out of memory" not in goes_on_or_halts(up(ring, 2, **options), tick + 40)["reason"]


@contextmanager
def further_worker(cluster, *options, port=0):
    """It is started like the cluster's first, but for these options."""
    words = Path(f"/proc/{cluster.processes('worker')[0]['pid']}/cmdline").read_text().split("\0")[:-1]
    replaced = ("--listen", "--metrics", *(option.partition("=")[0] for option in options))
    words = [word for word in words if not word.startswith(replaced)]
    with subprocess.Popen([*words, f"--listen=127.0.0.1:{port}", *options], stderr=subprocess.DEVNULL) as worker:
        try:
            yield worker
        finally:
            worker.kill()


def test_a_small_worker_is_not_sent_a_whole_fire(up, tmp_path):
    """Each fire has a spot fire some way off, and is more than the small worker can hold."""
    places = [(2**22 * i + 2**20 + 1024, 2**22 * j + 2**20 + 1024) for i in range(8) for j in range(8)]
    fires = [[[0, x + away, y + away, radius, 0]] for x, y in places for away, radius in ((0, 600), (30_000, 5))]
    cluster = up(hotspot(tmp_path, fires), 1, worker_memory="2GiB", checkpoint_every=0, use_all_workers=True)
    cluster.await_tick(5)
    with further_worker(cluster, "--id=100", "--memory=48MiB", "--threads=1"):
        last = cluster.await_workers(2)["tick"] + 30
        status = cluster.await_status("ticks, or rollbacks", lambda now: now["tick"] >= last or now["generation"] > 2)
    assert status["generation"] <= 2


def test_scattered_fires_keep_a_worker_within_its_limit(up, tmp_path):
    fires = [[[10, 100_000 + 70_000 * i, 100_000 + 70_000 * j, 36, 0]] for i in range(20) for j in range(20)]
    cluster = up(hotspot(tmp_path, fires, 65536, 32767), 1, worker_memory="256MiB", checkpoint_every=2)
    goes_on_or_halts(cluster, 40)
    assert status_bytes(cluster.processes("worker")[0]["pid"], "VmHWM") <= 256 * MIB


def test_scattered_tiles_keep_a_worker_within_its_limit(up, tmp_path):
    """Each of 28,900 still lifes has a block to itself. The tiles alone would fit."""
    side = 170
    row = "10b" + "2o510b" * side + "$"
    (tmp_path / "blocks.rle").write_text("10$" + (2 * row + "510$\n") * side + "!")
    (tmp_path / "life.toml").write_text('model = "life"\nseed = 7\nticks = 100000\n[life]\npattern = "blocks.rle"\n')
    cluster = up(tmp_path / "life.toml", 1, worker_memory="384MiB", checkpoint_every=0.5, tick_ms=100)
    goes_on_or_halts(cluster, 40)
    assert status_bytes(cluster.processes("worker")[0]["pid"], "VmHWM") <= 384 * MIB


SLOW_PORT = """qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate 1gbit burst 256kb cburst 256kb quantum 65536
filter add dev lo parent 1: protocol ip u32 match ip dport 7001 0xffff flowid 1:1
"""


@pytest.mark.skipif(not network.has_rights(), reason="it needs root, to slow a link down")
def test_a_bystander_of_a_move_stays_within_its_limit(up, tmp_path):
    def cells(status):
        return {worker["id"]: worker["cells"] for worker in status["workers"]}

    with network.hub(), ExitStack() as workers:
        options = {"cutover": "pause", "use_all_workers": True, "checkpoint_every": 0, "tick_ms": 200}
        cluster = up(hotspot(tmp_path, [[[0, 2**20, 2**20, 5000, 0]]], 0, 90), 1, worker_memory="2GiB", **options)
        cluster.await_tick(2)
        workers.enter_context(further_worker(cluster, "--id=1", "--memory=2GiB", "--machine=b", port=7001))
        small = workers.enter_context(further_worker(cluster, "--id=2", "--memory=48MiB", "--machine=c"))
        status = cluster.await_status("all have tiles", lambda now: cells(now).get(1, 0) > 2e7 and cells(now).get(2))
        cluster.await_tick(status["tick"] + 15)
        subprocess.run(["tc", "-batch", "-"], input=SLOW_PORT, text=True, check=True)
        cluster.gateway.request_with_retries("POST", "/v1/workers/0/drain", "")
        cluster.await_status("the drain", lambda now: not cells(now).get(0))
        assert status_bytes(small.pid, "VmHWM") <= 48 * MIB
