"""Every `node` learns that the run is over, and a stop ends one launch only."""

import functools
import os
import re
import shutil
import signal
import time
from contextlib import suppress

import pytest
from cluster import TIMEOUT_S, TINY, eventually
from harness.local import listed_processes
from hotspot import steady_fire
from machines import machine_name
from test_libraries import compile_library

SLOW_CHECKPOINTS = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char* from, const char* to) {
  if (strstr(to, "/checkpoint-")) sleep(7);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000).write(tmp_path)


def signal_machine(cluster, number, what):
    cluster.nodes[number].send_signal(what)
    for process in listed_processes(cluster.data(number)):
        with suppress(ProcessLookupError):
            os.kill(process["pid"], what)


@pytest.fixture
def machines(machines):
    """With one gateway, so that the loss of machine 0 leaves none."""
    return functools.partial(machines, gateways=machine_name(0))


def test_nodes_exit_at_the_last_tick_without_a_gateway(machines):
    cluster = machines(TINY, 5, tick_ms=100, threads=1)
    cluster.start(*range(5))
    cluster.await_tick(10)
    cluster.kill(0)
    for node in cluster.nodes.values():
        assert node.wait(60) == 0


def test_a_signal_to_every_node_saves_without_a_gateway(machines, endless):
    cluster = machines(endless, 5, tick_ms=20, threads=1, checkpoint_every=3600, no_workers=machine_name(0))
    cluster.start(*range(5))
    cluster.await_workers(4)
    cluster.await_tick(20)
    cluster.kill(0)
    for node in cluster.nodes.values():
        node.terminate()
    for number, node in cluster.nodes.items():
        assert node.wait(TIMEOUT_S) == 0, cluster.said(number)
        assert int(re.search(r"saved through tick (\d+)", cluster.said(number))[1]) >= 20


def test_a_signal_to_every_other_node_ends_well_beside_a_gateway_that_hears_no_leader(machines, endless, tmp_path):
    first, second = machine_name(0), machine_name(1)
    cluster = machines(endless, 4, tick_ms=20, threads=1, no_workers=first, no_store=first, coordinators=second)
    cluster.start(*range(4))
    cluster.await_tick(20)
    cluster.kill(0)

    # The gateway comes back, and looks for the leader where there is none.
    cluster.cluster = shutil.copytree(cluster.cluster, tmp_path / "astray")
    file = cluster.cluster / "cluster.toml"
    file.write_text(file.read_text().replace(f'coordinators = ["{second}"]', f'coordinators = ["{machine_name(2)}"]'))
    cluster.start(0)
    cluster.await_status("a gateway without a leader", lambda status: status["leader"] is None)
    for number in 1, 2, 3:
        cluster.nodes[number].terminate()
    cluster.await_exit(1, 2, 3)


def test_a_node_that_runs_only_etcd_exits_without_a_gateway(first_call_on_processors, machines):
    bare = {"no_workers": machine_name(1), "no_store": machine_name(1), "coordinators": machine_name(2)}
    cluster = machines(TINY, 5, tick_ms=20, threads=1, **bare)
    cluster.start(*range(5))
    cluster.await_tick(10)
    cluster.kill(0)
    cluster.await_exit(2, 3, 4)
    assert cluster.nodes[1].wait(5) == 0


def test_machines_that_miss_a_stop_neither_stay_nor_stop_the_next_launch(machines, endless):
    """Of one machine only the node is paused, and of another every process."""
    cluster = machines(endless, 5, tick_ms=20, threads=1)
    cluster.start(*range(5))
    cluster.await_workers(5)
    cluster.await_tick(5)
    cluster.nodes[3].send_signal(signal.SIGSTOP)
    cluster.nodes[4].send_signal(signal.SIGSTOP)
    stopped = int(cluster.order("stop").split()[-1])
    cluster.await_exit(0, 1, 2)
    signal_machine(cluster, 4, signal.SIGSTOP)
    cluster.nodes[3].send_signal(signal.SIGCONT)
    cluster.await_exit(3)

    # As if it had been cut off before the stop.
    (cluster.data(4) / "ending").unlink()
    (cluster.cluster / "ended").unlink(missing_ok=True)
    signal_machine(cluster, 4, signal.SIGCONT)
    cluster.start(0, 1, 2, 3)
    cluster.await_tick(stopped + 10)
    assert [node.poll() for number, node in cluster.nodes.items() if number != 4] == [None] * 4


