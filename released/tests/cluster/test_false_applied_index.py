"""A database that claims a little more than its log has is not believed, though no leader refutes it."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from cluster import TIMEOUT_S, eventually
from local_etcd import SocketClient
from test_etcd_members import call, encode, freeze, kill_unnoticed
from test_etcd_votes import FaultyEtcd, await_seated, raise_applied_index

# etcd takes a snapshot every 2,000 entries, and keeps the 5,000 before it. A member that lacks more is sent a database.
WRITERS, WRITES_EACH = 32, 256


@pytest.fixture
def etcd(up, tmp_path):
    etcd = FaultyEtcd(up, tmp_path)
    etcd.cluster.await_state("finished")
    etcd.await_whole()
    await_seated(member["data_dir"] for member in etcd.members())
    return etcd


def write_fillers(member):
    """Over one connection, since a handshake takes far longer than a write."""
    with closing(SocketClient(member).connect()) as connection:
        connection.sock.settimeout(TIMEOUT_S)
        for _ in range(WRITES_EACH):
            connection.request("POST", "/v3/kv/put", json.dumps({"key": encode("filler")}))
            connection.getresponse().read()


def lengthen_the_log(member, writers):
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(write_fillers, [member] * writers))


def within(seconds, probe):
    deadline = time.monotonic() + seconds
    while not (value := probe()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def give_the_lead(member, holder):
    status = call(member, "maintenance/status")
    if not status:
        return False
    call(holder, "maintenance/transfer-leadership", targetID=status["header"]["member_id"])
    return status.get("leader") == status["header"]["member_id"]


def test_a_database_that_is_a_little_beyond_its_log_is_not_sent_to_a_sound_member(etcd):
    away, damaged, sound = etcd.members()
    etcd.fail_starts(away, "killed")
    os.kill(away["pid"], signal.SIGKILL)
    etcd.write_some(1, sound)  # so that the others have a leader
    lengthen_the_log(sound, WRITERS)
    freeze(etcd.cluster.up.pid)
    kill_unnoticed(damaged["pid"])
    raise_applied_index(damaged, 10)  # it is a little over 8,192
    etcd.cluster.up.send_signal(signal.SIGCONT)
    if within(20, lambda: etcd.write([sound])):  # which the damaged member skips
        lengthen_the_log(sound, 5)
        within(20, lambda: give_the_lead(damaged, sound))

    etcd.mend(away)
    read = eventually("a read", lambda: call(away, "kv/range", key=encode("test/"), range_end=encode("test0")))
    assert etcd.acknowledged <= {pair["key"] for pair in read["kvs"]}
