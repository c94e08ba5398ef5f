"""What a load balancer, a browser and an operator are told about a cluster."""

import json
import socket
import ssl
import subprocess
from contextlib import closing
from http.client import HTTPSConnection

from cluster import eventually
from harness.gateway import Gateway
from harness.local import frozen
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from snapshots import ENDLESS
from test_etcd_votes import await_seated
from snapshots import succeed


def test_a_gateway_is_ready_only_while_it_can_answer(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, tick_ms=20)

    def await_readiness(code):
        cluster.await_status(f"a {code}", lambda _: cluster.gateway.request("GET", "/readyz").status == code)
        assert cluster.gateway.request("GET", "/healthz").status == 200
        assert cluster.gateway.request("GET", "/v1/cells?x=0&y=0&width=1&height=1").status == code

    await_readiness(200)
    cluster.await_tick(cluster.gateway.post("/v1/pause").json()["tick"], "saved_tick")
    await_readiness(200)
    with frozen([process["pid"] for process in cluster.processes("coordinator")]):
        await_readiness(503)


def test_a_gateway_that_answers_for_a_halted_run_is_ready(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, tick_ms=20)
    cluster.await_tick(1, "saved_tick")
    with frozen([process["pid"] for process in cluster.processes("store")[1:]]):
        cluster.await_state("halted")
        eventually(
            "a window", lambda: cluster.gateway.request("GET", "/v1/cells?x=0&y=0&width=1&height=1").status == 200
        )
        eventually("readiness", lambda: cluster.gateway.request("GET", "/readyz").status == 200)


def test_a_run_at_rest_is_not_ready_without_its_workers(up, tmp_path):
    cluster = up(steady_fire(5, radius=20).write(tmp_path), 1, tick_ms=0, stay=True)
    cluster.await_state("finished")
    eventually("readiness", lambda: cluster.gateway.request("GET", "/readyz").status == 200)
    with frozen([cluster.up.pid, cluster.processes("worker")[0]["pid"]]):
        eventually("its end", lambda: cluster.gateway.request("GET", "/readyz").status == 503)
    eventually("its return", lambda: cluster.gateway.request("GET", "/readyz").status == 200)


def test_an_event_source_is_told_that_a_finished_run_has_no_more(up, tmp_path):
    cluster = up(steady_fire(5, radius=20).write(tmp_path), 1, tick_ms=0, stay=True)
    cluster.await_state("finished")
    for last, code in (3, 200), (4, 204):
        assert cluster.gateway.request("GET", "/v1/ticks", headers={"Last-Event-ID": str(last)}).status == code


def test_large_answers_are_whole_over_each_version_of_tls(machines, tmp_path):
    cluster = machines(steady_fire(3, radius=200).write(tmp_path), 3, tick_ms=0, threads=1)
    cluster.start(0, 1, 2, stay=True)
    cells = cluster.await_status("the end", lambda now: now["state"] == "finished")["cells"]
    target = f"/v1/cells?x={(1 << 20) - 300}&y={(1 << 20) - 300}&width=600&height=600"
    bodies = set()
    for version in ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3:
        tls = cluster.gateway.tls()
        tls.minimum_version = tls.maximum_version = version
        with closing(HTTPSConnection(machine_name(0), BASE_PORT, timeout=60, context=tls)) as connection:
            # Small responses take another way through TLS, so the two kinds alternate.
            for asked in "/healthz", target, "/healthz", target:
                connection.request("GET", asked, headers=cluster.gateway.credentials())
                bodies.add(connection.getresponse().read())
            assert version == ssl.TLSVersion.TLSv1_2 or connection.sock.cipher()[0] == "TLS_AES_128_GCM_SHA256"
    _, large = sorted(bodies, key=len)
    assert len(json.loads(large)["rows"]) == cells > 100_000


def test_the_status_names_whom_the_cluster_lacks_and_browsers_get_the_public_certificate(machines, tmp_path):
    cluster = machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, tick_ms=20, threads=1)
    public, key = cluster.credentials / "gateway.pem", cluster.credentials / "gateway.key"
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=agency"
    options = ["-addext", "subjectAltName=DNS:fire.example.org", "-out", public, "-keyout", key]
    subprocess.run(["openssl", *request.split(), *options], check=True, capture_output=True)

    cluster.start(0, 1, 2)
    status = cluster.await_status("every store", lambda now: now["tick"] and len(now["stores"]) == 3)
    assert len(status["etcd"]) == 3 and "stores      all 3 are up" in cluster.order("status")
    anybody = Gateway(cluster.gateway.url, str(cluster.credentials / "authority.pem"))
    eventually("readiness", lambda: anybody.request("GET", "/readyz").status == 200)
    with socket.create_connection((machine_name(0), BASE_PORT)) as plain:
        ssl.create_default_context(cafile=public).wrap_socket(plain, server_hostname="fire.example.org").close()

    absent = machine_name(2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.kill(2)
    member = f"{absent}:{BASE_PORT + 4}"
    cluster.await_status(
        "the loss", lambda now: now["missing_etcd_members"] == [member] and now["stores"][2]["state"] == "silent"
    )
    printed = cluster.order("status")
    assert f"2 on {absent} is silent" in printed and f"{member} is missing" in printed

    cluster.crash()
    cluster.start(0, 1)
    cluster.await_status("it to wait", lambda now: now["awaited_machines"] == [absent])
    # Until one leads, the coordinators take turns to say whom they have not heard.
    eventually("the command to say so", lambda: f"waiting for {absent}" in cluster.order("status"))


def test_a_halted_run_that_has_yet_to_come_to_rest_is_ready(up, tmp_path):
    """It does not rest while it owes the answer to a stop, which one store alone cannot witness."""
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, tick_ms=3_600_000, stay=True)
    cluster.await_tick(0)
    stores = [process["pid"] for process in cluster.processes("store")]
    with frozen(stores[1:]), closing(cluster.gateway.connect()) as order:
        cluster.await_status("the halt", lambda now: now["reason_kind"] == "too_few_stores")
        order.request("POST", "/v1/stop")
        cluster.await_status("the stop", lambda now: now["intent"] == "stop" and not now["at_rest"])
        eventually("readiness", lambda: cluster.gateway.request("GET", "/readyz").status == 200)
        status = cluster.gateway.status()
        assert status["state"] == "halted" and status["reason_kind"] != "requested" and not status["at_rest"]


def test_a_branch_that_rests_on_its_origins_tick_names_an_epoch_that_has_a_table(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    first = up(scenario, 1, tick_ms=20)
    first.await_tick(1)
    first.await_tick(first.gateway.post("/v1/pause").json()["tick"], "saved_tick")
    succeed("snapshot", "--dir", first.run_dir, "--out", tmp_path / "snapshot")
    branch = up(scenario, 1, name="branch", from_=tmp_path / "snapshot", keep_pause=True)
    status = branch.await_status("its tick", lambda now: now["tick"] is not None)
    epoch = branch.gateway.get("/v1/cells", x=0, y=0, width=1, height=1).json()["epoch"]
    assert epoch == status["epoch"] == branch.gateway.get("/v1/table", epoch=epoch).json()["epoch"]
