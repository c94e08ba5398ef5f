"""A first signal at the wrong moment."""

import signal

from cluster import TIMEOUT_S, eventually
from harness.local import frozen
from showing import disc, kill_worker, known, logged, within


@known("assert logged", "K123: `up` saves only in the states `running` and `finished`")
def test_ctrl_c_during_a_rebuild_saves_the_run(start, tmp_path):
    cluster = start(disc(tmp_path, (0, 200)), 4, recovery="rebuild", lead=5, checkpoint_every=3600)
    cluster.await_tick(20)
    kill_worker(cluster, 1)
    within(5, lambda: cluster.gateway.status()["state"] == "recovering")
    cluster.up.send_signal(signal.SIGINT)
    cluster.up.wait(TIMEOUT_S)
    assert logged(cluster, "saved")


@known("assert final.exists", "K124: the wait for the last snapshot takes any signal for a second one")
def test_one_signal_after_a_stop_leaves_the_final_snapshot(start, tmp_path):
    final = tmp_path / "snapshots/final"
    cluster = start(disc(tmp_path, (0, 1200)), 2, snapshots=final.parent)
    cluster.await_tick(1)
    cluster.gateway.request_with_retries("POST", "/v1/stop", "")
    eventually("the snapshot's draft", lambda: final.exists() or final.with_name("unfinished").exists())
    with frozen([store["pid"] for store in cluster.processes("store")]):
        cluster.up.terminate()
        within(1, lambda: cluster.up.poll() is not None)
    cluster.up.wait(TIMEOUT_S)
    assert final.exists()
