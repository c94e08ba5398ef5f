"""With one replica and `init`'s default recovery, a worker that is lost in any way costs no rollback."""

import time
from pathlib import Path

import pytest

from faultlab.machine import Machine, cut
from faultlab.program import HOTSPOT, WILDFIRE
from faultlab.trial import Trial, in_use, spares, under_load
from test_fault_strikes import by_each_action, struck

LAYOUT = [
    ("etcd", "gateway", "store"),
    ("etcd", "coordinator", "gateway", "store"),
    ("etcd", "coordinator", "gateway", "store"),
    *[("worker",)] * 7,
]
OPTIONS = "--repartition-every=0.1", "--checkpoint-every=1", "--threads=2"

pytestmark = pytest.mark.not_in("defaults", "replicas")


def busiest(trial):
    """Once there is a spare to inherit from it."""
    status = trial.wait_for("a worker is kept spare", lambda status: spares(status) and len(in_use(status)) == 6)
    return trial.machine_of(max(in_use(status), key=lambda worker: worker["cells"]))


def rebuilding(folder, scenario):
    return under_load(
        folder, layout=LAYOUT, scenario=scenario, defaults=True, replicas=1, rolls_back=False, options=OPTIONS
    )


def test_a_worker_is_rebuilt_however_it_is_lost(tmp_path):
    with rebuilding(tmp_path, WILDFIRE) as trial:
        with trial.fault("a worker is killed, and back at once"):
            busiest(trial).kill("worker")
        with trial.fault("a worker is paused"), busiest(trial).paused():
            trial.goes_on()
        with trial.fault("a worker's machine is destroyed"), trial.destroyed(busiest(trial)):
            trial.goes_on()


def test_a_rebuild_outlives_its_leader_and_too_many_losses_end_in_a_rollback(tmp_path):
    with rebuilding(tmp_path, HOTSPOT) as trial:
        worker, leader = busiest(trial), trial.leader()
        with trial.fault("a worker is cut off, and the leader killed"), trial.isolated(worker), leader.down():
            trial.goes_on()
        generation = trial.wait_for("it answers")["generation"]
        with trial.fault("five workers are cut off", may_roll_back=True), trial.isolated(*trial.having("worker")[:5]):
            trial.wait_for("it has rolled back", lambda status: status["generation"] > generation)
            trial.goes_on()


def the_spare(trial: Trial) -> Machine:
    status = trial.wait_for("a worker is kept spare", lambda status: spares(status) and len(in_use(status)) == 6)
    return trial.machine_of(spares(status)[0])


@by_each_action
def test_an_heir_is_struck_in_a_move_or_a_checkpoint(tmp_path: Path, action: str) -> None:
    """The spare is armed, and inherits a shard. The worker that has lost it comes back, and inherits it in turn."""
    with rebuilding(tmp_path, HOTSPOT) as trial:
        for event in ("tiles_shipped:2", "snapshot_begun:2", "part_stored:2"):
            heir = the_spare(trial)
            # It may be struck before it has got anywhere, or before the other is back, and either costs a rollback.
            with trial.fault(f"{action} an heir at {event}", may_roll_back=True), struck(
                trial, heir, event, action
            ) as is_struck:
                status = trial.wait_for("it is back", lambda now: len(now["workers"]) == trial.workers() or is_struck())
                with trial.machine_of(
                    next(each for each in in_use(status) if each["machine"] != heir.address)
                ).paused():
                    trial.wait_for(
                        "it is in use", lambda now: heir in map(trial.machine_of, in_use(now)) or is_struck()
                    )
        assert trial.rebuilds()


def test_the_saving_goes_on_while_some_of_a_workers_links_fail(tmp_path: Path) -> None:
    def keeps_saving() -> None:
        time.sleep(3)  # what was sealed and under way before the cut does not count
        trial.goes_on()

    with rebuilding(tmp_path, HOTSPOT) as trial:
        worker = busiest(trial)
        other = next(each for each in map(trial.machine_of, in_use(trial.wait_for("it answers"))) if each is not worker)
        with trial.fault("the path between two workers is cut"), cut([worker], [other]):
            keeps_saving()
        worker = busiest(trial)
        with trial.fault("one worker's packets miss the others", may_roll_back=True):
            with cut([worker], [each for each in trial.having("worker") if each is not worker], one_way=True):
                keeps_saving()
        trial.wait_for("all are trusted again", lambda status: all(slow["share"] for slow in status["slow_machines"]))
        worker = busiest(trial)
        with trial.fault("a worker cannot reach the stores", may_roll_back=True), cut([worker], trial.having("store")):
            keeps_saving()
