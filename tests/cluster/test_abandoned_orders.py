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
    eventually("it to know the run", lambda: other.request_with_retries("GET", "/v1/inputs").status == 200)
    processes = json.loads((cluster.data(0) / "processes.json").read_text())
    frozen = next(process["pid"] for process in processes if process["role"] == "gateway")
    orders = [order.format(**other.status()) for order in orders]
    os.kill(frozen, signal.SIGSTOP)
    eventually("it to freeze", lambda: "State:\tT" in Path(f"/proc/{frozen}/status").read_text())
    clients = [socket.create_connection((machine_name(0), BASE_PORT), TIMEOUT_S) for _ in orders]
    for client, order in zip(clients, orders):
        client.sendall(f"POST /v1/{order} HTTP/1.1\r\nHost: {cluster.address}\r\nContent-Length: 0\r\n\r\n".encode())
        if hangs_up:
            client.close()
    if not hangs_up:
        time.sleep(0.1)  # The patience of the clients.
    assert other.request_with_retries("POST", "/v1/resume").status == 200
    os.kill(frozen, signal.SIGCONT)
    time.sleep(3)
    for client in clients:
        client.close()
    return other.status()["intent"]


def test_a_thawed_gateway_drops_the_orders_of_clients_that_have_gone(machines):
    cluster = machines(TINY, 3, **TWO_GATEWAYS)
    assert intent_after_late_orders(cluster, ["pause", "pause?holder=7", "stop"], hangs_up=True) == "run"


def test_a_thawed_gateway_dates_an_order_by_its_arrival(machines):
    cluster = machines(TINY, 3, **TWO_GATEWAYS)
    assert intent_after_late_orders(cluster, ["pause", "pause?holder=7", "stop"], hangs_up=False) == "run"


def test_an_order_that_names_the_last_one_undoes_no_later_one(machines):
    cluster = machines(TINY, 3, **TWO_GATEWAYS)
    orders = ["pause?after={last_order}", "pause?holder=7&after={last_order}", "stop?after={last_order}"]
    assert intent_after_late_orders(cluster, orders, hangs_up=False) == "run"
    other = Gateway(f"http://{machine_name(1)}:{BASE_PORT}", timeout_s=TIMEOUT_S)
    seen = other.status()

    def answer(order):
        return other.request("POST", "/v1/" + order.format(**seen)).status

    assert [answer(order + "?after={last_order}") for order in ["pause", "pause", "resume"]] == [200, 200, 409]
    assert answer(f"trust-log?roll_call={seen['roll_call'] + 1}") == 409
    assert answer("trust-log") == answer("forget?machines=gone&trust_log=true") == 400


def test_a_late_pause_does_not_take_a_later_one_from_its_holder(up):
    cluster = up(TINY, 1, tick_ms=500)
    cluster.await_tick(0)
    before = cluster.gateway.status()["last_order"]
    cluster.gateway.post("/v1/pause?holder=7")
    assert cluster.gateway.request("POST", f"/v1/pause?after={before}").status == 409


def test_the_retry_of_a_stop_that_keeps_a_pause_undoes_no_later_resume(up):
    cluster = up(TINY, 1, tick_ms=500)
    before = cluster.await_tick(0)["last_order"]
    cluster.gateway.post("/v1/resume")
    assert cluster.gateway.request("POST", f"/v1/stop?keep_pause=true&after={before}").status == 409


def test_a_late_repartition_or_drain_is_refused_and_a_retry_is_not_obeyed_twice(up):
    cluster = up(TINY, 3, tick_ms=500)
    cluster.await_workers(3)

    def answer(order, after, key=None):
        return cluster.gateway.request(
            "POST", f"/v1/{order}?after={after}", None, key and {"Idempotency-Key": key}
        ).status

    def last_order():
        return cluster.gateway.status()["last_order"]

    before = cluster.await_tick(0)["last_order"]
    cluster.gateway.post("/v1/resume")
    assert [answer(order, before) for order in ["repartition", "workers/0/drain"]] == [409, 409]
    before = last_order()
    assert [answer("repartition", before) for _ in range(2)] == [200, 409]
    assert answer("workers/0/drain", before) == 409
    latest = last_order()
    assert [answer("repartition", latest, "key") for _ in range(2)] == [200, 200]
    assert answer("pause", before) == 200, "a repartition outruns no pause"
    before = last_order()
    assert answer("workers/0/drain", before) == 200
    assert answer("workers/1/drain", before) == 409, "it was held up, and may leave too few workers"
    assert answer("workers/1/drain", last_order()) == 200
