"""Files that name no unit should be refused or read rightly. See journal/bug-guessed-units.md."""

import pytest
from cluster import tickgrid
from fires import Landscape
from test_weather_files import fire, run, table

REFUSED = 2


@pytest.mark.xfail(strict=False, reason="nothing in gentle land or tall trees shows that they are in feet")
@pytest.mark.parametrize("layer", ["elevation", "canopy_height"])
def test_unlabelled_feet_are_not_taken_for_metric(tmp_path, monkeypatch, layer):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    land = Landscape(tmp_path)
    del land.values["slope"], land.values["aspect"]
    land.values["canopy_cover"][:], land.values["canopy_height"][:] = 40, 150
    layers = land.layers()
    told = tickgrid("reference", land.scenario(layers | {f"{layer}_unit": "ft"}))
    assert told.returncode == 0, told.stderr
    guessed = tickgrid("reference", land.scenario(layers))
    assert guessed.returncode == REFUSED or guessed.stdout.splitlines()[-1] == told.stdout.splitlines()[-1]


@pytest.mark.xfail(strict=False, reason="as days, they would not change the weather within so short a run")
def test_six_hourly_days_are_not_taken_for_quarters_of_an_hour(tmp_path):
    right, days = fire(tmp_path, table("hours_since_start", [0, 6, 12])), table("hour", [0, 0.25, 0.5])
    assert run(tmp_path, days).returncode == REFUSED or fire(tmp_path, days) == right
