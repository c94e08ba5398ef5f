"""`make demo` shows what tickgrid is for: several workers, and regions that move between them."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from cluster import TIMEOUT_S
from harness.gateway import Gateway
from harness.local import ROOT, TICKGRID, TIED_TO_US, private_address

TICKS_IN_A_MINUTE = 600


@pytest.fixture(params=[2, None], ids=["two_cores", "all_cores"])
def demo(request, tmp_path):
    """Runs the script of `make demo` in a checkout of its own, since it deletes the previous demo's run."""
    for folder in ("tools", "build/bin"):
        (tmp_path / folder).mkdir(parents=True)
    shutil.copy(ROOT / "tools/demo", tmp_path / "tools")
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "build/bin/tickgrid").symlink_to(Path(TICKGRID).resolve())
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: request.param]))
    listen = private_address()
    command = [*TIED_TO_US, "taskset", "--cpu-list", cores, tmp_path / "tools/demo"]
    with subprocess.Popen(command, env=os.environ | {"LISTEN": listen}) as script:
        yield script, Gateway(f"http://{listen}", timeout_s=TIMEOUT_S)
        script.terminate()


def test_the_demo_moves_regions_between_several_owners_within_a_minute(demo):
    script, gateway = demo

    def check_running():
        assert script.poll() is None, "the demo has ended"

    for _, record in gateway.ticks(0, check_running):
        if record["tick"] % 10 != 0:
            continue
        owners = [worker for worker in gateway.get("/v1/status").json()["workers"] if worker["cells"]]
        moves = gateway.get("/v1/moves").json()["moves"]
        routes = {(move["source"], move["target"]) for move in moves if move["bytes"] and move["reason"] == "time"}
        if len(owners) >= 3 and len(routes) >= 3:
            return
        assert record["tick"] < TICKS_IN_A_MINUTE, f"{len(owners)} owners, and moves between {routes}"
    pytest.fail("the ticks have ended")
