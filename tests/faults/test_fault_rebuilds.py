"""With one replica and `init`'s default recovery, a worker that is lost in any way costs no rollback."""

import pytest

from faultlab.program import HOTSPOT, WILDFIRE
from faultlab.trial import in_use, spares, under_load

LAYOUT = [
    ("etcd", "gateway", "store"),
    ("etcd", "coordinator", "store"),
    ("etcd", "coordinator", "store"),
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
