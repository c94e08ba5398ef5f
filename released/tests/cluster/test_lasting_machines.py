"""Machines that leave together take nothing with them, and a run that has lost its disks says so."""

import json
import shutil

import pytest
from cluster import TIMEOUT_S, TINY, assert_published, eventually, tickgrid
from harness import golden
from harness.local import listed_processes
from hotspot import steady_fire
from machines import machine_name
from test_etcd_rot import frozen
from test_etcd_votes import await_seated
from test_trusted_log import await_listed

LISTED, LATER = (0, 1, 2), (3, 4, 5)


def names(numbers):
    return ",".join(map(machine_name, numbers))


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=60).write(tmp_path)


def await_stores(cluster, numbers):
    eventually(
        "their stores to be used", lambda: all((cluster.data(each) / "store/witness").exists() for each in numbers)
    )
    await_listed(cluster, numbers)


def start_with_workers_on_the_later(machines, scenario, listed):
    cluster = machines(scenario, listed, tick_ms=50, threads=1, checkpoint_every=0, no_workers=names(LISTED))
    cluster.start(*LISTED, *LATER)
    await_stores(cluster, LISTED + LATER)
    cluster.await_workers(3)
    cluster.await_tick(cluster.await_tick(0)["tick"] + 20)
    return cluster


def assert_goes_on_from(cluster, scenario, saved):
    cluster.start(6)
    status = cluster.await_status(
        "a later tick", lambda now: now["state"] == "running" and (now["tick"] or 0) > saved + 200
    )
    assert status["saved_tick"] >= saved and status["given_up_tick"] is None
    assert_published(cluster.stream(saved + 5), golden.reference(scenario, "--ticks", saved + 6))


@pytest.mark.parametrize("listed", [3, 6])
def test_the_stores_of_all_the_workers_machines_leave_at_sigterm(machines, endless, listed):
    cluster = start_with_workers_on_the_later(machines, endless, listed)
    for number in LATER:
        cluster.nodes[number].terminate()
    cluster.await_exit(*LATER)
    assert not any("keep its disk" in cluster.said(number) for number in LATER)
    assert_goes_on_from(cluster, endless, cluster.await_tick(20, "saved_tick")["saved_tick"])


def test_machines_that_joined_may_lose_their_power_together(machines, endless):
    cluster = start_with_workers_on_the_later(machines, endless, 3)
    saved = int(cluster.order("save").split()[-1])
    cluster.kill(*LATER)
    assert_goes_on_from(cluster, endless, saved)


def test_a_store_leaves_although_its_machines_worker_cannot(machines, endless):
    cluster = machines(endless, 4, tick_ms=50, threads=1)
    cluster.start(*range(4))
    await_stores(cluster, range(4))
    cluster.await_workers(4)
    cluster.order("save")
    (worker,) = listed_processes(cluster.data(3), "worker")
    with frozen(worker["pid"]):
        cluster.nodes[3].terminate()
        eventually("its store to leave", lambda: not listed_processes(cluster.data(3), "store"))
        assert cluster.nodes[3].poll() is None and "without having drained" not in cluster.said(3)
    cluster.await_exit(3)


def test_a_stopped_run_needs_none_of_the_machines_that_joined(machines, endless):
    cluster = start_with_workers_on_the_later(machines, endless, 3)
    saved = int(cluster.order("stop").split()[-1])
    cluster.await_exit()
    cluster.start(*LISTED)
    assert_goes_on_from(cluster, endless, saved)


