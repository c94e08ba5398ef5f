"""Stores that are lost, empty, old, damaged or full."""

import contextlib
import errno
import random
import shutil
import subprocess
import threading
import time

import pytest
from faultlab import checker, chunks
from faultlab.machine import crash_together, wait_until
from faultlab.trial import WITH_ONE_REPLICA, in_each_mode, under_load
from faultlab.unreliable import Unreliable


def rest_and_save(trial):
    """Returns the contents of all that is saved, by file name, once each has its three copies."""
    tick = trial.command("pause")
    trial.wait_for("it rests", lambda status: status["tick"] == tick)
    assert trial.command("save") == tick
    stores = trial.having("store")

    def listed():
        written, names = chunks.names_on(stores), chunks.listed_names(trial)
        kinds = "checkpoint", "archive"
        return all(chunks.newest_entry(kind, names) >= chunks.newest_entry(kind, written) for kind in kinds) and names

    names = wait_until("the log lists the newest checkpoint and archive that are on a disk", listed)
    contents = {name: paths[0].read_bytes() for name, paths in chunks.copies_of(stores, names).items()}
    wait_for_copies(stores, contents)
    return contents


def wait_for_copies(stores, contents):
    def lacking():
        return [name for name, content in contents.items() if chunks.intact_copies(stores, name, content) < 3]

    wait_until("every chunk has three good copies", lambda: not lacking(), lambda: f"These have not: {lacking()}")


def empty_in_turn(stores, contents):
    for store in stores:
        with store.down():
            store.replace_disk()
        wait_for_copies(stores, contents)


@in_each_mode
def test_it_halts_without_a_majority_of_stores(tmp_path, mode):
    with under_load(tmp_path, mode) as trial:
        lost = trial.having("store")[1:]
        with trial.fault("three of four stores are cut off"), trial.isolated(*lost):
            trial.halts("stores")
        with trial.fault("three of four stores and a worker are killed", may_roll_back=WITH_ONE_REPLICA):
            with lost[0].down(), lost[1].down(), lost[2].down():
                trial.halts("stores")
                trial.having("worker")[0].kill("worker")
                time.sleep(4)


@in_each_mode
def test_stores_come_back_empty_or_old(tmp_path, mode):
    with under_load(tmp_path, mode, rolls_back=True) as trial:
        stores = trial.having("store")
        old_disks = [store.copy_disk("old") for store in stores]
        for index, store in enumerate(stores):
            disk = old_disks[index] if index % 2 else None
            with trial.fault(f"{store} gets disk {disk}, as a shard is killed", may_roll_back=True), store.down():
                store.replace_disk(disk)
                trial.kill_shard(trial.having("worker")[0])


def test_the_saved_tick_outlives_every_disk_that_held_it(tmp_path):
    """The run rests, so no new checkpoint can hide that the old one was not copied again."""
    with under_load(tmp_path, rolls_back=True) as trial:
        stores = trial.having("store")
        with trial.fault("each store in turn loses its disk", may_roll_back=True):
            contents = rest_and_save(trial)
            empty_in_turn(stores, contents)
            with stores[0].down():
                wait_for_copies(stores[1:], contents)
                trial.kill_shard(trial.having("worker")[0])
                trial.command("resume")
                trial.goes_on()


@in_each_mode
def test_old_ticks_and_inputs_outlive_their_disks(tmp_path, mode):
    """The run is long enough for its beginning to have left etcd, so that fresh gateways must read the archives."""
    with under_load(tmp_path, mode, tick_ms=15) as trial:
        stores = trial.having("store")
        for tick in range(100, 1500, 100):
            trial.wait_for(f"tick {tick} is saved", lambda status: status["saved_tick"] >= tick)
        wait_until("there is an archive", lambda: chunks.newest_entry("archive", chunks.names_on(stores)))
        with trial.fault("each store in turn loses its disk, and then all is killed", may_roll_back=True):
            empty_in_turn(stores, rest_and_save(trial))
            trial.restart_everything()
            trial.command("resume")


def damage_a_copy_of_each(stores, names, chance):
    """Returns what each damaged file held."""
    sound = {path: path.read_bytes() for path in map(chance.choice, chunks.copies_of(stores, names).values())}
    chunks.spoil(sound, chance)
    return sound


def test_running_stores_mend_damaged_files(tmp_path):
    with under_load(tmp_path) as trial:
        stores, chance = trial.having("store"), random.Random(1)
        with trial.fault("a copy of each chunk is damaged", may_roll_back=True):
            contents = rest_and_save(trial)
            damage_a_copy_of_each(stores, contents, chance)
            wait_for_copies(stores, contents)
            # The leader may save the tick anew after a long standstill, so this comes last, and needs no mending.
            with contextlib.ExitStack() as pauses:
                for store in stores:
                    pauses.enter_context(store.at_a_standstill())
                damaged = damage_a_copy_of_each(stores, contents, chance)
                verdict = trial.verify()
                for path, content in damaged.items():
                    path.write_bytes(content)
            assert verdict.returncode == 1 and all(path.name in verdict.stdout + verdict.stderr for path in damaged)
            trial.command("resume")


