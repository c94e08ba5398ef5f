"""A gateway does not keep alive a tick stream that it cannot serve."""

import http.client
import os
import signal
import time
from contextlib import closing

import pytest
from cluster import TIMEOUT_S, eventually
from hotspot import steady_fire


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=20).write(tmp_path)


def open_stream(connection, first):
    connection.request("GET", f"/v1/ticks?from={first}")
    return connection.getresponse()


def test_a_gateway_without_a_leader_breaks_its_streams_off_and_refuses_new_ones(up, endless):
    cluster = up(endless, 2, tick_ms=50)
    cluster.await_tick(1)
    coordinators = [process["pid"] for process in cluster.processes("coordinator")]
    with closing(cluster.gateway.connect()) as connection:
        stream = open_stream(connection, 0)
        assert stream.status == 200
        try:
            for pid in coordinators:
                os.kill(pid, signal.SIGSTOP)
            deadline = time.monotonic() + TIMEOUT_S
            with pytest.raises(http.client.IncompleteRead):
                while time.monotonic() < deadline and stream.read(1):
                    pass
            with closing(cluster.gateway.connect()) as another:
                assert open_stream(another, 900_000).status == 503
            assert cluster.stream(1)[-1]["tick"] == 1, "the ticks that it holds are still served"
        finally:
            for pid in coordinators:
                os.kill(pid, signal.SIGCONT)
    cluster.stream(cluster.await_tick(0)["tick"] + 20)


def test_a_stream_of_ticks_whose_archive_is_lost_gets_503(up, endless):
    cluster = up(endless, 1, tick_ms=0)

    def archives():
        return sorted(cluster.run_dir.glob("stores/*/archive*"), key=lambda path: int(path.name.split("-")[1]))

    # Once a second one is being written, the first has left the log.
    eventually("two archives", lambda: len({path.stem for path in archives()}) > 1)
    cluster.gateway.post("/v1/pause")
    copies = [store / f"{archives()[0].stem}.chunk" for store in cluster.run_dir.glob("stores/*")]
    eventually("the first one's last copy", lambda: all(copy.exists() for copy in copies))
    for archive in archives():
        archive.unlink(missing_ok=True)
    old = cluster.processes("gateway")[0]["pid"]
    os.kill(old, signal.SIGKILL)
    eventually("another gateway", lambda: {process["pid"] for process in cluster.processes("gateway")} - {old})
    cluster.await_tick(0)
    with closing(cluster.gateway.connect()) as connection:
        stream = open_stream(connection, 0)
        assert stream.status == 503
        assert b"history" in stream.read()
