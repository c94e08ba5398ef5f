"""The gateways publish sealed ticks without a leader. Leaders, etcd's leader and gateways fail, with no rollback."""

import concurrent.futures
import contextlib
import itertools
import json
import signal
import time

import pytest
from tickgrid import Run

from faultlab.history import History
from faultlab.machine import LIMIT_S, cut, wait_until
from faultlab.network import send
from faultlab.program import tickgrid
from faultlab.trial import has_its_own_replicas, in_each_mode, under_load
from test_fault_replicas import outages, pairs, ticks_logged
from test_fault_spares import HEADS

LAYOUT = HEADS + [("worker",)] * 3
LEADERS_ON_ETCD = [("etcd", "coordinator", "store")] * 3 + [("gateway", "store")] * 2 + [("worker",)] * 3
TICKS_IN_FLIGHT = 2  # that may have been stepped, and not yet published, when the workers are frozen


def pids_of(machines, role):
    return [pid for machine in machines for pid in machine.pids(role)]


@contextlib.contextmanager
def without_coordinators(trial, *frozen_workers):
    """Freezes the coordinators, and waits until every gateway has published ticks that were stepped after that.

    The workers are held for a moment first. So the test knows how far they had come, however slow the machine is.
    """
    workers, coordinators = pids_of(trial.machines, "worker"), pids_of(trial.machines, "coordinator")
    staying_frozen = pids_of(frozen_workers, "worker")

    def freeze():
        send(workers, signal.SIGSTOP)
        time.sleep(0.3)  # the leader seals as far ahead as it may, unless it or etcd is held up just now
        send(coordinators, signal.SIGSTOP)
        statuses = [trial.wait_for("it answers", gateway=gateway) for gateway in (0, 1)]
        stepped = max(status["tick"] for status in statuses) + TICKS_IN_FLIGHT
        if all(status["runnable_tick"] > stepped for status in statuses):
            return stepped
        send(workers + coordinators, signal.SIGCONT)
        trial.is_whole_again()

    mark = wait_until("the coordinators are frozen while ticks are sealed", freeze)
    send(set(workers) - set(staying_frozen), signal.SIGCONT)
    for gateway in (0, 1):
        trial.wait_for(f"a tick after {mark} is published", lambda status: status["tick"] > mark, gateway)
    yield
    send(coordinators + staying_frozen, signal.SIGCONT)


def test_ticks_are_published_while_all_coordinators_are_frozen(tmp_path):
    with under_load(tmp_path, layout=LAYOUT, tick_ms=100) as trial:
        with trial.fault("the coordinators are frozen for a moment"), without_coordinators(trial):
            pass
        with trial.fault("the coordinators are frozen until the run halts"), without_coordinators(trial):
            trial.halts("leader")


@has_its_own_replicas
def test_no_tick_waits_until_a_frozen_replica_is_dropped(tmp_path):
    """Only a leader can drop a replica, and all coordinators are frozen."""
    with under_load(tmp_path, layout=HEADS + [("worker",)] * 6, tick_ms=100, replicas=2) as trial:
        for sides in ((0,), (1,), (0, 1), (1, 0, 1)):
            victims = [pair[side] for pair, side in zip(pairs(trial), sides)]
            with trial.fault(f"{victims} are frozen", may_pair_anew=len(sides) == 3):
                with without_coordinators(trial, *victims):
                    pass


def test_a_gateway_starts_again_while_there_is_no_leader(tmp_path):
    """It has published ticks that no leader knows of. The checker sees to it that its answers do not go back."""

    def restart_gateway():
        trial.halts("leader")
        pid = machine.pid("gateway")
        machine.kill("gateway")
        wait_until("another gateway starts", lambda: set(machine.pids("gateway")) - {pid})
        trial.wait_for("it answers", gateway=1)
        time.sleep(2)  # the clients ask it meanwhile

    with under_load(tmp_path, layout=LAYOUT, tick_ms=100, clients=("saves", "patches"), rolls_back=True) as trial:
        machine, worker = trial.having("gateway")[1], trial.having("worker")[0]
        with trial.fault("a gateway is killed, and the leader wakes"), without_coordinators(trial):
            restart_gateway()
        with trial.fault("a gateway is killed, and then the coordinators"), without_coordinators(trial):
            restart_gateway()
            send(pids_of(trial.machines, "coordinator"), signal.SIGKILL)
        shard = trial.pids_of_shard(worker)
        with trial.fault("a gateway and a shard are killed", may_roll_back=True), without_coordinators(trial):
            restart_gateway()
            send(shard, signal.SIGKILL)
        with trial.fault("everything is killed", may_roll_back=True), without_coordinators(trial):
            trial.halts("leader")
            trial.restart_everything()


