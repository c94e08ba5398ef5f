"""See journal/bugs/bug-wrong-clock-beside-silent-workers.md."""

import time

import pytest
from machines import Machines, machine_name
from test_follow_clock import fire_from
from test_libraries import compile_library

AN_HOUR_FAST = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 3600;
  return result;
}
"""


@pytest.mark.xfail(shows="it follows the wrong clock", strict=False, reason="only workers tell the leader their time")
def test_machines_without_workers_outvote_a_wrong_clock(tmp_path, monkeypatch):
    start_s = int(time.time())
    right = f"{machine_name(0)},{machine_name(2)}"
    options = {"follow_clock": True, "coordinators": machine_name(1), "no_workers": right, "threads": 1}
    cluster = Machines(fire_from(tmp_path, start_s), 3, tmp_path, **options)
    try:
        cluster.start(0, 2)
        with monkeypatch.context() as wrong:
            wrong.setenv("LD_PRELOAD", str(compile_library(tmp_path / "clock.so", AN_HOUR_FAST)))
            cluster.start(1)
        present = cluster.await_tick(0)["present_tick"]
    finally:
        cluster.crash()
        cluster.forget_disks()
    assert present < time.time() - start_s + 60, "it follows the wrong clock"
