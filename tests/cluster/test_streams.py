"""A gateway does not keep alive a tick stream that it cannot serve."""

import http.client
import os
import re
import signal
import time
from contextlib import closing

import pytest
from cluster import TIMEOUT_S, eventually, tickgrid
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
        return list(cluster.run_dir.glob("stores/*/archive*"))

    def report():
        return tickgrid("verify", "--dir", cluster.run_dir).stdout

    def two_are_listed():
        """A file alone proves nothing, since a deposed leader may have left it."""
        return len({path.stem for path in archives()}) > 1 and re.search(r"(?m)^(?!1 )\d+ archives of", report())

    eventually("an archive", archives)
    eventually("two archives", two_are_listed)
    cluster.await_all_stores()
    cluster.gateway.post("/v1/pause")
    eventually("their last copies", lambda: "archives of" in (now := report()) and "/archive-" not in now)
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
