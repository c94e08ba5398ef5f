"""The commands turn from a gateway that cannot serve to one that can."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import TINY, tickgrid
from machines import BASE_PORT, machine_name


@contextmanager
def scripted_gateway(number, leader, **status):
    """Gives the list of the orders that it gets."""
    orders = []

    class Handler(BaseHTTPRequestHandler):
        def answer(self, code, document):
            body = json.dumps(document).encode()
            self.send_response(code)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            self.answer(
                200, {"state": "halted" if leader is None else "running", "leader": leader, "workers": []} | status
            )

        def do_POST(self):
            orders.append(self.path)
            self.answer(503 if leader is None else 200, {"tick": 7, "detail": "no leader"})

    with ThreadingHTTPServer((machine_name(number), BASE_PORT), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield orders
        finally:
            server.shutdown()


@pytest.mark.usefixtures("first_call_on_processors")
def test_the_commands_leave_a_gateway_that_hears_no_leader(tmp_path):
    names, cluster = ",".join(map(machine_name, range(3))), tmp_path / "cluster"
    options = ["--machines", names, "--gateways", names, "--base-port", BASE_PORT, "--insecure"]
    assert tickgrid("init", TINY, "--dir", cluster, *options).returncode == 0
    with scripted_gateway(0, leader=None) as cut_off:
        assert json.loads(tickgrid("status", "--cluster", cluster, "--json").stdout)["state"] == "halted"
        with scripted_gateway(2, leader=1) as well:
            assert json.loads(tickgrid("status", "--cluster", cluster, "--json").stdout)["state"] == "running"
            assert tickgrid("save", "--cluster", cluster).returncode == 0
            assert (cut_off, well) == ([], ["/v1/save"])


def test_the_operators_word_is_given_once(tmp_path):
    names, cluster = ",".join(map(machine_name, range(3))), tmp_path / "cluster"
    options = ["--machines", names, "--gateways", names, "--base-port", BASE_PORT, "--insecure"]
    assert tickgrid("init", TINY, "--dir", cluster, *options).returncode == 0
    with scripted_gateway(1, leader=None) as one, scripted_gateway(2, leader=None) as another:
        assert tickgrid("trust-log", "--cluster", cluster).returncode == 1
        assert one + another == ["/v1/trust-log?roll_call=0"]


@pytest.mark.usefixtures("first_call_on_processors")
def test_an_order_names_the_last_one_that_any_gateway_knows(tmp_path):
    names, cluster = ",".join(map(machine_name, range(3))), tmp_path / "cluster"
    options = ["--machines", names, "--gateways", names, "--base-port", BASE_PORT, "--insecure"]
    assert tickgrid("init", TINY, "--dir", cluster, *options).returncode == 0
    with scripted_gateway(0, 1, last_order=5) as behind, scripted_gateway(1, 1, last_order=9) as ahead:
        assert tickgrid("stop", "--keep-pause", "--cluster", cluster).returncode == 0
        assert behind + ahead == ["/v1/stop?after=9&keep_pause=true"]
