"""With one replica and `init`'s default recovery, a worker that is lost in any way costs no rollback."""

import time
from pathlib import Path

import pytest

from faultlab.machine import cut, wait_until
from faultlab.program import HOTSPOT, WILDFIRE
from faultlab.trial import in_use, under_load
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
    status = trial.wait_for("none is kept spare", lambda status: len(in_use(status)) == 7)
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


@by_each_action
def test_a_member_of_the_crew_is_struck_in_the_rebuild_or_a_move_or_a_checkpoint(tmp_path: Path, action: str) -> None:
    with rebuilding(tmp_path, HOTSPOT) as trial:
        for event in ("replayed", "inherited", "tiles_shipped:2", "snapshot_begun:2", "part_stored:2"):
            member = busiest(trial)
            # Arming it loses it once, and so many losses in a row may cost a rollback.
            with trial.fault(f"{action} a member at {event}", may_roll_back=True), struck(
                trial, member, event, action
            ) as is_struck:

                def lose_another() -> bool:
                    status = trial.wait_for("all are back", lambda now: len(in_use(now)) == 7 or is_struck())
                    other = trial.machine_of(next(each for each in in_use(status) if each["machine"] != member.address))
                    with other.paused():
                        trial.wait_for(
                            "it is replaced", lambda now: other not in map(trial.machine_of, in_use(now)) or is_struck()
                        )
                    return is_struck()

                wait_until(f"{member} is in a crew", lose_another)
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
