"""Clients that know several gateways, and lose one."""

import json
import os
import signal
import socket
import subprocess
import threading
import tomllib
import traceback
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, TINY, assert_undisturbed, eventually, tickgrid, with_ticks
from harness import golden
from harness.local import TICKGRID, frozen, listed_processes
from harness.monitors import INERT_INPUT
from hotspot import steady_fire

# No timeout of a client is to end a wait for a frozen gateway before the test's own does.
FOR_EVER_S = 100 * TIMEOUT_S


@pytest.fixture
def pair(up, tmp_path):
    """A cluster with two gateways, of which `first` is the process that clients turn to first."""
    cluster = up(steady_fire(ticks=1_000_000).write(tmp_path), 2, tick_ms=20, gateways=2)
    cluster.await_tick(0)
    cluster.first, second = cluster.processes("gateway")
    cluster.second = replace(cluster.gateway, url=second["url"])
    eventually("a tick at the second gateway", lambda: cluster.second.status()["tick"] is not None)
    return cluster


def within_timeout(work):
    outcome = []
    thread = threading.Thread(target=lambda: outcome.append(work()), daemon=True)
    thread.start()
    thread.join(TIMEOUT_S)
    assert outcome, "the client is still waiting, or has failed"
    return outcome[0]


def test_gateways_name_each_other(pair):
    urls = [pair.gateway.url, pair.second.url]
    assert (pair.run_dir / "gateway.url").read_text().split() == urls == [pair.first["url"], pair.second.url]
    assert [gateway.status()["other_gateways"] for gateway in (pair.second, pair.gateway)] == [[url] for url in urls]


def test_init_takes_the_gateways_from_the_zones_in_turn(tmp_path):
    zones = ["--zone", "a=n[1-2]", "--zone", "b=n[3-4]"]
    assert tickgrid("init", TINY, "--dir", tmp_path, "--machines", "n[1-4]", *zones).returncode == 0
    assert tomllib.loads((tmp_path / "cluster.toml").read_text())["machines"]["gateways"] == ["n1", "n3", "n2"]


def test_only_the_other_gateways_pages_have_cross_origin_access(pair):
    def allowed(method, target, origin):
        reply = pair.second.request(method, target, headers={"Origin": origin})
        return reply.status, reply.headers["Access-Control-Allow-Origin"]

    own = pair.gateway.url
    assert allowed("OPTIONS", "/v1/inputs", own) == allowed("POST", "/v1/resume", own) == (200, own)
    assert allowed("GET", "/v1/cells", own) == (400, own)
    for stranger in ("http://other.example", own + "0", own.replace("http:", "https:"), own + ".example", "null"):
        assert allowed("GET", "/v1/status", stranger) == (200, None)
        assert allowed("OPTIONS", "/v1/inputs", stranger) == (405, None)
        assert allowed("POST", "/v1/stop", stranger) == (403, None)


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_the_python_client_learns_the_other_gateway_and_carries_on_with_it(pair, how, monkeypatch):
    monkeypatch.setattr(client.connection, "SILENCE_S", FOR_EVER_S)
    run = client.Run(pair.gateway.url, patience_s=FOR_EVER_S)
    # With `up` frozen, a gateway that is killed stays away.
    with frozen([pair.up.pid]), closing(run.ticks(0)) as ticks:
        seen = [next(ticks)["tick"] for _ in range(50)]
        before = run.cells(0, 0, 1, 1)[0]
        os.kill(pair.first["pid"], how)
        last = pair.second.status()["tick"] + 50
        seen += within_timeout(lambda: [next(ticks)["tick"] for _ in range(50, last)])
        assert seen == list(range(last))
        bound = within_timeout(lambda: run.send(INERT_INPUT))
        assert run.cells(0, 0, 1, 1)[0] >= bound > before
    if how == signal.SIGSTOP:
        os.kill(pair.first["pid"], signal.SIGCONT)
    pair.gateway.post("/v1/save")
    assert golden.parse_lines(pair.gateway.get("/v1/inputs").body.decode()) == [{"tick": bound, "input": INERT_INPUT}]


