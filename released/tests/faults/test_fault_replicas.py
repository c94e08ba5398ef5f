"""Runs with two replicas, in any configuration. No fault here excuses a rollback unless a shard loses both."""

import contextlib
import random
import signal
import time

import pytest

from faultlab import chunks
from faultlab.history import History
from faultlab.machine import LIMIT_S, crash_together, cut, down_together
from faultlab.mixture import SEEDS, draw_fault
from faultlab.network import address_of
from faultlab.program import DISC, HEAVY, HOTSPOT, SHOWERS, WILDFIRE, tickgrid, json_lines
from faultlab.trial import has_its_own_replicas, in_each_mode, is_protected, shards, spares, under_load
from test_fault_memory import FIRE_TICKS, LIMIT_MIB, assert_within_memory, light_fire, workers_asked_for
from test_fault_spares import HEADS

pytestmark = has_its_own_replicas

WORKER = ("worker",)
WITH_STORE = ("store", "worker")
HEADS_WITHOUT_STORES = [("etcd", "gateway"), ("etcd", "coordinator"), ("etcd", "coordinator", "gateway")]

# Any one of these can be lost: etcd and the stores keep their quorums, and a coordinator and a gateway remain.
ZONES = {
    "a": [("etcd", "coordinator", "store", "worker"), WITH_STORE, WORKER],
    "b": [("etcd", "coordinator", "gateway", "store", "worker"), WITH_STORE, WORKER],
    "c": [("etcd", "gateway", "store", "worker"), WITH_STORE, WORKER],
}


def replicated(folder, machines=6, mode="slices", layout=None, options=(), **more):
    layout = layout or HEADS + [WORKER] * machines
    options = "--threads=2", *options
    return under_load(folder, mode, layout, replicas=2, options=options, clients=("saves", "patches"), **more)


def outages(trial):
    def of_each(outage):
        @contextlib.contextmanager
        def of_all(*machines):
            with contextlib.ExitStack() as stack:
                for machine in machines:
                    stack.enter_context(outage(machine))
                yield

        return of_all

    return {
        "killed": lambda *machines: down_together(machines),
        "destroyed": trial.destroyed,
        "frozen": of_each(lambda machine: machine.paused()),
        "cut off": trial.isolated,
        "mute": lambda *machines: cut(machines, trial.all_but(*machines), one_way=True),
        "deaf": lambda *machines: cut(trial.all_but(*machines), machines, one_way=True),
    }


OUTAGES = "killed", "destroyed", "frozen", "cut off", "mute", "deaf"


def pairs(trial):
    """The two machines of each shard, once all are protected. Those of the shard with the most cells come first."""
    workers = shards(trial.wait_for("every shard has two replicas", is_protected)).values()
    by_cells = sorted(workers, key=lambda pair: -max(worker["cells"] for worker in pair))
    return [[trial.machine_of(worker) for worker in pair] for pair in by_cells]


def machines_in_use(trial, status):
    return {trial.machine_of(worker) for workers in shards(status).values() for worker in workers}


def wait_for_protection_without(trial, *lost, gateway=0):
    def is_protected_without_them(status):
        return is_protected(status) and machines_in_use(trial, status).isdisjoint(lost)

    trial.wait_for(f"every shard has two replicas without {lost}", is_protected_without_them, gateway)
    trial.goes_on(gateway)


def wait_for_shards(trial, count):
    return trial.wait_for(f"{count} shards are protected", lambda s: is_protected(s) and len(shards(s)) == count)


def recorded_statuses(folder):
    return History.read(folder / "history.jsonl").answers("status")


