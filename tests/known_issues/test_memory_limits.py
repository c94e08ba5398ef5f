"""Runs that halt for memory although they need not, and workers that pass their limit."""

import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from faultlab import network


def hotspot(spots, ember_rate=0, ember_reach=0):
    head = 'model = "hotspot"\nseed = 7\nticks = 100000\n'
    head += f"[hotspot]\nember_rate = {ember_rate}\nember_reach = {ember_reach}\n"
    return head + "".join(f"[[hotspot.spots]]\nrounds = 1\nkeys = {keys}\n" for keys in spots)


def peak_mib(pid):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM"))


def goes_on_or_halts(cluster, tick):
    def has_decided(status):
        return (status["tick"] or 0) >= tick or "out of memory" in status["reason"]

    return cluster.await_status(f"tick {tick}, or a halt for memory", has_decided)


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


@pytest.mark.xfail(strict=False, reason="the indexes of tiles and messages are outside the budget")
def test_scattered_fires_keep_a_worker_within_its_limit(start):
    fires = [[[10, 100_000 + 70_000 * i, 100_000 + 70_000 * j, 36, 0]] for i in range(20) for j in range(20)]
    cluster = start(hotspot(fires, 65536, 32767), 1, worker_memory="256MiB", checkpoint_every=2)
    goes_on_or_halts(cluster, 40)
    assert peak_mib(cluster.processes("worker")[0]["pid"]) <= 256


SLOW_PORT = """qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate 1gbit burst 256kb cburst 256kb quantum 65536
filter add dev lo parent 1: protocol ip u32 match ip dport 7001 0xffff flowid 1:1
"""


@pytest.mark.skipif(not network.has_rights(), reason="it needs root, to slow a link down")
@pytest.mark.xfail(strict=False, reason="what a worker relays for others is outside its budget")
def test_a_bystander_of_a_move_stays_within_its_limit(start):
    def cells(status):
        return {worker["id"]: worker["cells"] for worker in status["workers"]}

    with network.hub(), ExitStack() as workers:
        options = {"cutover": "pause", "use_all_workers": True, "checkpoint_every": 0, "tick_ms": 200}
        cluster = start(hotspot([[[0, 2**20, 2**20, 5000, 0]]], 0, 90), 1, worker_memory="2GiB", **options)
        cluster.await_tick(2)
        workers.enter_context(further_worker(cluster, "--id=1", "--memory=2GiB", "--machine=b", port=7001))
        small = workers.enter_context(further_worker(cluster, "--id=2", "--memory=48MiB", "--machine=c"))
        status = cluster.await_status("all have tiles", lambda now: cells(now).get(1, 0) > 2e7 and cells(now).get(2))
        cluster.await_tick(status["tick"] + 15)
        subprocess.run(["tc", "-batch", "-"], input=SLOW_PORT, text=True, check=True)
        cluster.gateway.insist("POST", "/v1/workers/0/drain", "")
        cluster.await_status("the drain", lambda now: not cells(now).get(0))
        assert peak_mib(small.pid) <= 48
