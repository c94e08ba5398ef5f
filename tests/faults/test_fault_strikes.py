"""Deaths and pauses at chosen steps of the protocol, by TICKGRID_STRIKE."""

import contextlib
import signal

import pytest

from faultlab.machine import is_stopped, wait_until
from faultlab.network import send
from faultlab.trial import DEFAULTS, in_each_mode, under_load

by_each_action = pytest.mark.parametrize("action", ["kill", "stop"])


def is_out(machine, pid):
    return is_stopped(pid) or pid not in machine.network.pids()


@contextlib.contextmanager
def struck(trial, machine, event, action):
    """Arms a machine's one role. The body provokes the event; the run must then go on without that process."""
    machine.restart(TICKGRID_STRIKE=f"{event}:{action}")
    (role,) = machine.roles
    count = max(machine.workers, 1)
    pids = wait_until(f"{machine} runs its {role}", lambda: len(found := machine.pids(role)) == count and found)
    if DEFAULTS and role == "worker" and event != "loaded":
        # It may have come back as a spare. A rollback chooses the workers anew, evenly over the machines.
        everybody = sum(each.workers for each in trial.machines)

        def is_back_or_out(status):
            is_back = status["state"] == "running" and len(status["workers"]) == everybody
            return is_back or any(is_out(machine, pid) for pid in pids)

        status = trial.wait_for("all are back", is_back_or_out)
        in_use = [each["machine"] for each in status["workers"] if not each["spare"]]
        if machine.address not in in_use and not any(is_out(machine, pid) for pid in pids):
            other = next(each for each in trial.machines if each.address in in_use)
            send(other.pids("worker"), signal.SIGKILL)
    yield

    def is_struck():
        if DEFAULTS and event.startswith(("cutover", "tiles_shipped")):  # no move is forced
            trial.gateways[0].request("POST", "/v1/repartition", "")
        return any(is_out(machine, pid) for pid in pids)

    wait_until(f"{machine} is struck at {event}", is_struck)
    if action == "kill":
        machine.crash()
    trial.goes_on()
    if action == "stop":
        send(pids, signal.SIGCONT)  # it wakes in the middle of its step, in a world that has moved on
        trial.goes_on()
    machine.restart()


def kill_a_worker_in_use(trial, but=None):
    """The loss of a spare begins no generation."""

    def victims(status):
        in_use = {worker["machine"] for worker in status["workers"] if not worker["spare"]}
        return [machine for machine in trial.all_but(but) if machine.address in in_use]

    send(victims(trial.wait_for("a worker is in use", victims))[0].pids("worker"), signal.SIGKILL)


def hand_over(trial, heir):
    """Makes the heir lead, and leaves the other standing by."""
    (other,) = set(trial.having("coordinator")) - {heir}
    pid, terms = heir.pid("coordinator"), heir.logged("coordinator").count('"leading"')
    with other.down():
        wait_until(f"{heir} leads", lambda: is_out(heir, pid) or heir.logged("coordinator").count('"leading"') > terms)


@in_each_mode
@by_each_action
def test_the_leader_is_struck(tmp_path, mode, action):
    events = ["leading", "cutover_sealed:3", "saving", "saved", "input_bound:2"]
    with under_load(tmp_path, mode) as trial:
        for event in events + (["cutover_committing"] if mode == "pause" else []):
            heir = trial.standby()
            with trial.fault(f"{action} the leader at {event}"), struck(trial, heir, event, action):
                hand_over(trial, heir)


@in_each_mode
@by_each_action
def test_a_worker_is_struck(tmp_path, mode, action):
    events = ["tiles_shipped:2", "snapshot_begun:2", "part_stored:2"]
    with under_load(tmp_path, mode) as trial:
        for event in events + (["cutover_prepared:2"] if mode == "pause" else []):
            with trial.fault(f"{action} a worker at {event}", may_roll_back=True):
                with struck(trial, trial.having("worker")[0], event, action):
                    pass


@in_each_mode
@by_each_action
def test_a_second_death_during_recovery(tmp_path, mode, action):
    with under_load(tmp_path, mode) as trial:
        first, second, *_ = trial.having("worker")
        with trial.fault(f"{action} a second worker when it has loaded", may_roll_back=True):
            with struck(trial, second, "loaded", action):
                everybody = sum(machine.workers for machine in trial.machines)
                trial.wait_for("it has joined", lambda status: len(status["workers"]) == everybody)
                kill_a_worker_in_use(trial, second)
        heir = trial.standby()
        with trial.fault(f"{action} the leader as it begins a generation", may_roll_back=True):
            with struck(trial, heir, "generation_begun", action):
                hand_over(trial, heir)
                kill_a_worker_in_use(trial)
        with trial.fault("a store is lost together with a worker", may_roll_back=True):
            store = trial.having("store")[0]
            with store.down() if action == "kill" else store.paused(), first.down():
                trial.goes_on()
