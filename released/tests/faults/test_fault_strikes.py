"""Deaths and pauses at chosen steps of the protocol, by TICKGRID_STRIKE."""

import contextlib
import signal

import pytest

from faultlab import configuration
from faultlab.machine import down_together, is_stopped, wait_until
from faultlab.network import send
from faultlab.trial import WITH_ONE_REPLICA, in_each_mode, shards, under_load

by_each_action = pytest.mark.parametrize("action", ["kill", "stop"])
EVENTS_OF_MOVES = "cutover_", "tiles_shipped"


def is_out(machine, pid):
    return is_stopped(pid) or pid not in machine.network.pids()


@contextlib.contextmanager
def struck(trial, machine, event, action):
    """Arms a machine of one role. The body provokes the event; the run must then go on without whoever is struck.

    Yields a function that says whether the strike has come.
    """

    def all_processes():
        pids = machine.pids(*machine.roles)
        return len(pids) >= max(1, machine.workers) and pids

    def is_struck(provokes=True):
        if provokes and event.startswith(EVENTS_OF_MOVES):
            trial.provoke_move()
        return any(is_out(machine, pid) for pid in armed)

    machine.restart(TICKGRID_STRIKE=f"{event}:{action}")
    armed = wait_until(f"{machine} runs its processes", all_processes)
    if configuration.current.has_spares and machine.workers and event != "loaded":
        # It may have come back as a spare. A rollback chooses the workers anew, evenly over the machines.
        assert trial.rolls_back
        everybody = sum(each.workers for each in trial.machines)

        def is_back_or_out(status):
            is_back = status["state"] == "running" and len(status["workers"]) == everybody
            return is_back or any(is_out(machine, pid) for pid in armed)

        status = trial.wait_for("all are back", is_back_or_out)
        in_use = [each["machine"] for each in status["workers"] if not each["spare"]]
        if machine.address not in in_use and not any(is_out(machine, pid) for pid in armed):
            other = next(each for each in trial.machines if each.address in in_use)
            send(other.pids("worker"), signal.SIGKILL)
    yield is_struck
    wait_until(f"{machine} is struck at {event}", is_struck)
    if action == "kill":
        machine.crash()
    trial.goes_on()
    if action == "stop":
        send(armed, signal.SIGCONT)  # it wakes in the middle of its step, in a world that has moved on
        trial.goes_on()
    machine.restart()


def kill_a_shard_in_use(trial, but=None):
    """The loss of a spare, or of one replica, begins no generation."""

    def victims(status):
        machines = [[trial.machine_of(worker) for worker in shard] for shard in shards(status).values()]
        return next((each for each in machines if but not in each), None)

    chosen = victims(trial.wait_for("a shard is in use", victims))
    send([pid for machine in chosen for pid in machine.pids("worker")], signal.SIGKILL)


def lead_until_struck(trial, heir, is_struck, provoke=lambda: None):
    """Makes the heir lead, with the other standing by, and does so again if the heir is replaced before the strike."""
    (other,) = set(trial.having("coordinator")) - {heir}
    number = trial.having("coordinator").index(heir)

    def lead():
        with other.down():
            trial.wait_for(f"{heir} leads", lambda status: status["leader"] == number or is_struck(provokes=False))
        provoke()
        trial.wait_for(f"{heir} is struck or replaced", lambda status: status["leader"] != number or is_struck())
        return is_struck(provokes=False)

    wait_until(f"{heir} is struck while it leads", lead)


def roll_back_until_struck(trial, machine, is_struck):
    """A generation leaves out a worker that has only just started, which then loads nothing."""

    def roll_back():
        old = trial.wait_for("it has joined", lambda s: len(s["workers"]) == trial.workers() or is_struck())[
            "generation"
        ]
        kill_a_shard_in_use(trial, but=machine)
        trial.wait_for("all have loaded", lambda s: (s["generation"] > old and s["state"] == "running") or is_struck())
        return is_struck()

    wait_until(f"{machine} is struck in a rollback", roll_back)


@in_each_mode
@by_each_action
def test_the_leader_is_struck(tmp_path, mode, action):
    events = ["leading", "cutover_sealed:3", "saving", "saved", "input_bound:2"]
    with under_load(tmp_path, mode) as trial:
        for event in events + (["cutover_committing"] if mode == "pause" else []):
            heir = trial.standby()
            with trial.fault(f"{action} the leader at {event}"), struck(trial, heir, event, action) as is_struck:
                lead_until_struck(trial, heir, is_struck)


@in_each_mode
@by_each_action
def test_a_worker_is_struck(tmp_path, mode, action):
    events = ["tiles_shipped:2", "snapshot_begun:2", "part_stored:2"]
    with under_load(tmp_path, mode, rolls_back=True) as trial:
        for event in events + (["cutover_prepared:2"] if mode == "pause" else []):
            with trial.fault(f"{action} a worker at {event}", may_roll_back=WITH_ONE_REPLICA):
                with struck(trial, trial.having("worker")[0], event, action):
                    pass


@in_each_mode
@by_each_action
def test_a_second_death_during_recovery(tmp_path, mode, action):
    with under_load(tmp_path, mode, rolls_back=True) as trial:
        first, second, *_ = trial.having("worker")
        with trial.fault(f"{action} a second worker when it has loaded", may_roll_back=True):
            with struck(trial, second, "loaded", action) as is_struck:
                roll_back_until_struck(trial, second, is_struck)
        heir = trial.standby()
        with trial.fault(f"{action} the leader as it begins a generation", may_roll_back=True):
            with struck(trial, heir, "generation_begun", action) as is_struck:
                lead_until_struck(trial, heir, is_struck, lambda: kill_a_shard_in_use(trial))
        with trial.fault("a store is lost together with a shard", may_roll_back=True):
            store = trial.having("store")[0]
            with store.down() if action == "kill" else store.paused(), down_together(trial.with_partner(first)):
                trial.goes_on()
