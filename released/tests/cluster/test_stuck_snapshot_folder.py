"""No input is acknowledged while a snapshot that lacks it may be final."""

import json

import pytest
from cluster import eventually
from harness.local import frozen
from hotspot import steady_fire
from snapshots import ENDLESS, index_of, new_fire
from test_libraries import compile_library

STUCK_LINKS = """
#include <errno.h>
#include <string.h>
#include <unistd.h>
int remove(const char* path) {
  while (strstr(path, "/shared/final") && access(FAULT, F_OK) == 0) {
    if (!HANGS) return errno = EIO, -1;
    usleep(10000);
  }
  return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1;
}
"""


@pytest.mark.parametrize("hangs", [0, 1], ids=["fails", "hangs"])
def test_an_input_is_not_acknowledged_while_final_cannot_be_removed(up, tmp_path, hangs):
    scenario, shared, fault = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared", tmp_path / "fault"
    library = compile_library(tmp_path / "stuck.so", STUCK_LINKS, f'-DFAULT="{fault}"', f"-DHANGS={hangs}")
    cluster = up(scenario, 1, tick_ms=50, snapshots=shared, environment={"LD_PRELOAD": str(library)})
    run = cluster.await_tick(2)["run"]
    shared.mkdir(exist_ok=True)
    fault.touch()
    try:
        (shared / "final").symlink_to(f"run-{run}-tick-1-inputs-0-00000000")
        reply = cluster.gateway.request("POST", "/v1/inputs", json.dumps(new_fire(0)), {"Idempotency-Key": "key"})
        assert reply.status == 503
    finally:
        fault.unlink()
    cluster.gateway.add_input(new_fire(0), "key")
    assert not (shared / "final").is_symlink()
    cluster.finish_after(0)
    assert index_of(shared / "final")["inputs"] == 1


def test_a_gateway_that_has_only_just_been_cut_off_gives_a_writer_nothing(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, tick_ms=50)
    cluster.await_tick(2)
    eventually("an excerpt", lambda: cluster.gateway.request("GET", "/v1/snapshot").status == 200)
    with frozen([process["pid"] for process in cluster.processes("coordinator")]):
        assert cluster.gateway.request("GET", "/v1/snapshot").status == 503
