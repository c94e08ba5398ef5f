"""An input that breaks the model in its trial is refused, and harms nothing."""

from pathlib import Path

import pytest
from cluster import TICKGRID
from test_input_limits import submit, submit_all
from test_libraries import compile_library

BRITTLE = str(Path(TICKGRID).with_name("brittle_model"))
REASONS = {"overreach": "reach", **{f"crash when {when}": "signal 6" for when in ("read", "stepped", "foreseen")}}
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


@pytest.mark.parametrize("fault", REASONS)
def test_an_input_that_breaks_the_model_is_refused(up, tmp_path: Path, fault: str) -> None:
    scenario = tmp_path / "brittle.toml"
    scenario.write_text('model = "brittle"\nseed = 0\nticks = 1000000\n[brittle]\n')
    cluster = up(scenario, 1, program=BRITTLE)
    cluster.await_tick(3)
    coordinators = {process["pid"] for process in cluster.processes("coordinator")}
    reply = submit(cluster, {"fault": fault}, "bad")
    assert reply.status == 400 and REASONS[fault] in reply.json()["detail"]
    cluster.await_tick(submit(cluster, {"fault": "none"}, "good").json()["tick"] + 3)
    assert {process["pid"] for process in cluster.processes("coordinator")} == coordinators


@pytest.mark.parametrize("hindrance", ["threads", "no fork"])
def test_a_leader_whose_copy_cannot_run_is_spared_too(up, tmp_path: Path, hindrance: str) -> None:
    scenario = tmp_path / "brittle.toml"
    scenario.write_text(
        f'model = "brittle"\nseed = 0\nticks = 1000000\n[brittle]\nhas_thread = {int(hindrance == "threads")}\n'
    )
    environment = {}
    if hindrance == "no fork":
        environment["LD_PRELOAD"] = str(compile_library(tmp_path / "no-copy.so", NO_COPY_OF_A_COORDINATOR))
    cluster = up(scenario, 1, program=BRITTLE, environment=environment)
    cluster.await_tick(3)
    coordinators = {process["pid"] for process in cluster.processes("coordinator")}
    replies = submit_all(cluster, [{"fault": fault} for fault in ("none", "crash when read", "none")])
    assert [reply.status for reply in replies] == [200, 400, 200]
    assert "signal 6" in replies[1].json()["detail"]
    reply = submit(cluster, {"fault": "crash when stepped"}, "bad")
    assert reply.status == 400 and "signal 6" in reply.json()["detail"]
    cluster.await_tick(replies[2].json()["tick"] + 3)
    assert {process["pid"] for process in cluster.processes("coordinator")} == coordinators
