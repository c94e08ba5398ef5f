"""Elevations that name no unit should be asked about. See journal/bugs/bug-classes-of-feet.md."""

import numpy as np
import pytest
from cluster import tickgrid
from fires import Landscape


class TakenForMetres(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TakenForMetres, reason="with LANDFIRE's trees, whole slopes pass for its own")
def test_whole_slopes_that_were_made_from_feet_are_refused_beside_landfires_trees(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    land = Landscape(tmp_path)
    land.values["elevation"] = feet = np.rint(land.values["elevation"] / 4 / 0.3048)
    land.values["slope"] = np.rint(np.degrees(np.arctan(np.hypot(*np.gradient(feet, 30)))))
    done = tickgrid("reference", land.scenario(land.layers(), ticks=1))
    if done.returncode == 0:
        raise TakenForMetres
    assert "elevation_unit" in done.stderr
