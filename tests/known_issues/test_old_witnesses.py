"""Most disks are old, and nothing on them shows it."""

import shutil
import signal

import pytest
from cluster import eventually
from harness.local import send_signal
from machines import Machines
from showing import disc
from test_etcd_rot import EARLY, add_input
from test_suspect_disks import cut_power_after_an_input, restore


class InputLostInSilence(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=InputLostInSilence, reason="no disk that is left has ever heard of the input")
def test_old_disks_that_look_like_the_originals_are_noticed(three_machines: Machines) -> None:
    cluster = cut_power_after_an_input(three_machines)
    restore(cluster, [0, 1], shutil.copy)
    status = cluster.await_status("a verdict", lambda now: " lost" in now["reason"] or now["tick"])
    if status["tick"] and not cluster.gateway.get("/v1/inputs").body:
        raise InputLostInSilence


@pytest.mark.xfail(strict=False, raises=InputLostInSilence, reason="stores on one host are taken to share a volume")
def test_an_empty_store_of_up_does_not_confirm_a_log_that_was_put_back(start, tmp_path) -> None:
    scenario = disc(tmp_path, (0, 20))
    cluster = start(scenario, 1, tick_ms=20)
    cluster.await_all_stores()
    cluster.await_tick(0)
    away = [store["pid"] for store in cluster.processes("store") if store["id"] == 2]
    others = [pid for pid in cluster.survivors() if pid not in away]
    send_signal(away + others, signal.SIGSTOP)
    for part in "stores/0", "etcd":
        shutil.copytree(cluster.run_dir / part, tmp_path / part, ignore=shutil.ignore_patterns("*.tmp", "*:0"))
    send_signal(others, signal.SIGCONT)
    add_input(cluster, EARLY)
    cluster.crash()
    eventually("its processes to go", lambda: not cluster.survivors())
    for part in "stores/0", "stores/1", "etcd":
        shutil.rmtree(cluster.run_dir / part)
    for part in "stores/0", "etcd":
        # With new dates, nothing tells these files from the originals.
        shutil.copytree(tmp_path / part, cluster.run_dir / part, copy_function=shutil.copy)
    cluster = start(scenario, 1, tick_ms=20)
    status = cluster.await_status("a verdict", lambda now: " lost" in now["reason"] or now["tick"])
    if status["tick"] and not cluster.gateway.get("/v1/inputs").body:
        raise InputLostInSilence
