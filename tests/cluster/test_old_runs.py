"""No start, join or end takes longer because the run is old."""

import os
import signal
import time
from contextlib import suppress

from cluster import eventually
from harness import golden
from harness.local import listed_processes, send_signal
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS, index_of, succeed
from test_libraries import compile_library

HELD_RECORDS = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char* from, const char* to) {
  if (strstr(to, "/unfinished/records.jsonl") && access(HOLD, F_OK) == 0) {
    close(open(HOLD "-reached", O_CREAT, 0600));
    while (access(HOLD, F_OK) == 0) usleep(10000);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def test_the_final_snapshot_takes_over_the_records_that_were_copied_while_the_run_went_on(up, tmp_path):
    def kept_through(tick):
        with suppress(OSError, StopIteration):
            file = next(shared.glob("records-*/records.jsonl"))
            return file.read_text().count("\n") > tick and file.stat()

    scenario, shared = steady_fire(ENDLESS, radius=2).write(tmp_path), tmp_path / "shared"
    last = 1100
    for _ in range(2):
        cluster = up(scenario, 1, tick_ms=0, checkpoint_every=0.2, snapshots=shared, snapshot_every=0)
        kept = eventually("the records to be copied", lambda: kept_through(last))
        cluster.finish_after(last)
        assert (shared / "final/records.jsonl").stat().st_ino == kept.st_ino
        assert succeed("verify", "--from", shared / "final").endswith("\nsound\n")
        last = index_of(shared / "final")["tick"]
        digests = [record["digest"] for record in golden.read(shared / "final/records.jsonl")]
        assert digests == [record["digest"] for record in golden.reference(scenario, "--ticks", last + 1)]


def test_nodes_wait_beyond_their_grace_for_a_writer_that_lives(machines, tmp_path, monkeypatch):
    scenario, shared, hold = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared", tmp_path / "hold"
    cluster = machines(scenario, 3, tick_ms=20, snapshots=shared, coordinators=machine_name(0))
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(tmp_path / "held.so", HELD_RECORDS, f'-DHOLD="{hold}"')))
    monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + " verify_asan_link_order=0")
    hold.touch()
    cluster.start(0, 1, 2, grace=10)
    cluster.await_tick(5)
    cluster.order("stop")
    eventually("the writer to be held", (tmp_path / "hold-reached").exists)
    eventually("all to await it", lambda: all("this machine stops" in cluster.said(each) for each in range(3)))
    for node in cluster.nodes.values():
        node.terminate()
    time.sleep(12)  # The length of the fault.
    hold.unlink()
    cluster.await_exit()
    assert (shared / "final").exists()


def test_a_join_does_not_wait_for_a_silent_member_once_for_each_guest(machines, tmp_path):
    def join(number):
        began = time.monotonic()
        cluster.start(number, workers=0)
        eventually("a guest's number", lambda: f"is machine {number} " in cluster.said(number))
        return time.monotonic() - began

    guests, patience_with_a_member_s = 12, 2
    cluster = machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, tick_ms=1000)
    try:
        cluster.start(0, 1, 2)
        cluster.await_tick(0)
        for guest in range(3, 3 + guests):
            join(guest)
            cluster.kill(guest)
        send_signal([cluster.nodes[0].pid, *(one["pid"] for one in listed_processes(cluster.data(0)))], signal.SIGSTOP)
        assert join(3 + guests) < guests * patience_with_a_member_s
    finally:
        cluster.crash()
        cluster.forget_disks(*range(4 + guests))


def test_up_keeps_nothing_of_a_drained_worker(up, tmp_path):
    def descriptors():
        return len(os.listdir(f"/proc/{cluster.up.pid}/fd"))

    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, threads=1)
    cluster.await_tick(5)
    before = descriptors()
    for workers in 5, 1:
        cluster.scale(workers)
        cluster.await_workers(workers)
    eventually("their ports to be given back", lambda: descriptors() < before + 8)