@pytest.mark.parametrize("ending", ["last tick", "stop"])
def test_a_node_that_was_frozen_until_the_others_had_gone_exits(machines, endless, ending):
    cluster = machines(endless, 5, tick_ms=20, threads=1)
    cluster.start(*range(5))
    cluster.await_tick(5)
    eventually("all to see it run", lambda: all((cluster.data(number) / "begun").exists() for number in range(5)))
    if ending == "last tick":
        # A pause outlasts the launch, so the end cannot come before the machine is frozen.
        paused = cluster.gateway.request_with_retries("POST", "/v1/pause", "").json()["tick"]
        cluster.await_tick(paused, "saved_tick")
        cluster.crash()
        file = cluster.cluster / "cluster.toml"
        file.write_text(file.read_text().replace("[run]\n", f"[run]\nticks = {paused + 300}\n"))
        cluster.start(*range(5))
    cluster.await_workers(5)
    signal_machine(cluster, 4, signal.SIGSTOP)
    cluster.order("stop" if ending == "stop" else "resume")
    cluster.await_exit(0, 1, 2, 3)
    signal_machine(cluster, 4, signal.SIGCONT)
    cluster.await_exit(4)


def test_no_word_of_the_end_is_left_in_the_folder_of_another_run(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, threads=1)
    cluster.start(0, 1, 2)
    eventually("all to see it run", lambda: all((cluster.data(number) / "begun").exists() for number in range(3)))
    (cluster.cluster / "begun").write_text("0123456789abcdef")
    cluster.order("stop")
    cluster.await_exit()
    assert not (cluster.cluster / "ended").exists()


@pytest.mark.parametrize("gateway_answers", [True, False])
def test_a_resume_just_after_a_stop_keeps_the_nodes(machines, endless, gateway_answers):
    """The nodes are paused, so that none ends its wait before the resume. Without TLS, etcd works on meanwhile."""
    cluster = machines(endless, 3, tick_ms=20, threads=1, insecure=True)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    cluster.await_tick(5)
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGSTOP)
    stopped = int(cluster.order("stop").split()[-1])
    ending = cluster.data(2) / "ending"
    eventually("its roles to hear of the stop", ending.exists)
    cluster.nodes[2].send_signal(signal.SIGCONT)
    eventually("a node to see the stop", lambda: "this machine stops" in cluster.said(2))
    cluster.nodes[2].send_signal(signal.SIGSTOP)
    assert cluster.gateway.request("POST", "/v1/resume").status == 200
    cluster.await_tick(stopped + 10)
    eventually("its roles to hear of the resume", lambda: "stopped" not in ending.read_text())
    if not gateway_answers:
        os.kill(listed_processes(cluster.data(0), "gateway")[0]["pid"], signal.SIGSTOP)
    cluster.nodes[2].send_signal(signal.SIGCONT)
    eventually("it to go on", lambda: "this machine goes on" in cluster.said(2) or cluster.nodes[2].poll() is not None)
    assert cluster.nodes[2].poll() is None


def test_a_resume_is_refused_once_a_node_has_exited_for_the_stop(machines, endless):
    cluster = machines(endless, 5, tick_ms=20, threads=1, insecure=True)
    cluster.start(*range(5))
    cluster.await_workers(5)
    cluster.await_tick(5)
    for number in range(3):
        cluster.nodes[number].send_signal(signal.SIGSTOP)
    cluster.order("stop")
    cluster.await_exit(3, 4)
    for order in ("resume", "pause"):
        assert answer_to(cluster, order) == 409


