"""Workers for more than eight shards under the default options, so that some are spares. No move is forced."""

import contextlib
import random
import signal

import pytest

from faultlab.machine import LIMIT_S, cut, down_together
from faultlab.mixture import SEEDS, overlap_faults
from faultlab.program import DISC, HOTSPOT
from faultlab.trial import WITH_ONE_REPLICA, in_use, shards, spares, under_load

HEADS = [
    ("etcd", "gateway", "store"),
    ("etcd", "coordinator", "store"),
    ("etcd", "coordinator", "store"),
    ("gateway", "store"),
]

# A spare joins for a quarter of its memory in tiles. With so little, a fire that is cheap to step needs the spares.
SMALL_WORKERS = "--threads=1", "--worker-memory=48MiB"
FOR_EVER = 20000  # ticks


def wait_for_eight_in_use(trial):
    return trial.wait_for(
        "eight are in use, and the rest spare", lambda s: len(in_use(s)) == trial.always_used() and spares(s)
    )


def wait_until_spares_have_cells(trial):
    return trial.wait_for(
        "over eight have cells", lambda s: sum(w["cells"] > 0 for w in in_use(s)) > trial.always_used()
    )


def owners_by_cells(status):
    """One worker of each shard, and the one with the most cells last."""
    return sorted((workers[0] for workers in shards(status).values()), key=lambda worker: worker["cells"])


def force_takeover(trial):
    """A coordinator that is merely killed is back at once, and may lead again. This one stays down until replaced."""
    leader = trial.leader()
    with leader.down():
        trial.goes_on()
        assert trial.leader() is not leader


@contextlib.contextmanager
def with_spares(folder, machines=12, scenario=HOTSPOT, **more):
    layout = HEADS + [("worker",)] * machines
    with under_load(folder, layout=layout, scenario=scenario, tick_ms=100, defaults=True, **more) as trial:
        wait_for_eight_in_use(trial)
        yield trial


def light_growing_fire(trial, rings=4, lasts_ticks=FOR_EVER):
    """Thin rings that ignite five ticks apart. Each has about 250 tiles, and few enough cells for every query."""
    for ring in range(rings):
        radius = 1700 + 130 * ring
        keys = [[5 * ring, radius, radius - 2], [lasts_ticks, radius, radius - 2], [lasts_ticks + 1, 0, 0]]
        trial.send_input({"spot": {"rounds": 1, "keys": [[tick, 2**21, 2**21, *size] for tick, *size in keys]}})


def test_spares_replace_workers_that_are_lost(tmp_path):
    with with_spares(tmp_path, clients=("patches", "saves")) as trial:
        first, second = (trial.machine_of(worker) for worker in spares(wait_for_eight_in_use(trial))[:2])
        with trial.fault("one spare is killed, and another cut off"), first.down(), trial.isolated(second):
            trial.wait_for("both are given up", lambda status: len(status["workers"]) == trial.workers() - 2)
            trial.goes_on()

        status = wait_for_eight_in_use(trial)
        working, spare = trial.machine_of(in_use(status)[0]), trial.machine_of(spares(status)[0])
        with trial.fault("a worker in use and a spare are killed", may_roll_back=WITH_ONE_REPLICA):
            with working.down(), spare.down():
                trial.goes_on()
                if not trial.rolls_back:  # a rebuild is over before the lost workers are given up
                    lost = {in_use(status)[0]["id"], spares(status)[0]["id"]}
                    trial.wait_for("both are given up", lambda s: not lost & {worker["id"] for worker in s["workers"]})
                if trial.replicas == 2:  # the status leaves out the partner until it has become a spare
                    trial.wait_for("the partner is listed", lambda s: len(s["workers"]) >= trial.workers() - 2)
                assert len(wait_for_eight_in_use(trial)["workers"]) == trial.workers() - 2

        leaving = trial.machine_of(in_use(wait_for_eight_in_use(trial))[0])
        with trial.fault("a worker in use is told to leave, and the leader is killed"):
            leaving.node.send_signal(signal.SIGTERM)
            trial.leader().kill("coordinator")
            assert leaving.node.wait(LIMIT_S) == 0
            trial.wait_for("it is gone", lambda status: len(status["workers"]) == trial.workers() - 1)
            wait_for_eight_in_use(trial)
            leaving.start()


@pytest.mark.parametrize("outage", ["killed", "cut off"])
def test_a_spare_is_lost_as_it_joins(tmp_path, outage):
    with with_spares(tmp_path, options=SMALL_WORKERS) as trial:
        waiting = {worker["id"] for worker in spares(wait_for_eight_in_use(trial))}

        def joined(status):
            return [worker for worker in in_use(status) if worker["id"] in waiting]

        with trial.fault(f"the first spare to join is {outage}", may_roll_back=WITH_ONE_REPLICA):
            light_growing_fire(trial)
            victim = trial.machine_of(joined(trial.wait_for("a spare joins", joined))[0])
            with victim.down() if outage == "killed" else trial.isolated(victim):
                trial.goes_on()
                wait_until_spares_have_cells(trial)


def test_spares_are_needed_before_their_silence_is_noticed(tmp_path):
    with with_spares(tmp_path, options=SMALL_WORKERS) as trial:
        silent = [trial.machine_of(worker) for worker in spares(wait_for_eight_in_use(trial))[:2]]
        with trial.fault("two spares are paused as the fire is lit", may_roll_back=True):
            with silent[0].paused(), silent[1].paused():
                light_growing_fire(trial)
                trial.goes_on()
                wait_until_spares_have_cells(trial)