def test_the_python_client_waits_for_a_slow_gateway_while_the_other_is_gone(pair, monkeypatch, dead_address):
    monkeypatch.setattr(client.connection.Connection, "_answers_probe", lambda *_: False)
    wanted = pair.gateway.status()["tick"] + 100
    run = client.Run([pair.gateway.url, f"http://{dead_address}"], patience_s=TIMEOUT_S)
    assert run.cells(0, 0, 1, 1, min_tick=wanted)[0] >= wanted


def test_commands_pass_over_a_frozen_gateway_whose_stale_orders_do_not_count(pair, request):
    where = urlsplit(pair.gateway.url)
    with frozen([pair.first["pid"]]):
        threads = list(Path(f"/proc/{pair.first['pid']}/task").iterdir())
        eventually("all its threads to stop", lambda: all(") T " in (each / "stat").read_text() for each in threads))
        stale = socket.create_connection((where.hostname, where.port))
        request.addfinalizer(stale.close)
        stale.sendall(b"POST /v1/stop HTTP/1.1\r\n\r\n")
        # A socket that is wholly closed has no user, and a local run would refuse it for that already.
        stale.shutdown(socket.SHUT_WR)
        # A command's own timeout is two minutes.
        paused = subprocess.run([TICKGRID, "pause", "--dir", pair.run_dir], capture_output=True, timeout=100)
        assert paused.returncode == 0 and pair.second.status()["intent"] == "pause"
        assert tickgrid("resume", "--url", f"{pair.gateway.url},{pair.second.url}").returncode == 0
    refused = b'tickgrid_gateway_requests_total{route="/v1/stop",code="503"} 1'
    eventually("the stale order to be refused", lambda: refused in pair.gateway.get("/metrics").body)
    assert pair.await_tick(pair.second.status()["tick"] + 50)["intent"] == "run"


def test_a_command_that_is_given_one_gateway_learns_the_other(pair):
    command = [TICKGRID, "status", "--url", pair.gateway.url, "--watch", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watching:
        try:
            assert json.loads(watching.stdout.readline())["other_gateways"] == [pair.second.url]
            with frozen([pair.first["pid"]]):
                answers = (json.loads(line)["other_gateways"] for line in watching.stdout)
                assert within_timeout(lambda: [pair.gateway.url] in answers)
        finally:
            watching.kill()


def test_up_prints_every_tick_and_ends_though_its_first_gateway_is_frozen(up, tmp_path):
    scenario = with_ticks(TINY, 1_000_000, tmp_path / "endless.toml")
    cluster = up(scenario, 2, tick_ms=30, gateways=2)
    cluster.await_tick(20)
    first, second = cluster.processes("gateway")
    os.kill(first["pid"], signal.SIGSTOP)
    cluster.gateway = replace(cluster.gateway, url=second["url"])
    cluster.await_tick(max(199, cluster.await_tick(0)["tick"] + 100))
    last = cluster.gateway.post("/v1/stop").json()["tick"]
    assert_undisturbed(cluster.finish(), golden.reference(scenario, "--ticks", last + 1))


def test_over_tls_with_a_token_as_its_file_has_it_and_the_first_gateway_frozen(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000).write(tmp_path), 4, tick_ms=20, gateways=None)
    cluster.start(0, 1, 2, 3)
    cluster.await_tick(5)
    token = (cluster.credentials / "operator.token").read_text()
    run = client.Run(cluster.gateway.url, token, cluster.gateway.ca_file, TIMEOUT_S)
    tick = run.status()["tick"]
    with frozen([process["pid"] for process in listed_processes(cluster.data(0), "gateway")]):
        assert next(run.ticks(tick + 30))["tick"] == tick + 30
        assert run.send(INERT_INPUT) > tick
        assert cluster.order("save").startswith("saved tick")


def test_no_error_quotes_the_token(dead_address):
    token = "first-secret\nsecond-secret"
    with pytest.raises(ValueError) as raised:
        client.Run(f"http://{dead_address}", token, patience_s=0.1).status()
    assert "-secret" not in "".join(traceback.format_exception(raised.value))
