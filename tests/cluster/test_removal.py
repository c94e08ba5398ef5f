"""Machines are removed one at a time, as the guide says, and their disks go with them."""

import contextlib
import json
import os
import shutil
import signal

from cluster import TIMEOUT_S, assert_published, eventually, tickgrid
from harness import golden
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from test_etcd_votes import await_seated
from test_libraries import compile_library
from test_restored_machine import LAGGING, NEWEST, RESTORED, take_snapshot

# Each call that a `node` makes to etcd from its main thread takes 1.2 s longer. Its roles are not affected.
SLOW_CALLS_TO_ETCD = """
#define _GNU_SOURCE
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
__attribute__((constructor)) static void spare_the_roles(void) { unsetenv("LD_PRELOAD"); }
int connect(int link, __CONST_SOCKADDR_ARG to, socklen_t size) {
  const struct sockaddr_in* address = to.__sockaddr_in__;
  if (gettid() == getpid() && address->sin_family == AF_INET && ntohs(address->sin_port) == PORT) usleep(1200000);
  return syscall(SYS_connect, link, address, size);
}
"""


def chunks_of(cluster, number):
    return {path.name for path in (cluster.data(number) / "store").glob("*.chunk")}


def test_a_paused_run_outlives_every_machine_that_held_its_tick(machines, tmp_path):
    scenario = steady_fire(ticks=1_000_000).write(tmp_path)
    heads, first, later = (0, 1, 2), (3, 4, 5), (6, 7, 8)
    options = {"no_store": ",".join(map(machine_name, heads)), "no_workers": ",".join(map(machine_name, first))}
    options["lasting"] = ",".join(map(machine_name, heads + first + later))
    cluster = machines(scenario, 6, tick_ms=50, checkpoint_every=0, threads=1, **options)
    cluster.start(*heads, *first)
    cluster.vouch_for_log("3 are up")
    cluster.await_tick(5)
    tick = int(cluster.order("pause").split()[-1])
    cluster.await_tick(tick, "saved_tick")
    saved = set.union(*(chunks_of(cluster, number) for number in first))
    cluster.start(*later, workers=0)

    for number in first:
        cluster.nodes[number].terminate()
        cluster.await_exit(number)
        assert "drained; this machine stops" in cluster.said(number)
        shutil.rmtree(cluster.data(number))
    assert sum(saved <= chunks_of(cluster, number) for number in later) >= 2

    assert cluster.order("save") == f"saved tick {tick}\n"
    cluster.order("resume")
    assert_published(cluster.stream(tick + 5), golden.reference(scenario, "--ticks", tick + 6))


def test_sigterm_to_all_saves_though_a_worker_has_just_died(machines, tmp_path):
    heads = ",".join(map(machine_name, range(3)))
    cluster = machines(steady_fire(ticks=1_000_000).write(tmp_path), 6, checkpoint_every=0, threads=1, no_workers=heads)
    cluster.start(*range(6))
    cluster.await_workers(3)
    reached = cluster.await_tick(10)["tick"]
    processes = json.loads((cluster.data(5) / "processes.json").read_text())
    cluster.nodes[5].terminate()
    with contextlib.suppress(ProcessLookupError):
        os.kill(next(each["pid"] for each in processes if each["role"] == "worker"), signal.SIGKILL)
    for number in range(5):
        cluster.nodes[number].terminate()
    cluster.await_exit()
    cluster.start(*range(6))
    assert cluster.await_tick(reached + 5)["saved_tick"] >= reached


def test_sigterm_to_all_ends_a_run_that_has_no_workers(machines, tmp_path):
    cluster = machines(steady_fire(ticks=1_000_000).write(tmp_path), 4, checkpoint_every=0.5, threads=1)
    cluster.start(0, 1, 2, workers=0)
    cluster.start(3)
    cluster.await_tick(0, "saved_tick")
    cluster.kill(3)
    for node in cluster.nodes.values():
        node.terminate()
    cluster.await_exit()


