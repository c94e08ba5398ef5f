"""A `cluster/` folder is used again, and a disk of etcd's from the earlier, longer run comes back."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import eventually
from harness.gateway import Gateway
from hotspot import steady_fire
from machines import BASE_PORT, machine_name

ETCD_CLIENT_PORT = 4


def run_until_saved(cluster):
    cluster.start(0, 1, 2)
    cluster.await_tick(20)
    eventually("the run's id", lambda: all((cluster.data(number) / "etcd/member/run").exists() for number in range(3)))
    return int(cluster.order("save").split()[-1])


def lengthen_etcds_log():
    etcd = Gateway(f"http://{machine_name(0)}:{BASE_PORT + ETCD_CLIENT_PORT}")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: etcd.request("POST", "/v3/kv/put", '{"key": "eA=="}'), range(2000)))


def log_files(folder):
    return {path.name: hash(path.read_bytes()) for path in folder.glob("member/wal/*.wal")}


@pytest.mark.parametrize("remembers_its_disk", [False, True])
def test_it_stays_out_and_keeps_its_data(machines, tmp_path, remembers_its_disk):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=20, insecure=True)
    folder = cluster.data(2) / "etcd"
    run_until_saved(cluster)
    cluster.crash()
    # Its log is to end in a later term, too.
    run_until_saved(cluster)
    lengthen_etcds_log()
    cluster.crash()
    memories = {path: path.read_bytes() for path in Path("/dev/shm").glob(f"tickgrid-*-{machine_name(2)}")}
    earlier = folder.rename(tmp_path / "earlier")
    before = log_files(earlier)

    cluster.forget_disks()
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    saved = run_until_saved(cluster)
    cluster.crash()
    cluster.forget_disks()
    shutil.rmtree(folder)
    earlier.rename(folder)

    if remembers_its_disk:
        for path, remembered in memories.items():
            path.write_bytes(remembered)
    cluster.start(2, 0, 1)
    assert cluster.await_tick(0, "saved_tick")["saved_tick"] >= saved
    eventually("it to say why it waits", lambda: "has the log of another run" in cluster.said(2))
    cluster.await_tick(saved + 20)
    # One that remembers may have run for a moment, before the others were there to ask.
    assert remembers_its_disk or log_files(folder) == before
