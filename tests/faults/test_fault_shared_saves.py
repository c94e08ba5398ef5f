"""Losses in the middle of a save that both replicas write. See journal/fewer-saved-bytes.md."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from faultlab import chunks
from faultlab.machine import Machine, crash_together, wait_until
from faultlab.network import address_of
from faultlab.program import WILDFIRE
from faultlab.trial import has_its_own_replicas, is_protected, under_load
from faultlab.volume import volume
from test_fault_replicas import WITH_STORE, assert_resumed_from_saves, pairs

pytestmark = has_its_own_replicas

# Machine n is in zone n % 3, so each zone has one of the first three.
LAYOUT = [("etcd", "coordinator", "gateway", *WITH_STORE)] + [("etcd", "coordinator", *WITH_STORE)] * 2
LAYOUT += [WITH_STORE] * 3
ZONES = [f"--zone={zone}={address_of(n)},{address_of(n + 3)}" for n, zone in enumerate("abc")]


def entry_of(name):
    return int(name.split("-")[1])


@contextlib.contextmanager
def half_saved(trial, late, saves):
    """Saves once, and then begins a save that cannot be announced yet, since the store of `late` is frozen."""
    stores = trial.having("store")
    generation = trial.wait_for("all shards are protected", is_protected)["generation"]
    saves[generation] = trial.command("save")
    with ThreadPoolExecutor() as pool, late.paused("store"):
        before = max(map(entry_of, chunks.holders(stores)))
        pool.submit(trial.gateways[0].request, "POST", "/v1/save", "")
        wait_until("a newer chunk is on a disk", lambda: max(map(entry_of, chunks.holders(stores))) > before)
        yield
    trial.wait_for("it has rolled back", lambda status: status["generation"] > generation)


def shared_saves(folder):
    return under_load(folder, layout=LAYOUT, scenario=WILDFIRE, replicas=2, options=(*ZONES, "--use-all-workers"))


def test_a_pair_and_then_a_zone_are_destroyed_in_the_middle_of_a_save(tmp_path):
    saves = {}
    with shared_saves(tmp_path) as trial:
        machines = trial.machines
        for pick in (
            lambda: next(pair for pair in pairs(trial) if machines[0] not in pair and set(pair) & set(machines[3:])),
            lambda: (machines[1], machines[4]),
        ):
            lost = pick()
            with trial.fault(f"{lost} are destroyed, and the other workers killed", may_roll_back=True):
                with contextlib.ExitStack() as loss, half_saved(trial, trial.all_but(*lost)[-1], saves):
                    loss.enter_context(trial.destroyed(*lost))
                    for machine in trial.all_but(*lost):
                        machine.kill("worker")
            trial.wait_for_etcd()
    assert_resumed_from_saves(trial, tmp_path, saves)


def test_all_machines_lose_power_in_the_middle_of_a_save(tmp_path):
    saves = {}
    with volume() as disks:
        for number, roles in enumerate(LAYOUT):
            disk = disks.folder / Machine.name_for(number, roles)
            disk.mkdir()
            (tmp_path / disk.name).symlink_to(disk)
        with shared_saves(tmp_path) as trial, trial.fault("all machines lose power", may_roll_back=True):
            with half_saved(trial, trial.machines[-1], saves):
                crash_together(trial.machines)
                disks.lose_power()
                for machine in trial.machines:
                    machine.power_off()
                    machine.start()
            assert trial.wait_for("it runs", lambda status: status["state"] == "running")["saved_tick"] >= max(
                saves.values()
            )
