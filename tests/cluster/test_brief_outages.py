"""What clients make of a gateway that has just been cut off, or is away for a moment."""

import shutil
import threading
import time
from http.server import ThreadingHTTPServer

import pytest
import tickgrid as client
from cluster import tickgrid
from hotspot import steady_fire
from test_etcd_rot import frozen
from test_python_client import Gateway, Handler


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


class HeldRun(Handler):
    """A run that is too large for one query. The first request for its release gets no answer."""

    def do_GET(self):
        place = dict(crs="EPSG:32611", west_m=450_000, north_m=3_740_000, cell_m=30, width=4, height=4)
        if self.path.startswith("/v1/model"):
            self.answer(200, dict(place=place, fields=[], layers=[], tick_s=None))
        elif self.path.startswith("/v1/status"):
            self.answer(200, dict(state="running", intent="run", leader=0, workers=[]))
        else:
            self.answer(400, {} if self.server.orders else dict(type="urn:tickgrid:problem:window-too-large"))

    def do_POST(self):
        self.server.orders.append(self.path.split("?")[0])
        if len(self.server.orders) != 2:
            self.answer(200, {"tick": 7})


def test_an_export_lifts_its_pause_though_the_gateway_is_away_for_a_moment(tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), HeldRun) as gateway:
        gateway.orders = []
        threading.Thread(target=gateway.serve_forever, args=[0.02], daemon=True).start()
        done = tickgrid("export", "--url", f"http://127.0.0.1:{gateway.server_port}", "--out", tmp_path)
        gateway.shutdown()
    assert gateway.orders == ["/v1/pause", "/v1/resume", "/v1/resume"], done.stderr


def test_an_export_that_may_not_pause_the_run_does_not_say_that_it_is_paused(tmp_path):
    class ReadOnly(HeldRun):
        def do_POST(self):
            self.answer(403, {"detail": "this needs the operator's token"})

    with ThreadingHTTPServer(("127.0.0.1", 0), ReadOnly) as gateway:
        gateway.orders = []
        threading.Thread(target=gateway.serve_forever, args=[0.02], daemon=True).start()
        done = tickgrid("export", "--url", f"http://127.0.0.1:{gateway.server_port}", "--out", tmp_path)
        gateway.shutdown()
    assert "operator's token" in done.stderr and "still paused" not in done.stderr
