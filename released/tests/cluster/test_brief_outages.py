"""What clients make of a gateway that has just been cut off, or is away for a moment."""

import shutil
import time

import pytest
import tickgrid as client
from hotspot import steady_fire
from test_etcd_rot import frozen
from test_python_client import Gateway


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=20).write(tmp_path)


@pytest.mark.parametrize("path, usual", [("/v1/inputs", 200), ("/v1/table?epoch=1000000", 404)])
def test_a_gateway_that_has_just_lost_its_leader_does_not_say_what_there_is_not(up, endless, path, usual):
    cluster = up(endless, 1, tick_ms=20)
    cluster.await_tick(5)
    cluster.await_status(f"a {usual}", lambda _: cluster.gateway.request("GET", path).status == usual)
    with frozen(*(process["pid"] for process in cluster.processes("coordinator"))):
        assert cluster.gateway.request("GET", path).status == 503


def test_a_cluster_that_begins_anew_is_another_run(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, insecure=True)
    cluster.start(0, 1, 2)
    first = cluster.await_tick(5)["run"]
    cluster.crash()
    cluster.forget_disks()
    for number in range(3):
        shutil.rmtree(cluster.data(number))
    (cluster.cluster / "begun").unlink(missing_ok=True)
    cluster.start(0, 1, 2)
    assert cluster.await_tick(5)["run"] not in (None, first)


def test_the_silence_of_a_stream_counts_against_the_patience():
    class FirstTickAlone(list):
        def __contains__(self, tick):
            return tick == 0 or not gateway.closed.wait()

    # It then takes connections but answers none. The client gives up on the stream after 3 s.
    with Gateway(held=FirstTickAlone([0])) as gateway:
        ticks = client.Run([gateway.url] * 2, patience_s=6).ticks(0)
        next(ticks)
        gateway.shutdown()
        began = time.monotonic()
        with pytest.raises(client.Unavailable):
            next(ticks)
        assert time.monotonic() - began < 8.9
