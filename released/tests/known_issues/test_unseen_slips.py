"""Slips that leave no sign in a file or an input should be refused, or read as they were meant.

See journal/bug-slips-without-a-sign.md.
"""

import numpy as np
import pytest
from cluster import tickgrid
from fires import CALM, Landscape
from test_weather_files import LITTER, run, station

REFUSED = 2


class Misread(Exception):
    pass


pytestmark = pytest.mark.xfail(strict=True, raises=Misread, reason="it is taken at its word")


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def check(slip, meant):
    assert meant.returncode == 0 and slip.returncode in (0, REFUSED), meant.stderr + slip.stderr
    if slip.returncode == 0 and slip.stdout != meant.stdout:
        raise Misread


def test_a_reset_that_more_rain_hides_loses_no_rain(tmp_path):
    meant = run(tmp_path, station(tmp_path, "rain_since_last_mm", [0, 1, 1.5] + 9 * [0]), **LITTER)
    check(run(tmp_path, station(tmp_path, "rain_so_far_mm", [0, 1] + 10 * [1.5]), **LITTER), meant)


def test_slopes_that_were_made_from_feet_do_not_prove_metres(tmp_path):
    land = Landscape(tmp_path)
    layers = {key: land.layers()[key] for key in ("fuel", "elevation")}
    meant = tickgrid("reference", land.scenario(layers | dict(elevation_unit="ft"), ticks=10))
    check(tickgrid("reference", land.scenario(layers | dict(slope="slope.tif"), ticks=10)), meant)


def test_km_h_are_not_taken_for_m_s(tmp_path):
    check(run(tmp_path, CALM | dict(wind_m_s=7)), run(tmp_path, CALM | dict(wind_m_s=7 / 3.6)))


def test_metres_near_the_origin_of_a_grid_are_not_taken_for_cells(tmp_path):
    land = Landscape(tmp_path)
    land.WEST, land.NORTH = 0, 3900
    fuel = {"fuel": land.write("fuel.tif", np.full((130, 150), 102))}
    slip, meant = (
        tickgrid("reference", land.scenario(fuel, ticks=5, ignitions=[dict(x=x, y=y)])) for x, y in [(95, 95), (9, 380)]
    )
    check(slip, meant)
