"""An input that breaks the model in its trial is refused, and harms nothing."""

from pathlib import Path

import pytest
from cluster import TICKGRID
from test_input_limits import submit

BRITTLE = str(Path(TICKGRID).with_name("brittle_model"))
REASONS = {"overreach": "reach", **{f"crash when {when}": "signal 6" for when in ("read", "stepped", "foreseen")}}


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
