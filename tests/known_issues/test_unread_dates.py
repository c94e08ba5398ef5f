"""A raster's only band says that it is for six in the evening, so it must be refused or begin then."""

import json

import numpy as np
import pytest
from cluster import tickgrid
from fires import CALM
from osgeo import gdal
from showing import known
from test_new_weather import settings_file, snapshot_of
from test_weather_messages import Files

REFUSED = 2
UNREAD = known("it begins at once", "K154: that label is passed over", strict=True)


@pytest.mark.parametrize(
    "name, tags, keys",
    [
        pytest.param("2024-08-01T18:00Z", {}, {}, id="the control"),
        pytest.param("1722535200", {}, {}, marks=UNREAD, id="seconds since 1970"),
        pytest.param(
            "2024-08-01T18:00Z",
            {"DATE": "2024-07-31"},
            {"ignore_labels": ["DATE=2024-07-31"]},
            marks=UNREAD,
            id="beside an ignored tag",
        ),
    ],
)
def test_a_bands_date_is_read_or_refused(tmp_path, monkeypatch, name, tags, keys):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    files = Files(tmp_path)
    files.land.write("speed.tif", np.full((1, 9, 10), 6.0), plot_m=480, descriptions=[name])
    gdal.Open(str(tmp_path / "speed.tif"), gdal.GA_Update).SetMetadata(tags)
    weather = settings_file(tmp_path, wind_m_s="speed.tif", wind_from_deg="W", **keys)
    done = tickgrid("weather", "--print", "--from", snapshot_of(files.scenario(CALM), 1), weather)
    assert done.returncode in (0, REFUSED), done.stderr
    if done.returncode == 0:
        assert "18:00" in json.loads(done.stdout)["bands"][0].get("time", ""), "it begins at once"
