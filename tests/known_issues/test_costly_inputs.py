"""Inputs that hold up others, or harm the leader."""

import json
import math
import time

import pytest
from cluster import machine_has
from fires import CALM, write_scenario
from harness.usage import cpu_seconds
from showing import ENDLESS, known, within
from test_failing_trials import BRITTLE
from test_input_limits import star, submit
from test_libraries import compile_library

NO_COPY_OF_A_COORDINATOR = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
static int is_coordinator;
__attribute__((constructor)) static void note(int count, char** words) {
  is_coordinator = count > 1 && !strcmp(words[1], "coordinator");
}
int fork(void) { return is_coordinator ? -1 : ((int (*)(void))dlsym(RTLD_NEXT, "fork"))(); }
"""


def wide_plain(folder):
    landscape = dict(generate="uniform", fuel=102, side_m=80_000)
    ignitions = [dict(x=4000, y=4000, radius_m=40)]
    return write_scenario(
        folder, ENDLESS, cell_m=10, tick_s=1, landscape=landscape, weather=CALM, ignitions=ignitions
    ).read_text()


@known("assert not within", "K112: a leader whose copy cannot run tries the input itself")
def test_an_input_that_crashes_the_model_spares_a_leader_that_cannot_be_copied(start, tmp_path):
    def coordinators():
        return {process["pid"] for process in cluster.processes("coordinator")}

    library = compile_library(tmp_path / "no-copy.so", NO_COPY_OF_A_COORDINATOR)
    scenario = f'model = "brittle"\nseed = 0\nticks = {ENDLESS}\n[brittle]\n'
    cluster = start(scenario, 1, program=BRITTLE, environment={"LD_PRELOAD": str(library)})
    cluster.await_tick(3)
    before = coordinators()
    cluster.gateway.request("POST", "/v1/inputs", json.dumps({"fault": "crash when read"}))
    assert not within(1, lambda: coordinators() != before)


@known("assert work_s < ", "K129: the model draws the whole outline in one tick")
def test_a_large_observation_takes_under_two_budgets_of_processor_time(start, tmp_path):
    def work_so_far():
        return cpu_seconds(cluster.processes("worker")[0]["pid"])

    cluster = start(wide_plain(tmp_path), 1, threads=1, tick_ms=1000, lead=0, checkpoint_every=0)
    cluster.await_tick(0)
    cluster.gateway.request_with_retries("POST", "/v1/pause", "")
    tick = cluster.gateway.add_input(star(700, 250), "observed")
    cluster.gateway.request_with_retries("POST", "/v1/resume", "")
    cluster.await_tick(tick - 1)
    before = work_so_far()
    cluster.await_tick(tick)
    work_s = work_so_far() - before
    assert work_s < 0.2


@pytest.mark.skipif(not machine_has(1, 40), reason="its workers claim 32 GiB")
@known("assert waited_s < ", "K41: its tiles are counted one by one, and one batch is tried at a time")
def test_an_input_that_is_far_too_large_is_refused_at_once(start, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=500_000)
    scenario = write_scenario(tmp_path, ENDLESS, cell_m=1, tick_s=0.1, landscape=landscape, weather=CALM)
    cluster = start(scenario.read_text(), 2, worker_memory="16GiB")
    cluster.await_tick(3)
    ring = [[round(250_000 + 240_000 * f(n * math.tau / 3000)) for f in (math.cos, math.sin)] for n in range(3000)]
    began = time.monotonic()
    assert submit(cluster, dict(kind="ignite", perimeter=[ring]), "vast").status == 400
    waited_s = time.monotonic() - began
    assert waited_s < 0.5
