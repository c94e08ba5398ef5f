"""Where the wildfire model still falls short. docs/wildfire.md has the model's limits."""

import numpy as np
import pytest
from fires import CALM, exported, write_scenario


@pytest.mark.xfail(strict=False, reason="what comes from beyond a tile's halo within a tick is a tick late")
def test_arrival_times_do_not_depend_on_a_tick_in_which_embers_fly_far(tmp_path):
    def arrivals(tick_s):
        scenario = write_scenario(
            tmp_path,
            1800 // tick_s,
            tick_s=tick_s,
            cell_m=5,
            landscape=dict(generate="uniform", fuel=4, side_m=4000, slope_deg=20, aspect_deg=200),
            weather=CALM | dict(wind_m_s=8, wind_from_deg=250),
            ignitions=[dict(x=200, y=400)],
            smoke=dict(g_per_kg=0),
        )
        return exported(tmp_path, "--scenario", scenario)["arrival_s"].ReadAsArray()

    short, long = arrivals(10), arrivals(60)
    both = (short > 0) & (long > 0)
    assert np.abs(long - short)[both].max() < 0.01