def answer_to(cluster, order):
    def settled():
        status = cluster.gateway.request("POST", f"/v1/{order}").status
        return status != 503 and status

    return eventually("an answer", settled)


def test_a_node_that_is_restarted_just_after_a_stop_does_not_undo_it(machines, endless):
    cluster = machines(endless, 4, tick_ms=20, threads=1, insecure=True)
    cluster.start(0, 1, 2, 3)
    cluster.await_workers(4)
    cluster.await_tick(5)
    for number in range(3):
        cluster.nodes[number].send_signal(signal.SIGSTOP)
    cluster.order("stop")
    eventually("a node to see the stop", lambda: "this machine stops" in cluster.said(3))
    cluster.nodes[3].send_signal(signal.SIGSTOP)
    for number in range(3):
        cluster.nodes[number].send_signal(signal.SIGCONT)
    eventually("the others to see it", lambda: all("this machine stops" in cluster.said(each) for each in range(3)))
    cluster.nodes[3].terminate()
    cluster.nodes[3].send_signal(signal.SIGCONT)
    eventually("its answer", lambda: "stops once" in cluster.said(3) or cluster.nodes[3].poll() is not None)
    cluster.nodes[3].terminate()  # Only a second signal cuts its lingering short.
    cluster.nodes[3].wait(TIMEOUT_S)
    cluster.start(3)
    eventually("the gateway's node to decide", lambda: "goes on" in cluster.said(0) or cluster.nodes[0].poll() == 0)
    assert "goes on" not in cluster.said(0)


def test_one_slow_save_serves_all_the_nodes_that_get_sigterm(machines, endless, tmp_path, monkeypatch):
    cluster = machines(endless, 4, tick_ms=20, threads=1, checkpoint_every=0)
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(tmp_path / "slow.so", SLOW_CHECKPOINTS)))
    monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + " verify_asan_link_order=0")
    cluster.start(0, 1, 2, 3)
    cluster.await_workers(4)
    reached = cluster.await_tick(5)["tick"]
    # Its store cannot drain while it is paused, so the node cannot leave by itself before it is paused in turn.
    store = listed_processes(cluster.data(3), "store")[0]["pid"]
    os.kill(store, signal.SIGSTOP)
    cluster.nodes[3].terminate()
    cluster.await_status("its worker to leave", lambda now: sum(not each["leaving"] for each in now["workers"]) == 3)
    cluster.nodes[3].send_signal(signal.SIGSTOP)
    for number in range(3):
        cluster.nodes[number].terminate()
    cluster.await_status("all to leave", lambda now: all(each["leaving"] for each in now["workers"]))
    os.kill(store, signal.SIGCONT)
    time.sleep(2)  # so that the last node asks in a later tick than the others
    cluster.nodes[3].send_signal(signal.SIGCONT)
    cluster.await_exit()
    for number in range(4):
        assert int(re.search(r"saved through tick (\d+)", cluster.said(number))[1]) >= reached


def test_heads_stay_for_the_save_when_every_process_gets_sigterm(machines, endless):
    """As under Slurm. The coordinators exit too, so for a while nobody leads."""
    heads = ",".join(map(machine_name, range(3)))
    cluster = machines(endless, 6, tick_ms=20, threads=1, checkpoint_every=0, no_workers=heads, no_store=heads)
    cluster.start(*range(6))
    cluster.await_workers(3)
    reached = cluster.await_tick(5)["tick"]
    slow_to_restart = [listed_processes(cluster.data(number), "coordinator")[0]["pid"] for number in (1, 2)]
    for pid in slow_to_restart:
        os.kill(pid, signal.SIGSTOP)
    for number in range(6):
        signal_machine(cluster, number, signal.SIGTERM)
    time.sleep(3.5)
    for pid in slow_to_restart:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    cluster.await_exit()
    assert int(re.search(r"saved through tick (\d+)", cluster.said(5))[1]) >= reached