def test_a_head_is_drained_only_while_the_others_go_on_without_it(machines, tmp_path):
    heads, gateway = ",".join(map(machine_name, range(3))), machine_name(3)
    options = {"no_workers": heads, "no_store": heads, "coordinators": heads, "gateways": gateway}
    cluster = machines(steady_fire(1_000_000, radius=30).write(tmp_path), 6, threads=1, **options)
    cluster.start(*range(6))
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    eventually("a leader", lambda: "running" in tickgrid("status", "--cluster", cluster.cluster, "--json").stdout)
    cluster.nodes[0].terminate()
    cluster.await_exit(0)
    assert "drained; this machine stops" in cluster.said(0)
    assert_is_needed(cluster, 1, "etcd has no sound majority without it")


def test_a_head_is_drained_though_each_call_to_etcd_takes_over_a_second(machines, tmp_path, monkeypatch):
    """A look takes seven seconds, and it needs three."""
    heads, gateway = ",".join(map(machine_name, range(3))), machine_name(3)
    options = {"no_workers": heads, "no_store": heads, "coordinators": heads, "gateways": gateway}
    cluster = machines(steady_fire(1_000_000, radius=30).write(tmp_path), 6, tick_ms=100, threads=1, **options)
    cluster.start(*range(1, 6))
    slow_calls = compile_library(tmp_path / "slow.so", SLOW_CALLS_TO_ETCD, f"-DPORT={BASE_PORT + 4}")
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(slow_calls))
        environment.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + " verify_asan_link_order=0")
        cluster.start(0, grace=TIMEOUT_S)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    eventually("a leader", lambda: "running" in tickgrid("status", "--cluster", cluster.cluster, "--json").stdout)
    cluster.nodes[0].terminate()
    cluster.await_exit(0)
    assert "drained; this machine stops" in cluster.said(0)


def test_a_head_is_not_drained_while_it_has_what_the_others_have_lost(machines, tmp_path, monkeypatch):
    heads, worker = ",".join(map(machine_name, range(3))), machine_name(3)
    options = {"no_workers": heads, "no_store": heads, "coordinators": worker, "threads": 1, "checkpoint_every": 0.2}
    cluster = machines(steady_fire(1_000_000, radius=30).write(tmp_path), 6, tick_ms=20, **options)
    cluster.start(*range(6))
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    tick = cluster.await_tick(3, "saved_tick")["tick"]
    cluster.crash()
    restore = take_snapshot(cluster)

    cluster.start(RESTORED, NEWEST, 3, 4, 5)
    cluster.await_tick(tick + 100, "saved_tick")
    cluster.crash()

    restore()
    cluster.start(RESTORED, LAGGING, 3, 4, 5)
    cluster.await_status("it to halt", lambda status: "etcd has lost" in status["reason"])

    # Its etcd never opens the log, so that nothing can replace it.
    idle_etcd = tmp_path / "etcd"
    idle_etcd.write_text('#!/bin/sh\n[ "$1" = --version ] && exec etcd --version\nexec sleep 600\n')
    idle_etcd.chmod(0o755)
    monkeypatch.setenv("TICKGRID_ETCD", str(idle_etcd))
    cluster.forget_disks(NEWEST)
    cluster.start(NEWEST)
    eventually("its third start", lambda: cluster.said(NEWEST).count("its logs are in") == 3)
    assert_is_needed(cluster, NEWEST)


def test_the_last_coordinator_is_not_drained(machines, tmp_path):
    head = machine_name(3)
    options = {"no_workers": head, "no_store": head, "coordinators": head}
    cluster = machines(steady_fire(1_000_000, radius=30).write(tmp_path), 4, threads=1, **options)
    cluster.start(*range(4))
    cluster.await_tick(3)
    assert_is_needed(cluster, 3, "no other coordinator leads")


def assert_is_needed(cluster, number, why=""):
    node = cluster.nodes.pop(number)
    node.terminate()
    assert node.wait(TIMEOUT_S) == 1
    assert f"{why}; keep its disk" in cluster.said(number) and "drained;" not in cluster.said(number)
