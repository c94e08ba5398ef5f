"""A large input keeps its answer through an upgrade, though the new build may condense it otherwise, or refuse it."""

import json
import math

from test_upgrades import same_model, stop

__all__ = ["same_model"]  # a fixture

SCENARIO = """model = "wildfire"
seed = 1
ticks = 100000
[wildfire]
cell_m = 30
tick_s = 1
landscape = { generate = "uniform", fuel = 102, side_m = 6000 }
weather = { wind_m_s = 0, wind_from_deg = 0, m1_pct = 6, m10_pct = 7, m100_pct = 8, mherb_pct = 60, mwoody_pct = 90 }
ignitions = [{ x = 100, y = 100, radius_m = 90 }]
"""


def observation(x):
    ring = [[x + 10 * math.cos(n / 500), 100 + 10 * math.sin(n / 500)] for n in range(3141)]
    return {"kind": "observed", "perimeter": [ring]}


def test_a_large_input_that_another_build_has_logged_is_known_by_its_key(up, tmp_path, same_model):
    """Other bodies stand in for what a changed model makes of the same one."""
    scenario = tmp_path / "fire.toml"
    scenario.write_text(SCENARIO)
    cluster = up(scenario, 1, tick_ms=50)
    cluster.await_tick(1)
    tick = cluster.gateway.add_input(observation(100), "old")
    stop(cluster)

    cluster = up(scenario, 1, tick_ms=50, force_upgrade=True, program=same_model.path)
    builds = cluster.await_status("the upgrade", lambda status: len(status["builds"]) == 2)["builds"]
    cluster.await_tick(builds[1]["first_tick"] + 1)
    assert [cluster.gateway.add_input(observation(x), "old") for x in (100, 105, 5000)] == [tick] * 3
    cluster.gateway.add_input(observation(100), "new")
    reused = json.dumps(observation(105)), {"Idempotency-Key": "new"}
    assert cluster.gateway.request("POST", "/v1/inputs", *reused).status == 409
    assert len(cluster.gateway.get("/v1/inputs").body.splitlines()) == 2