def test_the_first_machine_can_be_forgotten_through_another_gateway(machines, endless):
    def status():
        return json.loads(tickgrid("status", "--cluster", cluster.cluster, "--json").stdout or '{"reason": ""}')

    def refusal(*words):
        result = tickgrid("forget", "--cluster", cluster.cluster, *words)
        assert result.returncode != 0
        return result.stderr

    cluster = machines(endless, 3, tick_ms=50, threads=1, gateways=None)
    cluster.start(*LISTED)
    await_seated(cluster.data(number) / "etcd" for number in LISTED)
    await_stores(cluster, LISTED)
    cluster.await_tick(20)
    assert "is up" in refusal(machine_name(0))
    assert "404" in refusal("misspelt")
    saved = int(cluster.order("stop").split()[-1])
    cluster.await_exit()

    cluster.start(1, 2, trust_etcd_disk=True)
    eventually("it to ask", lambda: "trust-log" in status()["reason"])
    assert "--trust-log" in refusal(machine_name(0))
    cluster.order("forget", machine_name(0), "--trust-log")
    cluster.crash()
    cluster.start(1, 2, trust_etcd_disk=True)
    eventually("it to go on unasked", lambda: (status().get("saved_tick") or 0) > saved)


def test_verify_does_not_pass_chunks_that_nobody_is_known_to_have(machines, endless):
    def verify():
        return tickgrid("verify", "--cluster", cluster.cluster, "--data", cluster.data(0))

    cluster = machines(endless, 6, tick_ms=50, threads=1, no_store=names(LISTED), no_workers=names(LATER))
    cluster.start(*LISTED, *LATER)
    cluster.await_tick(0)
    cluster.await_tick(int(cluster.order("pause").split()[-1]), "saved_tick")
    eventually("a sound run", lambda: verify().returncode == 0)
    cluster.kill(*LATER)
    cluster.await_status("the stores to be missed", lambda status: not status["saved_tick_is_held"])
    result = verify()
    assert result.returncode == 3 and "chunks have any copy" in result.stdout


def test_a_cluster_does_not_begin_again_on_empty_disks(machines, endless):
    cluster = machines(endless, 3, tick_ms=50, threads=1)
    cluster.start(*LISTED)
    cluster.await_tick(0)
    cluster.order("stop")
    cluster.await_exit()
    cluster.forget_disks()
    for number in LISTED:
        shutil.rmtree(cluster.data(number))

    cluster.start(*LISTED)
    status = cluster.await_status("an outcome", lambda now: "had begun" in now["reason"] or now["tick"] is not None)
    assert status["tick"] is None and str(cluster.cluster / "begun") in status["reason"]
    eventually("the node to say so", lambda: "had begun" in cluster.said(0))
    cluster.crash()

    # The coordinators no longer know of it, but another machine does.
    cluster.data(3).mkdir(mode=0o700)
    (cluster.cluster / "begun").rename(cluster.data(3) / "begun")
    cluster.start(*LISTED)
    cluster.await_tick(0)
    cluster.start(3)
    assert cluster.nodes[3].wait(TIMEOUT_S) == 2 and "has begun again" in cluster.said(3)


@pytest.mark.parametrize("lacks", [[], ["no_store", "no_workers"]])
def test_one_machine_that_remembers_the_run_keeps_a_new_one_from_beginning(machines, endless, lacks):
    cluster = machines(endless, 4, tick_ms=50, threads=1, **dict.fromkeys(lacks, machine_name(3)))
    cluster.data(3).mkdir(mode=0o700)
    mark = cluster.data(3) / "begun"
    mark.write_text("0123456789abcdef")
    cluster.start(3)
    eventually("its roles to start", lambda: "is machine 3" in cluster.said(3))
    cluster.start(*LISTED)
    status = cluster.await_status("an outcome", lambda now: "had begun" in now["reason"] or now["tick"] is not None)
    assert status["tick"] is None and str(mark) in status["reason"] and machine_name(3) in status["reason"]
    mark.unlink()
    cluster.await_tick(0)


def test_up_does_not_begin_again_on_empty_disks(tmp_path):
    words = ["up", TINY, "--dir", tmp_path / "run", "--ticks", 5, "--workers", 1, "--listen", "127.0.0.1:0"]
    assert tickgrid(*words).returncode == 0
    for part in ("etcd", "stores"):
        shutil.rmtree(tmp_path / "run" / part)
    result = tickgrid(*words)
    assert result.returncode == 2 and "had begun" in result.stderr