@pytest.mark.parametrize(
    "scenario, mode, tick_ms",
    [(HOTSPOT, "slices", None), (HOTSPOT, "pause", None), (WILDFIRE, "slices", None), (HEAVY, "slices", 0)],
    ids=["hotspot-slices", "hotspot-pause", "wildfire-slices", "unpaced"],
)
def test_one_replica_fails_and_protection_returns(tmp_path, request, scenario, mode, tick_ms):
    if scenario is WILDFIRE:  # it grows, and a run that is behind for half a minute gives up its pairs
        request.getfixturevalue("first_call_on_processors")
    with replicated(tmp_path, mode=mode, scenario=scenario, tick_ms=tick_ms) as trial:
        for turn, name in enumerate(OUTAGES):
            victim = pairs(trial)[0][turn % 2]
            with trial.fault(f"{victim} is {name}"), outages(trial)[name](victim):
                wait_for_protection_without(trial, victim)
            wait_for_shards(trial, 3)  # which takes all six machines, and so the one that has come back


@in_each_mode
def test_one_replica_fails_for_a_moment(tmp_path, mode):
    """It comes back well before it would be dropped, just before, or just after."""
    with replicated(tmp_path, mode=mode) as trial:
        for name in ("frozen", "cut off", "mute"):
            for turn, lasts_s in enumerate((1.2, 2.4, 2.8)):
                victim = pairs(trial)[0][turn % 2]
                with trial.fault(f"{victim} is {name} for {lasts_s} s"), outages(trial)[name](victim):
                    time.sleep(lasts_s)


def test_one_replica_is_behind_a_capped_link(tmp_path):
    """The cap is far below what the machine's messages need, so the saves that follow show that it is left behind."""
    with replicated(tmp_path, scenario=DISC, tick_ms=100) as trial:
        for side, mbit in enumerate((8, 1)):
            victim = pairs(trial)[0][side]
            with trial.fault(f"{victim} is capped at {mbit} Mbit/s"), victim.network.capped(mbit):
                for _ in range(6):
                    trial.goes_on()


@pytest.mark.parametrize("spared", [1, 0], ids=["all-shards-but-one", "all-shards"])
@in_each_mode
def test_one_replica_each_of_several_shards_fails(tmp_path, mode, spared):
    """The victims are the first replica of one shard and the second of the next, so that neither side stays whole."""
    with replicated(tmp_path, 8, mode) as trial:
        for name in ("destroyed", "frozen", "cut off", "mute"):
            wait_for_shards(trial, 4)
            victims = [pair[index % 2] for index, pair in enumerate(pairs(trial)[spared:])]
            with trial.fault(f"{victims} are {name}", may_pair_anew=not spared), outages(trial)[name](*victims):
                wait_for_protection_without(trial, *victims)


def test_a_second_machine_fails_before_protection_has_returned(tmp_path):
    """The second is one of the shard that is taking over the ranges, and the leader fails too."""
    with replicated(tmp_path) as trial:
        for name in ("destroyed", "frozen"):
            wait_for_shards(trial, 3)
            (first, _), (_, second), _ = pairs(trial)
            with trial.fault(f"{first} is {name}, and then {second} and the leader"), outages(trial)[name](first):
                trial.wait_for("it is dropped", lambda status: first not in machines_in_use(trial, status))
                with outages(trial)[name](second), trial.leader().paused("coordinator"):
                    wait_for_protection_without(trial, first, second)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_mixture_that_spares_one_replica_of_each_shard(tmp_path, seed):
    """Two machines of different shards and one without workers fail at once, each time for a moment of its own."""
    chance = random.Random(f"{seed} replicas")
    with replicated(tmp_path, 8) as trial:
        for storm in range(6):
            wait_for_shards(trial, 4)
            victims = [chance.choice(pair) for pair in chance.sample(pairs(trial), 2)]
            head = chance.choice(trial.machines[: len(HEADS)])
            with trial.fault(f"storm {storm}"), contextlib.ExitStack() as faults:
                for victim in victims:
                    faults.enter_context(draw_fault(trial, victim, chance))
                    time.sleep(chance.choice((0, 0.05, 0.4)))
                faults.enter_context(head.down() if chance.random() < 0.5 else head.paused())
                time.sleep(chance.choice((0.4, 1.2, 3, 6)))
            trial.wait_for_etcd()


