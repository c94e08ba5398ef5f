"""--inputs may repeat those of the snapshot."""

from collections.abc import Callable
from pathlib import Path

from cluster import TIMEOUT_S, Cluster
from snapshots import index_of, write_inputs

DAMP_SHRUBS = """
model = "wildfire"
seed = 7
ticks = 4000
[wildfire]
cell_m = 10
tick_s = 60
landscape = { generate = "uniform", fuel = 145, side_m = 6000 }
ignitions = [{ x = 300, y = 450, radius_m = 30 }]
[wildfire.weather]
wind_m_s = 2
wind_from_deg = 270
m1_pct = 9
m10_pct = 10
m100_pct = 11
mherb_pct = 90
mwoody_pct = 120
"""
DRY = "hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n0,3,200,3,4,5,30,60\n"


def test_a_past_wind_is_not_weighed_against_a_later_forecast(up: Callable[..., Cluster], tmp_path: Path) -> None:
    scenario, final = tmp_path / "fire.toml", tmp_path / "shared/final"
    scenario.write_text(DAMP_SHRUBS)
    inputs = [
        {"tick": 1, "input": {"kind": "wind", "speed_m_s": 26, "from_deg": 200}},
        {"tick": 2, "input": {"kind": "lift_wind"}},
        {"tick": 3, "input": {"kind": "forecast", "text": DRY}},
    ]
    options = {"snapshots": final.parent}
    first = up(scenario, 1, ticks=5, inputs=write_inputs(tmp_path / "inputs.jsonl", inputs), **options)
    assert first.up.wait(TIMEOUT_S) == 0, first.complaints()
    branch = up(scenario, 1, "branch", ticks=8, from_=final, inputs=final / "inputs.jsonl", **options)
    assert branch.up.wait(TIMEOUT_S) == 0, branch.complaints()
    assert (index_of(final)["tick"], index_of(final)["inputs"]) == (7, 3)
