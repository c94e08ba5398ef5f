"""The gateway's HTTP interface: its description, its streams, its limits and its guards."""

import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from urllib.parse import urlencode, urlsplit

import jsonschema
import pytest

from cluster import TIMEOUT_S, TINY, assert_undisturbed, eventually, tickgrid
from harness.gateway import UNREACHABLE, Gateway
from harness.local import TICKGRID, frozen, private_address
from hotspot import steady_fire

pytestmark = pytest.mark.sanitized

SEAM = 1 << 20
FIRE = {"x": SEAM - 300, "y": SEAM - 300, "width": 600, "height": 600}
SPOT = {"spot": {"rounds": 1, "keys": [[0, 5000, 5000, 9, 0]]}}


@pytest.fixture
def burning(up, tmp_path):
    cluster = up(steady_fire(ticks=1_000_000).write(tmp_path), 3, tick_ms=20)
    cluster.await_tick(1)
    return cluster


def events_in(body):
    return [json.loads(line[len(b"data:") :]) for line in body.splitlines() if line.startswith(b"data:")]


def connect(gateway):
    url = urlsplit(gateway.url)
    return socket.create_connection((url.hostname, url.port), TIMEOUT_S)


def test_the_server_does_what_its_openapi_document_says(burning):
    gateway = burning.gateway

    def forbid_other_members(part):
        return {"additionalProperties": False, **part} if "properties" in part else part

    document = json.loads(gateway.get("/openapi.json").body, object_hook=forbid_other_members)

    def validate(value, schema):
        jsonschema.validate(value, {**schema, "components": document["components"]}, jsonschema.Draft202012Validator)

    def call(path, method, operation):
        examples = {one["name"]: one["example"] for one in operation.get("parameters", []) if one.get("required")}
        if "roll_call" in examples:
            examples["roll_call"] = gateway.status()["roll_call"]
        query = urlencode({name: value for name, value in examples.items() if f"{{{name}}}" not in path})
        body = json.dumps(SPOT) if "requestBody" in operation else None
        reply = gateway.request(method.upper(), f"{path.format(**examples)}?{query}", body)
        response = operation["responses"].get(str(reply.status), document["components"]["responses"]["Problem"])
        assert {name for name in reply.headers if name.startswith("Tickgrid-")} <= response.get("headers", {}).keys()
        if "security" not in operation:
            refusal = gateway.request(method.upper(), f"{path.format(**examples)}?unknown=1").json()["detail"]
            described = {one["name"] for one in operation.get("parameters", []) if one["in"] == "query"}
            assert set(refusal.split("there are: ")[1].split(", ")) == (described or {"none"})
        content = response["content"][reply.headers.get_content_type()]
        if "schema" in content:
            validate(reply.json(), content["schema"])
        return reply.status

    gateway.post("/v1/repartition")
    eventually("a move", lambda: gateway.get("/v1/moves").json()["moves"])
    validate(burning.stream(1)[1], {"$ref": "#/components/schemas/TickRecord"})
    assert gateway.status().keys() == document["components"]["schemas"]["Status"]["properties"].keys()
    paths = document["paths"]
    del paths["/v1/ticks"]
    for path in sorted(paths, key=lambda path: {"/readyz": -1, "/v1/stop": 1}.get(path, 0)):
        paths[path].pop("parameters", None)
        for method, operation in paths[path].items():
            # A route may be unavailable for a moment, as when the leader changes. That answer is validated too.
            status = eventually(f"{method} {path}", lambda: (code := call(path, method, operation)) != 503 and code)
            assert status == (404 if path.endswith((".png", "/forget", "/chunk")) else 200), (method, path)


def test_a_stream_resumes_and_ends_with_the_run(up, reference):
    cluster = up(TINY, 2, tick_ms=0, stay=True)
    cluster.await_state("finished")
    assert_undisturbed(events_in(cluster.gateway.get("/v1/ticks", **{"from": 0}).body), reference(TINY))
    resumed = cluster.gateway.request_with_retries("GET", "/v1/ticks?from=0", headers={"Last-Event-ID": "196"}).body
    assert re.findall(rb"^id: (\d+)$", resumed, re.MULTILINE) == [b"197", b"198", b"199"]
    assert [record["tick"] for record in events_in(cluster.gateway.get("/v1/ticks").body)] == [199]
    assert cluster.gateway.request("GET", "/v1/cells?x=0&y=0&width=1&height=1&min_tick=200").status == 400


def test_a_new_gateway_has_all_history_from_the_archives(up, tmp_path):
    cluster = up(steady_fire(ticks=1_000_000, radius=70).write(tmp_path), 3, tick_ms=0, repartition_every=0.2)
    eventually("an archive", lambda: any(cluster.run_dir.glob("stores/*/archive*")))
    last = cluster.await_tick(cluster.await_tick(0)["tick"] + 2000)["tick"]
    plain = ["tick", "epoch", "totals", "digest"]

    def history():
        records = [{key: record[key] for key in plain} for record in cluster.stream(last)]
        epochs = sorted({record["epoch"] for record in records})
        return records, [cluster.gateway.get("/v1/table", epoch=epoch).json() for epoch in epochs]

    before = history()
    os.kill(cluster.processes("gateway")[0]["pid"], signal.SIGKILL)
    assert history() == before


