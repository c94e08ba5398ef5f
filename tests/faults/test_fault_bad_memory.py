"""Bits flip in the memory of one replica. Clients may then see wrong ticks, but only those that the alarm names."""

import contextlib
import ctypes
import mmap
import os
import re
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faultlab import checker
from faultlab.history import History, Truth
from faultlab.machine import crash_together, read_proc
from faultlab.program import HOTSPOT, where_to_look
from faultlab.trial import has_its_own_replicas, is_outside_the_protocol
from test_fault_replicas import pairs, replicated
from test_fault_threads import all_but_the_first_thread_frozen

pytestmark = has_its_own_replicas

CELL_COUNT, KEY, ACTIVE_CELLS, FIRST_PLANE = 8, 64, 192, 704  # offsets in a tile record, from docs/reference/formats.md
TILE_BYTES = FIRST_PLANE + 2 * 64 * 64 * 4  # with the planes of heat and trace
SLAB_BYTES = 2 << 20
CHECKS_OF_CONTENT = [
    checker.ticks_equal_one_machine,
    checker.replays_match_originals,
    checker.messages_are_applied_once,
    checker.windows_are_of_one_tick,
    checker.patches_are_of_one_tick,
    checker.halts_have_reasons_and_no_alarm_rings,
]


def keys_around_the_fire():
    def spread(number):
        return int("0".join(f"{number:b}"), 2)

    _, (x, y, _, _) = where_to_look(HOTSPOT)
    return [spread(x // 64 + right) | spread(y // 64 + down) << 1 for right in range(-4, 6) for down in range(-4, 6)]


def slots_for_tiles(pid):
    """The addresses at which a slab of src/grid/tiles/tile_arena.hpp can have a tile.

    The heap has only what is left of copies. Its bytes may have been reused, so a flip there can crash the worker.
    """
    for bounds in re.findall(r"(?m)^(\w+)-(\w+) rw-p", read_proc(pid, "maps")):
        begin, end = (int(bound, 16) for bound in bounds)
        if begin % SLAB_BYTES == end % SLAB_BYTES == 0:
            for slab in range(begin, end, SLAB_BYTES):
                yield from range(slab, slab + SLAB_BYTES - TILE_BYTES + 1, TILE_BYTES)


def flip_a_bit_in_each_tile(pid):
    """In the heat of its first active cell. A tile is recognised by its key, and by a count that fits its mask."""
    flipped, keys = 0, keys_around_the_fire()
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for slot in slots_for_tiles(pid):
            with contextlib.suppress(OSError):  # the worker may release spare pages meanwhile
                tile = os.pread(memory.fileno(), TILE_BYTES, slot).ljust(TILE_BYTES, b"\0")
                (key,), (count,) = struct.unpack_from("<Q", tile, KEY), struct.unpack_from("<I", tile, CELL_COUNT)
                active = int.from_bytes(tile[ACTIVE_CELLS:FIRST_PLANE], "little")
                if key in keys and active and active.bit_count() == count:
                    heat = FIRST_PLANE + 4 * ((active & -active).bit_length() - 1)
                    flipped += os.pwrite(memory.fileno(), bytes([tile[heat] ^ 1]), slot + heat)
    return flipped


@is_outside_the_protocol
def test_bits_flip_only_in_the_slots_of_slabs():
    tile = bytearray(TILE_BYTES)
    tile[CELL_COUNT] = tile[ACTIVE_CELLS] = 1
    struct.pack_into("<Q", tile, KEY, keys_around_the_fire()[0])
    with mmap.mmap(-1, 3 * SLAB_BYTES, mmap.MAP_PRIVATE) as pages:
        slab = -ctypes.addressof(ctypes.c_char.from_buffer(pages)) % SLAB_BYTES
        pages.madvise(mmap.MADV_DONTFORK, slab, SLAB_BYTES)  # which makes it a mapping of its own
        places = slab + TILE_BYTES, slab + 3 * TILE_BYTES + 64, slab + SLAB_BYTES + 64
        for place in places:
            pages[place : place + TILE_BYTES] = tile
        assert flip_a_bit_in_each_tile(os.getpid()) == 1
        assert [pages[place + FIRST_PLANE] for place in places] == [1, 0, 0]
    assert tile[FIRST_PLANE] == 0, "the copy in the heap was hit"


def ticks_in_doubt(halt):
    """From the tick that the alarm names, to the one at which this gateway has halted."""
    return int(re.search(r"from (\d+) on may be wrong", halt["alarm"])[1]), halt["tick"]


def without_doubtful_answers(history, halts, flipped_s, stopped_s):
    """The record of clients that follow docs/operating/troubleshooting.md, and discard the alarm and doubtful ticks.

    The replicas compare reports and not windows. So a window of the tick before is discarded too, if it may have been
    read from the damaged memory. A status loses only its alarm, and only in the halt or while the run starts again.
    """

    def is_in_doubt(entry):
        first, last = ticks_in_doubt(halts[entry["gateway"]])
        earliest = {"tick": first, "window": first - 1, "patches": first - 1}
        if entry["code"] != 200 or entry["kind"] not in earliest or entry["got_s"] < flipped_s:
            return False
        return earliest[entry["kind"]] <= entry["answer"]["tick"] <= last and entry["asked_s"] < stopped_s

    def may_show_the_alarm(entry):
        if entry["code"] != 200 or entry["kind"] != "status" or entry["got_s"] < flipped_s:
            return False
        status = entry["answer"]
        is_halted = status["state"] == "halted" and entry["asked_s"] < stopped_s
        awaits_its_log = status["state"] == "starting" or status["reason_kind"] in ("etcd_unavailable", "no_leader")
        is_starting = awaits_its_log and status["tick"] is None and entry["got_s"] > stopped_s
        is_the_same = all(status[key] == halt[key] for halt in halts.values() for key in ("alarm", "generation"))
        return (is_halted or is_starting) and is_the_same

    def without_the_alarm(entry):
        return entry | {"answer": entry["answer"] | {"alarm": None}} if may_show_the_alarm(entry) else entry

    return History([without_the_alarm(entry) for entry in history.entries if not is_in_doubt(entry)])


@pytest.mark.parametrize("late", ["sound", "damaged", "neither"])
def test_replicas_that_differ_halt_the_run_and_leave_no_trace(tmp_path, late):
    """The bits flip while the run rests on a saved tick, so the first tick that differs is known.

    The late replica cannot step, but goes on sending heartbeats. So the time after which it would be dropped begins with
    the first published tick, however long the order and its answer take.

    The checks of content are put off until the end, when the ticks in doubt are known.
    """
    options = ["--balance=off"]  # a tile that is on its way to another worker would be found damaged by its hash
    with replicated(tmp_path, defaults=True, tick_ms=100, options=options, waived=CHECKS_OF_CONTENT) as trial:
        trial.wait_for_move()
        trial.goes_on()
        saved = trial.command("pause")
        trial.wait_for("it rests", lambda status: status["tick"] == saved)
        assert trial.command("save") == saved
        damaged, sound = pairs(trial)[0]
        shard = trial.shard_on(damaged)[0]["shard"]
        flipped_s = time.monotonic()
        assert flip_a_bit_in_each_tile(damaged.pid("worker"))
        with ThreadPoolExecutor() as pool, contextlib.ExitStack() as held:
            if machine := {"sound": sound, "damaged": damaged}.get(late):
                held.enter_context(all_but_the_first_thread_frozen(machine.pid("worker")))
            resumed = pool.submit(trial.command, "resume")
            trial.wait_for("ticks are published", lambda status: status["tick"] > saved + 1 or status["alarm"])
        resumed.result()
        trial.halts("differ")
        halts = {}
        for number, gateway in enumerate(trial.gateways):
            halt = halts[gateway.url] = trial.wait_for("the alarm rings", lambda status: status["alarm"], number)
            assert f"shard {shard} " in halt["alarm"] and f"differ in tick {saved + 1}," in halt["alarm"]
            assert halt["saved_tick"] == saved
            assert halt["tick"] <= halt["runnable_tick"], "it has published a tick that nobody may step"
        crash_together(trial.machines)
        stopped_s = time.monotonic()
        trial.restart_everything()
        trial.is_whole_again()
    history = History.read(tmp_path / "history.jsonl")
    truth = Truth.compute(HOTSPOT, history)
    assert late != "sound" or any(checker.ticks_equal_one_machine(history, truth)), "no wrong tick was ever published"
    read_back = [entry["answer"] for entry in history.answered("tick") if entry["asked_s"] > stopped_s]
    old_ticks = {record["tick"] for record in read_back if record["generation"] <= halt["generation"]}
    assert max(old_ticks) == saved, "the history has kept the record of a tick in doubt"
    kept = without_doubtful_answers(history, halts, flipped_s, stopped_s)
    breaches = checker.judge(kept, truth, waived=set(checker.CHECKS) - set(CHECKS_OF_CONTENT))
    assert not breaches, checker.describe(breaches)
