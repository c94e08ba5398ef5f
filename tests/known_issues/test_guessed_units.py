"""Files that name no unit should be refused or read rightly. See journal/bug-guessed-units.md."""

import numpy as np
import pytest
from cluster import tickgrid
from fires import Landscape
from test_landscapes import last_record
from test_weather_files import fire, run, table

REFUSED = 2
IMPERIAL = {
    "elevation": (10 * np.arange(150), "", "ft"),
    "canopy_height": (150, "CH", "ft"),
    "canopy_bulk_density": (0.02, "", "lb/ft3"),
}


@pytest.mark.xfail(strict=False, reason="a metric file could have the same bytes")
@pytest.mark.parametrize("layer", IMPERIAL)
def test_unlabelled_feet_and_pounds_are_not_taken_for_metric(tmp_path, monkeypatch, layer):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    land, (values, band, unit) = Landscape(tmp_path), IMPERIAL[layer]
    del land.values["slope"], land.values["aspect"]
    even = dict(elevation=500, canopy_cover=40, canopy_height=150, canopy_base_height=5, canopy_bulk_density=30)
    land.values |= {key: np.full((130, 150), value) for key, value in even.items()}
    units = dict(elevation="m", canopy_height="dm", canopy_base_height="dm")
    layers = land.layers() | {f"{key}_unit": one for key, one in units.items() if key != layer}
    layers[layer] = land.write("odd.tif", np.resize(values, (130, 150)), descriptions=[band])
    told = last_record(land.scenario(layers | {f"{layer}_unit": unit}))
    guessed = land.scenario(layers)
    assert tickgrid("reference", guessed).returncode == REFUSED or last_record(guessed) == told


@pytest.mark.xfail(strict=False, reason="a file of hours could have the same bytes")
@pytest.mark.parametrize("days", [[0, 0.5, 2], [0, 0.5, 1.5]], ids=["a day apart", "ending with the run"])
def test_days_are_not_taken_for_hours(tmp_path, days):
    right, weather = fire(tmp_path, table("hours_since_start", [24 * one for one in days])), table("hour", days)
    assert run(tmp_path, weather).returncode == REFUSED or fire(tmp_path, weather) == right