@pytest.mark.parametrize("name", ["destroyed", "frozen", "cut off"])
def test_a_whole_zone_fails(tmp_path, name):
    layout = [roles for machines in ZONES.values() for roles in machines]
    zone_of = {address_of(number): zone for number, zone in enumerate(z for z in ZONES for _ in ZONES[z])}
    options = [f"--zone={zone}={','.join(each for each in zone_of if zone_of[each] == zone)}" for zone in ZONES]
    with replicated(tmp_path, layout=layout, options=options, workers=2) as trial:
        for zone in ZONES:
            lost = [machine for machine in trial.machines if zone_of[machine.address] == zone]
            gateway = next(index for index, machine in enumerate(trial.having("gateway")) if machine not in lost)
            with trial.fault(f"zone {zone} is {name}", may_pair_anew=True), outages(trial)[name](*lost):
                wait_for_protection_without(trial, *lost, gateway=gateway)
            trial.wait_for_etcd()
    for status in recorded_statuses(tmp_path):
        for workers in shards(status).values():
            assert len({zone_of[worker["machine"]] for worker in workers}) == len(workers), status


def test_spares_replace_a_lost_replica(tmp_path):
    with replicated(tmp_path, 7, workers=3, defaults=True, tick_ms=100) as trial:
        for name in ("destroyed", "mute"):
            trial.wait_for("there are spares", spares)
            victim = pairs(trial)[0][0]
            with trial.fault(f"{victim} is {name}"), outages(trial)[name](victim):
                wait_for_protection_without(trial, victim)
                wait_for_shards(trial, 8)


@in_each_mode
def test_two_workers_in_all(tmp_path, mode):
    """No other shard can take the ranges, so protection returns only with the machine and a new generation."""

    def is_alone(status):
        return len(machines_in_use(trial, status)) == 1 and status["unprotected_shards"] == 1

    with replicated(tmp_path, 2, mode) as trial:
        for turn, name in enumerate(OUTAGES):
            victim, generation = trial.having("worker")[turn % 2], trial.wait_for("it answers")["generation"]
            with trial.fault(f"{victim} is {name}", may_pair_anew=True), outages(trial)[name](victim):
                print(trial.wait_for("one is left, and unprotected", is_alone)["reason"])
                assert trial.goes_on()["generation"] == generation
                assert b"\ntickgrid_run_unprotected_shards 1\n" in trial.gateways[0].request("GET", "/metrics")[2]


@in_each_mode
def test_three_workers_in_all(tmp_path, mode):
    with replicated(tmp_path, 3, mode) as trial:
        for turn, name in enumerate(("destroyed", "frozen", "mute")):
            victim = pairs(trial)[0][turn % 2]
            with trial.fault(f"{victim} is {name}", may_pair_anew=True), outages(trial)[name](victim):
                wait_for_protection_without(trial, victim)
        (spare,) = set(trial.having("worker")) - set(pairs(trial)[0])
        with trial.fault("the spare is destroyed"), trial.destroyed(spare):
            trial.wait_for("it is given up", lambda status: len(status["workers"]) == 2)
        with trial.fault("both replicas are destroyed", may_roll_back=True), trial.destroyed(*pairs(trial)[0]):
            trial.wait_for("the spare runs alone", lambda status: machines_in_use(trial, status) == {spare})
            assert trial.goes_on()["unprotected_shards"] == 1


