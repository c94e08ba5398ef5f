"""The commands turn from a gateway that cannot serve to one that can."""

import json
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import TINY, eventually, tickgrid
from machines import BASE_PORT, machine_name

SILENT_AFTER_S = 0.4


@contextmanager
def scripted_gateway(number, leader):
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
            self.answer(200, {"state": "halted" if leader is None else "running", "leader": leader, "workers": []})

        def do_POST(self):
            orders.append(self.path)
            self.answer(503 if leader is None else 200, {"tick": 7, "detail": "no leader"})

    with ThreadingHTTPServer((machine_name(number), BASE_PORT), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield orders
        finally:
            server.shutdown()


def test_the_commands_leave_a_gateway_that_hears_no_leader(tmp_path):
    names, cluster = ",".join(map(machine_name, range(3))), tmp_path / "cluster"
    options = ["--machines", names, "--gateways", names, "--base-port", BASE_PORT, "--insecure"]
    assert tickgrid("init", TINY, "--dir", cluster, *options).returncode == 0
    with scripted_gateway(0, leader=None) as cut_off:
        assert json.loads(tickgrid("status", "--cluster", cluster, "--json").stdout)["state"] == "halted"
        with scripted_gateway(2, leader=1) as well:
            assert json.loads(tickgrid("status", "--cluster", cluster, "--json").stdout)["state"] == "running"

            def save_at_one_gateway():
                cut_off.clear(), well.clear()
                began = time.monotonic()
                assert tickgrid("save", "--cluster", cluster).returncode == 0
                # If this process stalls for so long, its gateway seems silent, and the other is rightly asked too.
                assert not cut_off or time.monotonic() - began > SILENT_AFTER_S
                return not cut_off

            eventually("a save during which no gateway seems silent", save_at_one_gateway)
            assert well == ["/v1/save"]


def test_the_operators_word_is_given_once(tmp_path):
    names, cluster = ",".join(map(machine_name, range(3))), tmp_path / "cluster"
    options = ["--machines", names, "--gateways", names, "--base-port", BASE_PORT, "--insecure"]
    assert tickgrid("init", TINY, "--dir", cluster, *options).returncode == 0
    with scripted_gateway(1, leader=None) as one, scripted_gateway(2, leader=None) as another:
        assert tickgrid("trust-log", "--cluster", cluster).returncode == 1
        assert one + another == ["/v1/trust-log"]
