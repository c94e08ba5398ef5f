"""An order that a frozen gateway reads late does not undo a later one."""

import json
import os
import signal
import socket
import time
from pathlib import Path

from cluster import TIMEOUT_S, TINY, eventually
from harness.gateway import Gateway
from machines import BASE_PORT, machine_name

TWO_GATEWAYS = dict(gateways=f"{machine_name(0)},{machine_name(1)}", insecure=True, tick_ms=1000)


def intent_after_late_orders(cluster, orders, hangs_up):
    """Gateway 0 is frozen while it is sent the orders, and thaws once gateway 1 has resumed the run."""
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    other = Gateway(f"http://{machine_name(1)}:{BASE_PORT}", timeout_s=TIMEOUT_S)
    processes = json.loads((cluster.data(0) / "processes.json").read_text())
    frozen = next(process["pid"] for process in processes if process["role"] == "gateway")
    os.kill(frozen, signal.SIGSTOP)
    eventually("it to freeze", lambda: "State:\tT" in Path(f"/proc/{frozen}/status").read_text())
    clients = [socket.create_connection((machine_name(0), BASE_PORT), TIMEOUT_S) for _ in orders]
    for client, order in zip(clients, orders):
        client.sendall(f"POST /v1/{order} HTTP/1.1\r\nHost: {cluster.address}\r\nContent-Length: 0\r\n\r\n".encode())
        if hangs_up:
            client.close()
    assert other.request_with_retries("POST", "/v1/resume").status == 200
    os.kill(frozen, signal.SIGCONT)
    time.sleep(3)
    for client in clients:
        client.close()
    return other.status()["intent"]


def test_a_thawed_gateway_drops_the_orders_of_clients_that_have_gone(machines):
    cluster = machines(TINY, 3, **TWO_GATEWAYS)
    assert intent_after_late_orders(cluster, ["pause", "pause?holder=7", "stop"], hangs_up=True) == "run"