@pytest.mark.parametrize("damaged_witnesses", [1, 2])
def test_one_good_copy_is_enough(tmp_path, damaged_witnesses):
    with under_load(tmp_path) as trial:
        stores, chance = trial.having("store"), random.Random(2)
        with trial.fault("all is killed, and all copies but one are damaged", may_roll_back=True):
            contents = rest_and_save(trial)
            crash_together(trial.machines)
            for paths in chunks.copies_of(stores, contents).values():
                chunks.spoil(chance.sample(paths, len(paths) - 1), chance)
            chunks.flip_a_bit(stores[0].disk / "store/witness", chance)
            if damaged_witnesses == 2:
                chunks.cut_off(stores[1].disk / "store/witness", chance)
            trial.restart_everything()
            if damaged_witnesses == 2:
                # Half of the stores have lost their witness, and so confirm nothing.
                trial.vouch_for_log("a store is empty")
            wait_for_copies(stores, contents)
            trial.command("resume")


def test_without_a_good_copy_it_falls_back_and_still_gives_right_answers(tmp_path):
    """Three copies lost is more than is promised to be survived, so here, and only here, the saved tick may go back."""
    with under_load(tmp_path, waived=[checker.saved_ticks_are_never_lost]) as trial:
        stores, chance = trial.having("store"), random.Random(3)
        with trial.fault("all is killed, and every copy of a chunk is damaged", may_roll_back=True):
            contents = rest_and_save(trial)
            crash_together(trial.machines)
            name = max((name for name in contents if name.startswith("checkpoint")), key=lambda n: len(contents[n]))
            chunks.spoil(chunks.copies_of(stores, contents)[name], chance)
            trial.restart_everything()
            trial.command("resume")
        assert any("gone from all its stores" in machine.logged("coordinator") for machine in trial.machines)


@in_each_mode
def test_a_failed_sync_is_no_acknowledgement(tmp_path, mode):
    with under_load(tmp_path, mode) as trial:
        syncs_fail = Unreliable(tmp_path, "SYNCS_FAIL")
        for store in trial.having("store")[1:]:
            with trial.fault(f"{store} gets an unreliable disk"):
                store.restart(**syncs_fail.environment)
        with trial.fault("syncs fail on three of four stores"):
            syncs_fail.set(1)
            trial.halts("stores")
            syncs_fail.set(0)


@contextlib.contextmanager
def small_disk(machine):
    """Moves a machine to a file system of its own, on which its logs and everything else can run out of room."""
    machine.crash()
    aside = machine.disk.rename(f"{machine.disk}.aside")
    machine.disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "small", machine.disk], check=True)
    try:
        shutil.copytree(aside, machine.disk, dirs_exist_ok=True, ignore=shutil.ignore_patterns("sockets.tmp"))
        machine.start()
        yield
    finally:
        machine.crash()
        shutil.rmtree(aside)
        shutil.copytree(machine.disk, aside, ignore=shutil.ignore_patterns("filler", "sockets.tmp"))
        subprocess.run(["umount", "--lazy", machine.disk], check=True)
        aside.rename(machine.disk)
    machine.start()


@contextlib.contextmanager
def full(machine):
    """Keeps the disk full, by also taking whatever the store frees."""
    done = threading.Event()

    def fill(filler):
        try:
            while True:
                filler.write(bytes(1 << 16))
        except OSError as error:
            assert error.errno == errno.ENOSPC

    def keep_filling(filler):
        while not done.wait(0.005):
            fill(filler)

    with open(machine.disk / "filler", "wb", buffering=0) as filler:
        fill(filler)
        thread = threading.Thread(target=keep_filling, args=(filler,))
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()
            (machine.disk / "filler").unlink()


@in_each_mode
def test_full_disks(tmp_path, mode):
    with under_load(tmp_path, mode, rolls_back=True) as trial, contextlib.ExitStack() as disks:
        a, b, c, _ = trial.having("store")
        for store in (a, b, c):
            disks.enter_context(small_disk(store))
            trial.is_whole_again()
        with trial.fault("one store's disk is full"), full(a):
            trial.goes_on()
            trial.goes_on()
        with trial.fault("three of four disks are full"), full(a), full(b), full(c):
            trial.halts("stores")
        with trial.fault("stores and a shard are killed on full disks", may_roll_back=True), full(a), full(b), full(c):
            trial.halts("stores")
            for store in (a, b, c):
                store.kill("store")
            trial.kill_shard(trial.having("worker")[0])
            time.sleep(4)