def test_maxima_miss_no_cell(burning):
    gateway = burning.gateway
    gateway.post("/v1/pause")
    burning.await_status("rest", lambda status: status["at_rest"])
    cells = gateway.get("/v1/cells", **FIRE).json()["rows"]
    for step in (7, 100):
        patches = {}
        for x, y, *values in cells:
            corner = (y - (y - FIRE["y"]) % step, x - (x - FIRE["x"]) % step)
            patches[corner] = list(map(max, values, patches.get(corner, values)))
        expected = [[x, y, *values] for (y, x), values in sorted(patches.items())]
        assert gateway.get("/v1/cells", **FIRE, step=step, reduce="max").json()["rows"] == expected


def test_moves_are_explained(up, tmp_path):
    """The share is a dozen slices, since a worker leaves before it hears that its last has arrived."""
    burning = up(steady_fire(ticks=1_000_000, radius=600).write(tmp_path), 3, tick_ms=20, balance="off")
    burning.await_tick(1)
    burning.gateway.post("/v1/workers/1/drain")
    burning.await_workers(2)
    moves = [move for move in burning.gateway.get("/v1/moves").json()["moves"] if move["reason"] == "drain"]
    assert {move["source"] for move in moves} == {1}
    assert any(move["bytes"] and move["transfer_ms"] for move in moves)


def test_a_slow_tick_is_traced_to_the_worker_that_held_it_up(burning):
    worker = burning.processes("worker")[1]

    def stands_still():
        tick = burning.gateway.status()["tick"]
        end = time.monotonic() + 0.55
        while time.monotonic() < end:
            time.sleep(0.05)
            if burning.gateway.status()["tick"] != tick:
                return False
        return True

    # The gap is timed at the gateway, which may get earlier ticks well after the signal was sent.
    with frozen([worker["pid"]]):
        eventually("over half a second without a tick", stands_still)

    def blamed():
        slow_ticks = burning.gateway.get("/v1/slow-ticks").json()["slow_ticks"]
        return [slow for slow in slow_ticks if slow["gap_ms"] > 500 and f"worker {worker['id']}" in slow["why"]]

    tick = eventually("the blame", blamed)[0]["tick"]
    events = burning.gateway.get("/v1/trace", tick=tick).json()["traceEvents"]
    assert sum(event["name"] == f"tick {tick}" for event in events) == 4


def test_clients_that_never_read_or_speak_nonsense_hold_up_nobody(burning):
    gateway = burning.gateway
    with ExitStack() as stack:
        for target in ["/v1/ticks?from=0", f"/v1/cells?{urlencode(FIRE)}"] * 10:
            stack.enter_context(connect(gateway)).sendall(f"GET {target} HTTP/1.1\r\n\r\n".encode() * 5)
        for request, status in [
            (b"\x16\x03\x01 nonsense\r\n\r\n", 400),
            (b"GET /%zz HTTP/1.1\r\n\r\n", 400),
            (b"GET /v1/cells?x=0&y=0&width=1&height=1&min-tick=5 HTTP/1.1\r\n\r\n", 400),
            (b"GET / HTTP/1.1\r\nX: " + b"x" * 100_000 + b"\r\n\r\n", 431),
            (b"POST /v1/inputs HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n" + b" " * 1_000_000, 413),
        ]:
            with closing(connect(gateway)) as client:
                client.sendall(request)
                assert client.recv(100).startswith(b"HTTP/1.1 %d " % status)
        tick = gateway.status()["tick"] + 50
        assert gateway.get("/v1/cells", **FIRE, min_tick=tick).json()["tick"] >= tick
        assert len(burning.stream(tick)) == tick + 1


def test_another_site_cannot_use_a_browser_on_this_machine(burning):
    request = burning.gateway.request
    assert request("GET", "/v1/status", headers={"Host": "rebound.example"}).status == 403
    assert request("POST", "/v1/stop", headers={"Origin": "http://other.example"}).status == 403
    assert request("POST", "/v1/resume", headers={"Origin": burning.gateway.url}).status == 200


def test_tokens_over_https_and_a_gateway_with_no_leader(tmp_path, dead_address):
    address = private_address()
    host, port = address.split(":")
    assert tickgrid("init", TINY, "--dir", tmp_path / "cluster", "--machines", f"{host},b,c").returncode == 0
    credentials = next(tmp_path.rglob("read.token")).parent
    options = ["--id", "0", "--credentials", credentials, "--coordinators", dead_address]
    stranger = Gateway(f"https://{address}", str(credentials / "authority.pem"), timeout_s=TIMEOUT_S)
    reader, operator = (
        replace(stranger, token=(credentials / f"{name}.token").read_text().strip()) for name in ("read", "operator")
    )
    with subprocess.Popen([TICKGRID, "gateway", TINY, *options, "--http", address]) as process:
        try:
            assert stranger.get("/").headers.get_content_type() == "text/html"
            # As through a tunnel: the certificate must hold for loopback too, which is no machine's name.
            trusting = ssl.create_default_context(cafile=credentials / "authority.pem")
            trusting.wrap_socket(socket.create_connection((host, port)), server_hostname="127.0.0.1").close()
            with suppress(*UNREACHABLE):
                assert Gateway(f"http://{address}").request("GET", "/v1/status").status != 200
            for client in (stranger, replace(stranger, token=reader.token[:-1])):
                assert client.request("GET", "/v1/status").status == 401
            assert reader.status()["state"] == "starting"
            assert reader.request("POST", "/v1/stop").status == 403
            assert operator.request("POST", "/v1/inputs", "{").status == 400
            refusal = reader.request("GET", "/v1/cells?x=0&y=0&width=1&height=1")
            assert (refusal.status, refusal.headers["Retry-After"]) == (503, "1")
        finally:
            process.terminate()
    assert process.returncode == 0