def test_a_gateway_hears_the_workers_but_no_leader_during_a_rollback(tmp_path):
    layout = HEADS[:3] + [("gateway",)] + [("worker",)] * 3
    with under_load(tmp_path, layout=layout, clients=("saves", "patches"), rolls_back=True) as trial:
        gateway, coordinators = trial.having("gateway")[1], trial.having("coordinator")
        with trial.fault("a gateway reaches no coordinator"), cut([gateway], coordinators):
            trial.goes_on()
        for restarts in (False, True):
            with trial.fault("likewise, while a shard is killed", may_roll_back=True), cut([gateway], coordinators):
                trial.kill_shard(trial.having("worker")[0])
                if restarts:
                    gateway.kill("gateway")
                trial.goes_on()
                trial.goes_on()


@in_each_mode
@pytest.mark.parametrize("name", ["destroyed", "frozen", "mute"])
def test_the_leaders_fail_in_mid_move(tmp_path, mode, name):
    """etcd's leader and the run's may share a machine. If not, only one machine fails, and the other's process."""
    with under_load(tmp_path, mode, LEADERS_ON_ETCD) as trial:
        for whose in ("the leader", "etcd's leader", "both"):
            leader, etcd_leader = trial.leader(), trial.etcd_leader()
            victim = leader if whose == "the leader" else etcd_leader
            with trial.fault(f"{whose}: {victim} is {name}"), contextlib.ExitStack() as faults:
                trial.command("repartition")
                if whose == "both" and leader is not etcd_leader:
                    faults.enter_context(leader.paused("coordinator"))
                faults.enter_context(outages(trial)[name](victim))
                trial.goes_on()
                trial.wait_for_move()
            trial.wait_for_etcd()


@pytest.mark.parametrize("name", ["destroyed", "frozen"])
def test_the_machines_of_both_leaders_and_of_a_gateway_fail_at_once(tmp_path, name):
    """Each role has machines of its own. The commands, which are given only the cluster's folder, must still work."""
    with under_load(tmp_path, clients=("saves", "patches")) as trial:
        for lost in (0, 1):
            victims = trial.leader(), trial.etcd_leader(), trial.having("gateway")[lost]
            with trial.fault(f"{victims} are {name} in mid-move"):
                trial.command("repartition")
                with outages(trial)[name](*victims):
                    mark = trial.goes_on(gateway=1 - lost)["tick"]
                    tickgrid("save", "--cluster", trial.cluster)
                    status = json.loads(tickgrid("status", "--cluster", trial.cluster, "--json").stdout)
                    assert status["saved_tick"] >= mark
            trial.wait_for_etcd()


def test_a_checkpoint_survives_its_leader(tmp_path, monkeypatch):
    """The workers take their snapshots while the leader that ordered them is frozen, and it never wakes."""

    def unsaved_snapshots():
        saving = ticks_logged(trial.machines, "coordinator", "saving")
        return {tick for tick in ticks_logged(trial.machines, "worker", "snapshot_begun") if tick > max(saving)}

    def kill_leader_in_a_checkpoint():
        """Returns its tick, unless the leader happened to be frozen between two."""
        leader = trial.leader()
        with without_coordinators(trial):
            trial.wait_for("the sealed ticks have run out", lambda status: status["state"] == "halted")
            if ticks := unsaved_snapshots():
                leader.kill("coordinator")
                return max(ticks)
        trial.is_whole_again()

    monkeypatch.setenv("TICKGRID_LOG", "debug")
    options = ["--checkpoint-every=0.1"]
    with under_load(tmp_path, layout=LAYOUT, tick_ms=100, defaults=True, options=options, rolls_back=True) as trial:
        trial.wait_for_move()
        for _ in range(3):
            with trial.fault("the leader is killed in a checkpoint"):
                tick = wait_until("a checkpoint is under way", kill_leader_in_a_checkpoint)
            assert tick in ticks_logged(trial.machines, "coordinator", "saved")


def test_a_client_of_two_gateways_misses_no_tick(tmp_path):
    """This is the Python client. It gets no gateway back until it has had new ticks and a window."""

    def follow(run):
        records.extend(itertools.takewhile(lambda _: not is_over, run.ticks(0)))

    records, is_over = [], False
    layout = HEADS[1:3] + [("etcd", "store"), ("gateway",), ("gateway",)] + [("worker",)] * 3
    with under_load(tmp_path, layout=layout) as trial, concurrent.futures.ThreadPoolExecutor() as pool:
        token, urls = (trial.credentials / "read.token").read_text(), [gateway.url for gateway in trial.gateways]
        follower, asker = (Run(urls, token, trial.credentials / "authority.pem", LIMIT_S) for _ in range(2))
        following = pool.submit(follow, follower)
        try:
            for name, lost in itertools.product(("frozen", "cut off", "killed"), (0, 1)):
                with trial.fault(f"gateway {lost} is {name}"), outages(trial)[name](trial.having("gateway")[lost]):
                    mark = trial.goes_on(gateway=1 - lost)["tick"]
                    wait_until(f"the client has tick {mark}", lambda: len(records) > mark or following.done())
                    assert asker.cells(0, 0, 64, 64, min_tick=mark)[0] >= mark
        finally:
            is_over = True
        following.result()
    digests = {record["tick"]: record["digest"] for record in History.read(tmp_path / "history.jsonl").answers("tick")}
    assert [(record["tick"], record["digest"]) for record in records] == sorted(digests.items())[: len(records)]
