"""Partitions, one-way cuts and reset connections."""

import contextlib
import time

from faultlab.machine import cut
from faultlab.trial import FIVE_TOGETHER, TOGETHER, WITH_ONE_REPLICA, in_each_mode, under_load


@in_each_mode
def test_a_role_is_deaf_or_mute(tmp_path, mode):
    with under_load(tmp_path, mode) as trial:
        for role in ("coordinator", "worker", "store", "etcd"):
            for defect in ("deaf", "mute"):
                machine = trial.leader() if role == "coordinator" else trial.having(role)[0]
                sides = [machine], trial.all_but(machine)
                with trial.fault(f"{machine} is {defect}", may_roll_back=role == "worker" and WITH_ONE_REPLICA):
                    with cut(*(sides if defect == "mute" else sides[::-1]), one_way=True):
                        trial.goes_on()


@in_each_mode
def test_some_links_fail_while_the_rest_work(tmp_path, mode):
    """The rest can do without whoever is cut off, so the saving must go on."""

    def keeps_saving():
        time.sleep(3)  # what was sealed and under way before the cut does not count
        trial.goes_on()

    with under_load(tmp_path, mode, rolls_back=True) as trial:
        workers, stores, coordinators = map(trial.having, ("worker", "store", "coordinator"))
        with trial.fault("one worker's packets miss the others", may_roll_back=WITH_ONE_REPLICA):
            with cut(workers[:1], workers[1:], one_way=True):
                keeps_saving()
        with trial.fault("a worker cannot reach the leader", may_roll_back=WITH_ONE_REPLICA):
            with cut(workers[:1], [trial.leader()]):
                keeps_saving()
        with trial.fault("the leader cannot reach etcd"), cut([trial.leader()], trial.having("etcd")):
            trial.goes_on()
        with trial.fault("the coordinators cannot reach each other"), cut(coordinators[:1], coordinators[1:]):
            trial.goes_on()
        with trial.fault("the leader reaches only etcd"):
            leader = trial.leader()
            with cut([leader], trial.all_but(leader, *trial.having("etcd"))):
                keeps_saving()
        with trial.fault("a worker cannot reach the stores", may_roll_back=WITH_ONE_REPLICA), cut(workers[:1], stores):
            keeps_saving()
        trial.wait_for("all are trusted again", lambda status: all(slow["share"] for slow in status["slow_machines"]))
        with trial.fault("a worker cannot reach the stores in a rollback", may_roll_back=True):
            with cut(workers[1:2], stores):
                for machine in trial.with_partner(workers[2]):
                    machine.kill("worker")
                keeps_saving()
        with trial.fault("a gateway cannot reach a worker"), cut(workers[:1], trial.having("gateway")[1:]):
            trial.goes_on()


@in_each_mode
def test_the_cluster_splits(tmp_path, mode):
    with under_load(tmp_path, mode, FIVE_TOGETHER) as trial:
        first, last = trial.having("gateway")
        with trial.fault("the leader and a gateway are on the side without any quorum", may_roll_back=True):
            with trial.isolated(trial.leader(), last):
                trial.goes_on()
        with trial.fault("etcd's quorum is on one side, and the stores' on the other", may_roll_back=True):
            with trial.isolated(first, trial.leader()):
                trial.halts("stores")
        with trial.fault("both coordinators are on one side, and both gateways on the other", may_roll_back=True):
            with trial.isolated(first, last):
                trial.halts("leader")
                time.sleep(3)
        with trial.fault("every machine is alone", may_roll_back=True), contextlib.ExitStack() as cuts:
            for machine in trial.machines:
                cuts.enter_context(trial.isolated(machine))
            trial.halts("leader")


@in_each_mode
def test_an_even_split_halts(tmp_path, mode):
    with under_load(tmp_path, mode, TOGETHER) as trial:
        with trial.fault("each side has two of the four stores", may_roll_back=True):
            with trial.isolated(trial.leader(), trial.having("gateway")[1]):
                trial.halts("stores")


@in_each_mode
def test_reset_connections_cause_no_rollback(tmp_path, mode):
    with under_load(tmp_path, mode, TOGETHER) as trial:
        for machine in trial.machines:
            with trial.fault(f"{machine} resets every connection, three times"):
                for _ in range(3):
                    machine.network.filter(["meta l4proto tcp tcp flags & rst == 0 reject with tcp reset"])
                    time.sleep(0.2)
                    machine.network.filter([])
                    time.sleep(1)
