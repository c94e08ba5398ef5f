"""When the stores confirm etcd's log for a new leader, and what the operator can do when they cannot."""

import json
import os
import shutil
import signal

import pytest
from cluster import eventually
from hotspot import steady_fire
from local_etcd import await_caught_up, await_rewritten
from machines import machine_name
from test_etcd_rot import EARLY, add_input, assert_goes_on_rightly, frozen, pause
from test_etcd_votes import await_seated


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000, radius=20).write(tmp_path)


def await_listed(cluster, stores):
    """A run begins with any two."""
    machines = set(map(machine_name, stores))
    cluster.await_status("its stores", lambda status: machines <= {store["machine"] for store in status["stores"]})


def await_stores(cluster, stores):
    """Until they are listed, and know that their disks are not old. They hear that within two writes of the leader."""
    await_listed(cluster, stores)
    witnesses = [cluster.data(number) / "store/witness" for number in stores]
    eventually("witnesses", lambda: all(witness.exists() for witness in witnesses))
    await_rewritten(witnesses, 3)


def await_witnesses(cluster, stores):
    """Returns once etcd's members are seated, and these machines' stores are listed and have caught up."""
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    await_stores(cluster, stores)
    return await_saving(cluster)


def await_saving(cluster):
    return cluster.await_tick(cluster.await_tick(0)["tick"] + 30, "saved_tick")["saved_tick"]


def await_reason(cluster, words):
    cluster.await_status(words, lambda status: words in status["reason"])


def assert_finds_stores_empty(cluster):
    status = cluster.await_status("a verdict", lambda status: "stores are empty" in status["reason"] or status["tick"])
    assert status["state"] == "halted"


def test_a_run_with_empty_stores_does_not_take_over_a_log_of_its_name(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0.2, insecure=True)
    cluster.start(0, 1, 2)
    saved = await_witnesses(cluster, range(3))
    cluster.crash()
    cluster.forget_disks()
    for number in range(3):
        (cluster.data(number) / "store").rename(cluster.folder / f"store-{number}")
    cluster.start(0, 1, 2)
    assert_finds_stores_empty(cluster)

    cluster.crash()
    for number in range(3):
        shutil.rmtree(cluster.data(number) / "store")
        (cluster.folder / f"store-{number}").rename(cluster.data(number) / "store")
    cluster.start(0, 1, 2)
    assert cluster.await_tick(0, "saved_tick")["saved_tick"] >= saved


def test_empty_stores_on_other_machines_do_not_confirm_a_survivor(machines, endless):
    heads, rest = (",".join(map(machine_name, numbers)) for numbers in (range(3), range(3, 6)))
    cluster = machines(endless, 6, tick_ms=20, checkpoint_every=0.2, no_store=heads, no_workers=rest)
    cluster.start(*range(6))
    await_witnesses(cluster, range(3, 6))
    cluster.kill(5)
    # Or the store that is left might have witnessed more than the survivor has, and so show the loss.
    await_caught_up(cluster.data(2) / "etcd", [cluster.data(number) / "etcd" for number in (0, 1)])
    cluster.kill(2)
    add_input(cluster, EARLY)
    cluster.crash()
    for number in (0, 1, 3, 4):
        shutil.rmtree(cluster.data(number))
    cluster.start(0, 1, 2, refound_etcd=True)
    cluster.start(3, 4, 5)
    assert_finds_stores_empty(cluster)


def test_stores_that_are_killed_with_the_leader_need_no_third(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    await_witnesses(cluster, range(3))
    cluster.kill(2)
    saved = await_saving(cluster)
    with frozen(*(node.pid for node in cluster.nodes.values())):
        for number in cluster.nodes:
            for process in json.loads((cluster.data(number) / "processes.json").read_text()):
                if process["role"] in ("store", "coordinator"):
                    os.kill(process["pid"], signal.SIGKILL)
    assert await_saving(cluster) > saved


def test_two_rebooted_machines_of_three_resume_on_the_operators_word(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    await_witnesses(cluster, range(3))
    add_input(cluster, EARLY)
    inputs = pause(cluster)
    cluster.crash()
    cluster.forget_disks()
    cluster.start(0, 1, trust_etcd_disk=True)
    await_reason(cluster, "`tickgrid trust-log`")
    assert cluster.order("trust-log") == "the log is trusted\n"
    assert_goes_on_rightly(cluster, endless, inputs)
    await_saving(cluster)
