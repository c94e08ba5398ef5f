"""A `cluster/` folder is used again, and a disk of etcd's from the earlier, longer run comes back."""

import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import listed_processes
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from test_etcd_members import freeze

ETCD_CLIENT_PORT = 4


def run_until_saved(cluster):
    cluster.start(0, 1, 2)
    cluster.await_tick(20)
    eventually("the run's id", lambda: all((cluster.data(number) / "etcd/member/run").exists() for number in range(3)))
    return int(cluster.order("save").split()[-1])


def lengthen_etcds_log():
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: eventually("a write", lambda: call(0, "kv/put", '{"key": "eA=="}')), range(2000)))


def log_files(folder):
    return {path.name: hash(path.read_bytes()) for path in folder.glob("member/wal/*.wal")}


@pytest.fixture
def cluster(machines, tmp_path):
    return machines(steady_fire(ticks=1_000_000, radius=30).write(tmp_path), 3, tick_ms=20, insecure=True)


@pytest.mark.parametrize("remembers_its_disk", [False, True])
def test_it_stays_out_and_keeps_its_data(cluster, tmp_path, remembers_its_disk):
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
    (cluster.cluster / "begun").unlink(missing_ok=True)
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


def call(number, path, body="{}"):
    """The member's answer, or None."""
    with suppress(*UNREACHABLE):
        member = Gateway(f"http://{machine_name(number)}:{BASE_PORT + ETCD_CLIENT_PORT}", timeout_s=2)
        reply = member.request("POST", f"/v3/{path}", body)
        return reply.json() if reply.status == 200 else None


def test_it_does_not_join_while_no_supervisor_can_be_asked(cluster, tmp_path):
    folder = cluster.data(2) / "etcd"
    run_until_saved(cluster)
    lengthen_etcds_log()
    cluster.crash()
    earlier = folder.rename(tmp_path / "earlier")
    cluster.forget_disks()
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    (cluster.cluster / "begun").unlink(missing_ok=True)
    run_until_saved(cluster)
    (member,) = listed_processes(cluster.data(2), "etcd")
    command = Path(f"/proc/{member['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.kill(2)
    eventually("a write", lambda: call(0, "kv/put", '{"key": "eQ=="}'))
    for number in (0, 1):
        freeze(cluster.nodes[number].pid)
    folder.rename(tmp_path / "later")
    earlier.rename(folder)

    cluster.start(2, trust_etcd_disk=True)  # as on a machine that remembers the disk
    eventually("its node to hold it back", lambda: "hears no majority" in cluster.said(2))
    cluster.kill(2)

    # Even if it runs all the same, the others take no message from it.
    log = tmp_path / "etcd.log"
    with log.open("w") as output, subprocess.Popen(command, cwd=tmp_path, stdout=output, stderr=output) as etcd:
        try:
            eventually("it to meet the others", lambda: re.search("ID mismatch|established", log.read_text()))
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                assert not call(2, "kv/put", '{"key": "eg=="}')
            assert etcd.poll() is None
        finally:
            etcd.kill()
    assert "established" not in log.read_text()
    for number in (0, 1):
        assert "kvs" in eventually("a read", lambda: call(number, "kv/range", '{"key": "eQ=="}'))
