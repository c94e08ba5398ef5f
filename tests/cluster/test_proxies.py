"""Behind real proxies, a client reaches the run that it names, and can tell a stream that broke from one that ended."""

import http.client
import json
import os
import signal
from contextlib import closing

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, TINY, tickgrid
from fires import CALM, write_scenario
from harness.gateway import Gateway
from harness.local import frozen
from hotspot import steady_fire
from proxies import haproxy, nginx, serving
from snapshots import ENDLESS

pytestmark = pytest.mark.parametrize("proxy", [nginx, haproxy])


def test_clients_reach_the_run_below_the_path_of_their_url(up, tmp_path, proxy):
    landscape = dict(generate="uniform", fuel=102, side_m=3000)
    scenario = write_scenario(
        tmp_path, ENDLESS, landscape=landscape, weather=CALM, ignitions=[dict(x=9, y=9)], tick_s=1
    )
    real, drill = (up(scenario, 1, name=name) for name in ("real", "drill"))
    real.await_tick(0)
    name = drill.await_tick(0)["run"]
    with serving(proxy, tmp_path, {"/": real.gateway.url, "/drill/": drill.gateway.url}) as address:
        url = address + "/drill/"
        assert json.loads(tickgrid("status", "--json", "--url", url.rstrip("/")).stdout)["run"] == name
        run = client.Run(url, patience_s=TIMEOUT_S)
        tick = run.ignite(50, 50)
        assert next(run.ticks(tick))["tick"] == tick
        for words in ["pause"], ["export", "--out", tmp_path / "out"], ["snapshot", "--out", tmp_path / "snapshot"]:
            done = tickgrid(*words, "--url", url)
            assert done.returncode == 0, done.stderr
    assert [one.gateway.status()["intent"] for one in (real, drill)] == ["run", "pause"]
    assert real.gateway.get("/v1/inputs").body == b"" != drill.gateway.get("/v1/inputs").body


def test_only_the_stream_of_a_finished_run_ends_well(up, tmp_path, proxy):
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, tick_ms=50)
    short = up(TINY, 1, name="short", ticks=5, stay=True)
    cluster.await_tick(0)
    short.await_tick(0)

    def follow(connection):
        connection.request("GET", "/v1/ticks?from=0")
        stream = connection.getresponse()
        assert stream.readline().startswith(b'data: {"tick":0,')
        return stream

    def assert_broken(stream):
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            stream.read()

    with serving(proxy, tmp_path, {"/": cluster.gateway.url, "/short/": short.gateway.url}) as url:
        gateway = Gateway(url, timeout_s=TIMEOUT_S)
        with closing(gateway.connect()) as connection:
            stream = follow(connection)
            with frozen([process["pid"] for process in cluster.processes("coordinator")]):
                assert_broken(stream)
        # Or the next stream could break for want of a leader too.
        cluster.await_tick(cluster.await_tick(0)["tick"] + 2)
        with closing(gateway.connect()) as connection:
            stream = follow(connection)
            os.kill(cluster.processes("gateway")[0]["pid"], signal.SIGKILL)
            assert_broken(stream)
        *events, end, _ = gateway.get("/short/v1/ticks?from=0").body.split(b"\n\n")
        assert end == b": end" and all(event.startswith((b'data: {"tick":', b":")) for event in events)
        assert gateway.get("/short/v1/ticks?from=0&end_event=true").body.endswith(b"\n\nevent: end\ndata\n\n")
