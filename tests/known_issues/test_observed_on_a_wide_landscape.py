"""An observation wakes every tile of the landscape, since the model cannot name only those that exist."""

import json

import pytest
from fires import CALM, write_scenario


@pytest.mark.xfail(strict=False, reason="it is charged for all 2.3 billion cells of the landscape")
def test_a_small_fire_on_a_wide_landscape_takes_an_observation(start, tmp_path):
    settings = dict(landscape=dict(generate="uniform", fuel=102, side_m=48_000), ignitions=[dict(x=300, y=300)])
    scenario = write_scenario(tmp_path, 100_000, tick_s=2, cell_m=1, weather=CALM, **settings)
    cluster = start(scenario.read_text(), 2, tick_ms=100, threads=1, worker_memory="2GiB")
    cluster.await_tick(1)
    body = json.dumps({"kind": "observed", "perimeter": [[[290, 290], [310, 290], [310, 310]]]})
    assert cluster.gateway.request("POST", "/v1/inputs", body, {"Content-Type": "application/json"}).status != 400
