"""Where the wildfire model still falls short. docs/wildfire.md has the model's limits."""

import numpy as np
import pytest
from fires import CALM, exported, write_scenario


def worst_difference_s(folder, weather, **more):
    """Between the arrival times at ticks of 2 s and of 60 s."""

    def arrivals(tick_s):
        scenario = write_scenario(
            folder,
            1800 // tick_s,
            tick_s=tick_s,
            cell_m=5,
            landscape=dict(generate="uniform", fuel=4, side_m=4000, slope_deg=20, aspect_deg=200),
            weather=weather,
            ignitions=[dict(x=200, y=400)],
            smoke=dict(g_per_kg=0),
            **more,
        )
        return exported(folder, "--scenario", scenario)["arrival_s"].ReadAsArray()

    short, long = arrivals(2), arrivals(60)
    return np.abs(long - short)[(short > 0) & (long > 0)].max()


@pytest.mark.xfail(strict=False, reason="what comes from beyond a tile's halo within a tick is a tick late")
def test_arrival_times_do_not_depend_on_a_tick_in_which_embers_fly_far(tmp_path):
    assert worst_difference_s(tmp_path, CALM | dict(wind_m_s=8, wind_from_deg=250)) < 0.01


@pytest.mark.xfail(strict=False, reason="a line of the forecast takes effect at the nearest start of a tick")
def test_arrival_times_do_not_depend_on_whether_the_weather_changes_between_ticks(tmp_path):
    headings = "hour,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n"
    (tmp_path / "wind.csv").write_text(headings + "0,1,250,4,5,6,30,60\n0.105,4,250,4,5,6,30,60\n")
    assert worst_difference_s(tmp_path, "wind.csv", embers=dict(per_hectare=0)) < 0.01