@in_each_mode
def test_replicas_leave_and_join(tmp_path, mode):
    def leave(*machines):
        for machine in machines:
            machine.node.send_signal(signal.SIGTERM)

    def wait_until_they_have_left(*machines):
        assert {machine.node.wait(LIMIT_S) for machine in machines} == {0}
        wait_for_protection_without(trial, *machines)

    with replicated(tmp_path, mode=mode) as trial:
        both = pairs(trial)[0]
        with trial.fault("both replicas of a shard are told to leave, and the leader is killed"):
            leave(*both)
            trial.leader().kill("coordinator")
            wait_until_they_have_left(*both)
            for machine in both:
                machine.start()
        wait_for_shards(trial, 3)
        leaving, partner = pairs(trial)[0]
        with trial.fault("one replica is drained"):
            tickgrid("drain", "--cluster", trial.cluster, "--machine", leaving.address)
            wait_for_protection_without(trial, leaving)
            leaving.workers = 0
        with trial.fault("a new machine joins"):
            trial.add_machine(1)
            wait_for_shards(trial, 3)
        (leaving, _), (_, lost), _ = pairs(trial)
        with trial.fault("one replica is told to leave as one of another shard is destroyed"), trial.destroyed(lost):
            leave(leaving)
            wait_until_they_have_left(leaving)
            leaving.start()


@in_each_mode
def test_replicas_are_given_up_before_the_run_halts(tmp_path, mode):
    """The fire needs more than the two workers of test_fault_memory.py, and so does not fit in two pairs."""

    def is_short(status):
        return workers_asked_for(status) > trial.workers()

    def is_short_or_past_the_fire(status):
        return is_short(status) or (status["tick"] or 0) > first_tick + FIRE_TICKS

    options = [f"--worker-memory={LIMIT_MIB}MiB", "--threads=1"]
    layout = HEADS + [WORKER] * 4
    with under_load(tmp_path, mode, layout, SHOWERS, 100, replicas=2, options=options) as trial:
        with trial.fault("the fire outgrows two pairs", may_roll_back=True):
            first_tick = light_fire(trial, scale=1)
            while is_short(now := trial.wait_for("it asks or goes on", is_short_or_past_the_fire)):
                print(now["reason"])
                assert len(shards(now)) == trial.workers(), f"it halts while workers are replicas or spares: {now}"
                assert workers_asked_for(now) <= 12, "it asks for more than a run with one replica may"
                trial.add_machine(workers_asked_for(now) - trial.workers())
                trial.wait_for(
                    "the newcomers have ended this halt",
                    lambda status: status["tick"] > now["tick"] or len(shards(status)) == trial.workers(),
                )
        assert_within_memory(trial)
    assert any(status["unprotected_shards"] for status in recorded_statuses(tmp_path)), "no replica was given up"


def ticks_logged(machines, role, event):
    lines = [line for machine in machines for line in json_lines(machine.logged(role).rpartition("\n")[0])]
    return {int(line["text"].split()[1].rstrip(",")) for line in lines if line["event"] == event}


def assert_resumed_from_saves(trial, folder, saves):
    """`saves` has, by generation, a tick that was acknowledged as saved in it just before a rollback."""
    history = History.read(folder / "history.jsonl")
    for generation, saved in saves.items():
        records = [record for record in history.answers("tick") if record["generation"] > generation]
        first = min(records, key=lambda record: record["tick"])
        assert first["tick"] - 1 >= first["saved_tick"] >= saved, first
        # With five stores, a later checkpoint may be in the log, and not count as saved until its third copies exist.
        assert first["tick"] - 1 == first["saved_tick"] or len(trial.having("store")) >= 5, first
        assert first["tick"] - 1 in ticks_logged(trial.machines, "coordinator", "saved"), first


def test_both_replicas_are_destroyed_with_their_disks_just_after_a_save(tmp_path):
    saves = {}
    with under_load(tmp_path, layout=HEADS_WITHOUT_STORES + [WITH_STORE] * 8, replicas=2) as trial:
        for turn in range(3):
            wait_for_shards(trial, 4)
            both = pairs(trial)[turn]
            with trial.fault(f"{both} are destroyed", may_roll_back=True):
                generation = trial.wait_for("it answers")["generation"]
                saves[generation] = trial.command("save")
                with trial.destroyed(*both):
                    trial.wait_for("it has rolled back", lambda status: status["generation"] > generation)
                    trial.goes_on()
    assert_resumed_from_saves(trial, tmp_path, saves)


