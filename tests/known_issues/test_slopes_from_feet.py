"""Elevations that name no unit should be asked about, whatever unit their slopes have.

See journal/breaking-the-weather.md.
"""

import numpy as np
import pytest
from cluster import tickgrid
from fires import Landscape


class TakenForMetres(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TakenForMetres, reason="slope_unit vouches for the elevations too")
def test_slopes_that_were_made_from_feet_are_refused_even_with_their_unit(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    land = Landscape(tmp_path)
    feet = land.values["elevation"] / 4 / 0.3048
    too_steep_deg = np.degrees(np.arctan(np.hypot(*np.gradient(feet, 30))))
    layers = dict(fuel=land.values["fuel"], elevation=feet, slope=too_steep_deg)
    landscape = {key: land.write(f"{key}.tif", values) for key, values in layers.items()} | dict(slope_unit="degrees")
    done = tickgrid("reference", land.scenario(landscape, ticks=1))
    if done.returncode == 0:
        raise TakenForMetres
    assert "elevation_unit" in done.stderr
