"""Where the wildfire model still falls short. docs/wildfire.md has the model's limits."""

import numpy as np
import pytest
from fires import exported, write_scenario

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