def held_only_by(pair, stores):
    return [name for name, holders in chunks.holders(stores).items() if holders == set(pair)]


def test_both_replicas_are_destroyed_just_after_a_save_that_a_third_store_has_missed(tmp_path):
    """Two of a chunk's three stores suffice for a save. If some pair has the only copies, that pair is destroyed.

    The third store is frozen from before the save until the rollback begins. It loses nothing.
    """
    saves = {}
    with under_load(tmp_path, layout=HEADS_WITHOUT_STORES + [WITH_STORE] * 8, replicas=2) as trial:
        stores = trial.having("store")
        for late in stores[::2]:
            wait_for_shards(trial, 4)
            others = [pair for pair in pairs(trial) if late not in pair]
            with trial.fault(f"the store of {late} misses a save, and a pair is destroyed", may_roll_back=True):
                generation = trial.wait_for("it answers")["generation"]
                with contextlib.ExitStack() as loss:
                    with late.paused("store"):
                        saves[generation] = trial.command("save")
                        both = max(others, key=lambda pair: len(held_only_by(pair, stores)))
                        print(f"tick {saves[generation]} is saved, and only {both} have {held_only_by(both, stores)}")
                        loss.enter_context(trial.destroyed(*both))
                        trial.wait_for("it rolls back", lambda status: status["generation"] > generation)
                    trial.goes_on()
    assert_resumed_from_saves(trial, tmp_path, saves)


def test_one_of_only_two_pairs_is_destroyed_just_after_a_save_that_a_store_has_missed(tmp_path):
    """Any three of the four stores include a pair. Each store in turn is frozen until the other pair is gone.

    The two that remain are no majority, so the run halts until machines with empty disks replace the pair.
    """
    saves = {}
    with under_load(tmp_path, layout=HEADS_WITHOUT_STORES + [WITH_STORE] * 4, replicas=2) as trial:
        stores = trial.having("store")
        for late in stores:
            wait_for_shards(trial, 2)
            (both,) = [pair for pair in pairs(trial) if late not in pair]
            with trial.fault(f"the store of {late} misses a save, and {both} are destroyed", may_roll_back=True):
                generation = trial.wait_for("it answers")["generation"]
                with contextlib.ExitStack() as loss:
                    with late.paused("store"):
                        saves[generation] = trial.command("save")
                        print(f"tick {saves[generation]} is saved, and only {both} have {held_only_by(both, stores)}")
                        loss.enter_context(trial.destroyed(*both))
                    trial.halts("stores")
                trial.wait_for("it rolls back", lambda status: status["generation"] > generation)
    assert_resumed_from_saves(trial, tmp_path, saves)


@in_each_mode
def test_a_run_resumes_with_the_other_number_of_replicas(tmp_path, mode):
    with replicated(tmp_path, 4, mode) as trial:
        for replicas, stops_well in ((1, False), (2, False), (1, True), (2, True)):
            how = "stopped" if stops_well else "killed"
            with trial.fault(f"everything is {how}, and resumes with {replicas}", may_roll_back=True):
                if stops_well:
                    for machine in trial.machines:
                        machine.node.send_signal(signal.SIGTERM)
                    assert {machine.node.wait(LIMIT_S) for machine in trial.machines} == {0}
                crash_together(trial.machines)
                trial.set_replicas(replicas)
                trial.restart_everything()
                heirs = int(replicas == 1 and not trial.rolls_back)
                wanted = replicas, 4 // replicas - heirs, heirs
                trial.wait_for("it has resumed", lambda s: (s["replicas"], len(shards(s)), len(spares(s))) == wanted)
            if replicas == 2:
                with trial.fault("a replica is killed"):
                    pairs(trial)[0][0].kill("worker")
