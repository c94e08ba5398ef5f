"""Each role, and whole machines, killed, paused and cut off. Each fault lasts until the run has gone on without it."""

import signal
import time

import pytest

from faultlab.machine import LIMIT_S, crash_together
from faultlab.network import cut_off_for, send
from faultlab.program import HOTSPOT, WILDFIRE
from faultlab.trial import TOGETHER, WITH_ONE_REPLICA, in_each_mode, under_load


def outages(trial):
    return {
        "killed": lambda machine: machine.down(),
        "paused": lambda machine: machine.paused(),
        "cut off": trial.isolated,
    }


@in_each_mode
def test_a_standby_takes_over_without_a_rollback(tmp_path, mode):
    with under_load(tmp_path, mode) as trial:
        for name, outage in outages(trial).items():
            with trial.fault(f"the leader is {name}"):
                leader = trial.leader()
                with outage(leader):
                    trial.goes_on()
                    assert trial.leader() is not leader
        with trial.fault("the standby is killed"), trial.standby().down():
            trial.goes_on()
        with trial.fault("both coordinators are killed"):
            standby = trial.standby()
            (leader,) = set(trial.having("coordinator")) - {standby}
            with standby.down(), leader.down():
                trial.halts("leader")


@in_each_mode
def test_the_other_workers_carry_on(tmp_path, mode):
    with under_load(tmp_path, mode) as trial:
        for worker, (name, outage) in zip(trial.having("worker"), outages(trial).items()):
            with trial.fault(f"a worker is {name}", may_roll_back=WITH_ONE_REPLICA), outage(worker):
                trial.goes_on()
        with trial.fault("a worker is killed, and back at once", may_roll_back=WITH_ONE_REPLICA):
            trial.having("worker")[0].kill("worker")
        with trial.fault("every worker is killed", may_roll_back=True):
            for machine in trial.having("worker"):
                send(machine.pids("worker"), signal.SIGKILL)


@in_each_mode
@pytest.mark.parametrize("role", ["store", "etcd"])
def test_one_replica_is_not_missed(tmp_path, mode, role):
    with under_load(tmp_path, mode) as trial:
        for machine, (name, outage) in zip(trial.having(role), outages(trial).items()):
            with trial.fault(f"{machine} is {name}"):
                machine.pid(role)
                with outage(machine):
                    trial.goes_on()


@in_each_mode
def test_gateways_never_go_back(tmp_path, mode):
    with under_load(tmp_path, mode, rolls_back=True) as trial:
        gateway, worker = trial.having("gateway")[1], trial.having("worker")[0]
        for name, outage in outages(trial).items():
            with trial.fault(f"a gateway is {name}"), outage(gateway):
                trial.goes_on()
            with trial.fault(f"a gateway is {name} during a rollback", may_roll_back=True), outage(gateway):
                trial.kill_shard(worker)
                trial.wait_for("it recovers", lambda status: status["generation"] > 1)
                time.sleep(1)
        with trial.fault("a gateway starts again while it is cut off"), trial.isolated(gateway):
            gateway.kill("gateway")
            time.sleep(4)


@in_each_mode
@pytest.mark.parametrize("scenario", [HOTSPOT, WILDFIRE], ids=["hotspot", "wildfire"])
def test_whole_machines(tmp_path, mode, scenario):
    with under_load(tmp_path, mode, TOGETHER, scenario) as trial:
        for name, outage in outages(trial).items():
            with trial.fault(f"the leader's machine is {name}", may_roll_back=WITH_ONE_REPLICA), outage(trial.leader()):
                trial.goes_on()
        with trial.fault("everything is killed at once", may_roll_back=True):
            trial.restart_everything()


@in_each_mode
def test_everything_is_killed_again_and_again(tmp_path, mode):
    with under_load(tmp_path, mode, TOGETHER) as trial:
        for again_after_s in (0.3, 1.5, 3):
            with trial.fault(f"everything is killed, and again {again_after_s} s later", may_roll_back=True):
                trial.restart_everything()
                time.sleep(again_after_s)
                trial.restart_everything()


@in_each_mode
def test_stalls_under_a_second_cause_no_rollback(tmp_path, mode):
    with under_load(tmp_path, mode, TOGETHER) as trial:
        for machine in trial.machines:
            with trial.fault(f"{machine} is paused for 0.8 s"), machine.paused():
                time.sleep(0.8)
        for machine in trial.machines:
            with trial.fault(f"{machine} is cut off for 0.8 s"):
                cut_off_for(machine.address, 0.8)


@in_each_mode
def test_a_machine_leaves_and_joins_without_a_rollback(tmp_path, mode):
    with under_load(tmp_path, mode) as trial:
        for machine in trial.having("worker")[:2]:
            with trial.fault(f"{machine} is told to leave, and the leader is killed"):
                machine.node.send_signal(signal.SIGTERM)
                trial.leader().kill("coordinator")
                assert machine.node.wait(LIMIT_S) == 0
                trial.goes_on()
                machine.start()


@in_each_mode
def test_everything_is_killed_and_one_machine_stays_away(tmp_path, mode):
    with under_load(tmp_path, mode, TOGETHER) as trial:
        for machine in trial.machines[1:3]:
            with trial.fault(f"all is killed, and {machine} comes back late and empty", may_roll_back=True):
                crash_together(trial.machines)
                for other in trial.all_but(machine):
                    other.start()
                trial.goes_on()
                machine.replace_disk()
                machine.start()
                trial.wait_for_etcd()


@in_each_mode
def test_leaders_come_and_go_while_inputs_arrive(tmp_path, mode):
    """A leader that is killed is back at once, so inputs often meet one that has heard from no worker yet."""
    with under_load(tmp_path, mode) as trial:
        for turn in range(20):
            with trial.fault(f"leader {turn} is killed, and back at once"):
                trial.leader().kill("coordinator")
