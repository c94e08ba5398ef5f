"""Another run takes a gateway's address between two requests of a client, and must not answer in its place."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, tickgrid
from fires import CALM, write_scenario


class Forwarder(BaseHTTPRequestHandler):
    """Passes requests to the first run until that has answered one, and then to the second."""

    def log_message(self, *_):
        pass

    def forward(self):
        address = self.server
        cluster = address.serving
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name: value for name, value in self.headers.items() if name != "Host"}
        reply = cluster.gateway.request(self.command, self.path, body or None, headers)
        if reply.status == 200:
            address.serving = address.second
        if address.loses_first_answer and cluster is address.first:
            reply.status = 503
        self.send_response(reply.status)
        for name, value in reply.headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply.body)

    do_GET = do_POST = forward


@pytest.fixture
def address(up, tmp_path):
    def start(name, side_m):
        (tmp_path / name).mkdir()
        landscape = dict(generate="uniform", fuel=102, side_m=side_m)
        scenario = write_scenario(
            tmp_path / name, 100_000, landscape=landscape, weather=CALM, ignitions=[dict(x=9, y=9)], tick_s=5
        )
        cluster = up(scenario, 1, name=f"{name}-cluster", threads=1)
        cluster.await_tick(0)
        return cluster

    with ThreadingHTTPServer(("127.0.0.1", 0), Forwarder) as server:
        server.first = server.serving = start("first", 3000)
        server.second = start("second", 6000)
        server.loses_first_answer = False
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_an_export_does_not_draw_another_runs_fire(address, tmp_path):
    export = tickgrid("export", "--url", address.url, "--out", tmp_path / "out")
    assert export.returncode != 0 and "another run" in export.stderr
    assert not list(tmp_path.glob("out/*.tif"))


def test_an_order_that_is_repeated_does_not_reach_another_run(address):
    address.loses_first_answer = True
    pause = tickgrid("pause", "--url", address.url)
    assert pause.returncode != 0 and "another run" in pause.stderr
    assert address.second.gateway.status()["intent"] == "run"


def test_python_neither_reads_nor_changes_another_run(address):
    run = client.Run(address.url, patience_s=TIMEOUT_S)
    with pytest.raises(client.Refused, match="another run"):
        run.window()
    with pytest.raises(client.Refused, match="another run"):
        run.ignite(20, 20)
    assert address.second.gateway.request_with_retries("GET", "/v1/inputs").body == b""
