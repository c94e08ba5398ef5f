"""Where the wildfire model, and the checks of a model, still fall short. docs/wildfire.md has the model's limits."""

import subprocess

import numpy as np
import pytest
from fires import exported, write_scenario
from harness import golden
from harness.local import ROOT

DRY = dict(m1_pct=4, m10_pct=5, m100_pct=6, mherb_pct=30, mwoody_pct=60)
FIRE_ALONE = dict(embers=dict(per_hectare=0), smoke=dict(g_per_kg=0))


@pytest.mark.xfail(strict=False, reason="fire that enters another tile is a tick late, and may lose to slower fire")
def test_arrival_times_do_not_depend_on_the_tick(tmp_path):
    def arrivals(tick_s):
        scenario = write_scenario(
            tmp_path,
            1800 // tick_s,
            tick_s=tick_s,
            cell_m=5,
            landscape=dict(generate="uniform", fuel=4, side_m=4000, slope_deg=20, aspect_deg=200),
            weather=dict(wind_m_s=4, wind_from_deg=250, **DRY),
            ignitions=[dict(x=200, y=400)],
            **FIRE_ALONE,
        )
        return exported(tmp_path, "--scenario", scenario)["arrival_s"].ReadAsArray()

    short, long = arrivals(1), arrivals(60)
    both = (short > 0) & (long > 0)
    assert np.abs(long - short)[both].max() < 0.01


@pytest.mark.xfail(strict=False, reason="fire runs straight from cell to cell, and cannot tack with the wind")
def test_a_wind_that_swings_quickly_burns_no_less_than_a_steady_one(tmp_path):
    """The fire is a sum of ellipses, and turning some of those cannot make it smaller (Brunn and Minkowski)."""

    def burnt_cells(swing_deg):
        lines = [f"{tick / 3600},10,{270 + swing_deg * (-1) ** tick},4,5,6,30,60\n" for tick in range(400)]
        (tmp_path / "wind.csv").write_text(f"hour,wind_m_s,wind_from_deg,{','.join(DRY)}\n" + "".join(lines))
        scenario = write_scenario(
            tmp_path,
            400,
            tick_s=1,
            wind_height="midflame",
            landscape=dict(generate="uniform", fuel=4, side_m=9000),
            weather="wind.csv",
            ignitions=[dict(x=20, y=150)],
            **FIRE_ALONE,
        )
        return golden.reference(scenario)[-1]["totals"]["burnt_cells"]

    assert burnt_cells(15) >= 0.97 * burnt_cells(0)


@pytest.mark.xfail(strict=False, reason="to the compiler, a misspelt optional function is just another member")
def test_a_misspelt_optional_function_does_not_compile(tmp_path):
    example = (ROOT / "examples/blight/blight.cpp").read_text()
    (tmp_path / "model.cpp").write_text(example.replace(" private:", "Description descibe() const;\n private:"))
    command = ["c++", "-std=c++20", "-fsyntax-only", f"-I{ROOT / 'include'}", tmp_path / "model.cpp"]
    assert subprocess.run(command, capture_output=True, timeout=300).returncode != 0