def test_a_takeover_while_spares_join_costs_no_rollback(tmp_path):
    with with_spares(tmp_path, machines=6, workers=3, options=SMALL_WORKERS) as trial:
        leader = trial.leader()
        heirs = int(trial.replicas == 1 and not trial.rolls_back)
        with trial.fault("the leader is killed as the first spare joins"):
            light_growing_fire(trial, rings=6)
            trial.wait_for("a spare joins", lambda status: len(in_use(status)) > trial.always_used())
            with leader.down():
                trial.wait_for(
                    "all but an heir are in use", lambda status: len(in_use(status)) >= trial.workers() - heirs
                )
                wait_until_spares_have_cells(trial)
                trial.goes_on()


def test_a_random_mixture_while_spares_join(tmp_path):
    chance = random.Random(f"{SEEDS[0]} spares")
    with with_spares(tmp_path, options=SMALL_WORKERS, clients=("saves",)) as trial:
        with trial.fault("faults overlap while there are spares", may_roll_back=True):
            overlap_faults(trial, chance)
        wait_for_eight_in_use(trial)
        with trial.fault("faults overlap while the fire grows", may_roll_back=True):
            light_growing_fire(trial)
            overlap_faults(trial, chance)
            wait_until_spares_have_cells(trial)


@pytest.mark.parametrize("one_way", [False, True], ids=["both-ways", "one-way"])
def test_ticks_go_on_around_a_cut_path(tmp_path, one_way):
    """The disc's embers fly far enough for the owners of its largest parts to exchange some in every tick."""
    with with_spares(tmp_path, scenario=DISC, options=["--threads=1"], rolls_back=True) as trial:
        pair = owners_by_cells(wait_for_eight_in_use(trial))[-2:]
        first, second = (trial.machine_of(worker) for worker in pair)
        with trial.fault(f"the path from {first} to {second} is cut"), cut([first], [second], one_way):
            trial.goes_on()
            trial.command("repartition")
            with_cells = {worker["id"] for worker in trial.goes_on()["workers"] if worker["cells"]}
            assert {worker["id"] for worker in pair} <= with_cells


def test_a_path_stays_cut_through_a_takeover_and_a_rollback(tmp_path):
    with with_spares(tmp_path, scenario=DISC, options=["--threads=1"]) as trial:
        by_cells = owners_by_cells(wait_for_eight_in_use(trial))
        third, second, first = (trial.machine_of(worker) for worker in by_cells[-3:])
        with cut([first], [second]):
            with trial.fault(f"the leader is killed while {first} and {second} are parted"):
                trial.leader().kill("coordinator")
            with trial.fault("the standby takes over while they are parted"):
                force_takeover(trial)
            with trial.fault("tiles are moved while they are parted"):
                trial.command("repartition")
            with trial.fault(f"{third} is killed while they are parted", may_roll_back=WITH_ONE_REPLICA), third.down():
                trial.goes_on()


def test_spares_join_across_cut_paths(tmp_path):
    """No machine has more than one cut path, and each is cut before it has carried a tick's messages."""
    with with_spares(tmp_path, options=SMALL_WORKERS) as trial, contextlib.ExitStack() as cuts:
        status = wait_for_eight_in_use(trial)
        for spare, worker in zip(spares(status), in_use(status)):
            cuts.enter_context(cut([trial.machine_of(spare)], [trial.machine_of(worker)]))
        with trial.fault("spares join, though each is cut off from one worker"):
            light_growing_fire(trial)
            wait_until_spares_have_cells(trial)


def test_a_slow_machine_stays_named_through_a_takeover_and_a_rollback(tmp_path):
    with with_spares(tmp_path, scenario=DISC, options=["--threads=1"], rolls_back=True) as trial:
        victim = trial.machine_of(max(wait_for_eight_in_use(trial)["workers"], key=lambda worker: worker["cells"]))

        def is_named(status):
            return any(slow["machine"] == victim.address for slow in status["slow_machines"])

        def is_relieved(status):
            return any(slow["machine"] == victim.address and slow["share"] <= 0.25 for slow in status["slow_machines"])

        def is_named_once(what, has_happened):
            """Finding it slow anew would take three seconds of ticks, so the first status that runs must name it."""
            status = trial.wait_for(what, lambda status: status["state"] == "running" and has_happened(status))
            assert is_named(status), f"{victim} is not named once {what}: {status}"

        generation = trial.wait_for("it answers")["generation"]
        with trial.fault(f"{victim} is capped", may_roll_back=True), victim.network.capped(mbit=4):
            trial.wait_for("its share is cut", is_relieved)
            trial.goes_on()
            before = trial.wait_for("its share is still cut", is_relieved)
            with trial.having("coordinator")[before["leader"]].down():
                is_named_once("another leads", lambda status: status["leader"] not in (None, before["leader"]))
                trial.goes_on()

            before = trial.wait_for("its share is still cut", is_relieved)
            assert before["generation"] == generation, "the cap or the takeover caused a rollback"
            other = next(each[0] for each in shards(before).values() if victim not in map(trial.machine_of, each))
            with down_together(trial.with_partner(trial.machine_of(other))):
                is_named_once("it has rolled back", lambda status: status["generation"] > before["generation"])
                trial.goes_on()
