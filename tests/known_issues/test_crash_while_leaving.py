"""See journal/bugs/bug-sigterm-gives-up-a-published-tick.md."""

import json
import signal

import pytest
from cluster import TIMEOUT_S, eventually
from harness.local import send_signal
from hotspot import steady_fire
from machines import Machines
from snapshots import ENDLESS, take_snapshot


@pytest.mark.xfail(shows="published ticks are not saved", strict=False, reason="a leaving node restarts no worker")
def test_the_published_ticks_are_saved_though_the_workers_crash_after_sigterm(tmp_path):
    cluster = Machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, tmp_path, tick_ms=50, checkpoint_every=0)
    folders = [cluster.data(number) for number in range(3)]
    try:
        cluster.start(0, 1, 2)
        saved = cluster.await_tick(2) and cluster.gateway.post("/v1/save").json()["tick"]
        published = cluster.await_tick(saved + 5)["tick"]
        processes = [one for folder in folders for one in json.loads((folder / "processes.json").read_text())]
        workers = [one["pid"] for one in processes if one["role"] == "worker"]
        send_signal(workers, signal.SIGSTOP)
        for node in cluster.nodes.values():
            node.terminate()
        eventually("the nodes to leave", lambda: all("draining" in cluster.said(number) for number in range(3)))
        send_signal(workers, signal.SIGKILL)  # That stands for a model that crashes.
        for node in cluster.nodes.values():
            node.wait(TIMEOUT_S)
    finally:
        cluster.crash()
        cluster.forget_disks()
    assert take_snapshot(tmp_path / "end", "--stores", *folders)["tick"] >= published, "published ticks are not saved"
