"""What the commands show of a model that is not one of the bundled ones."""

import json
import subprocess
from pathlib import Path

import pytest
from cluster import TIMEOUT_S
from harness.local import TICKGRID
from osgeo import gdal


@pytest.fixture
def scenario(tmp_path):
    (tmp_path / "frost.toml").write_text('model = "frost"\nseed = 1\nticks = 9\n[frost]\n')
    return tmp_path / "frost.toml"


def frost(*words):
    program = Path(TICKGRID).with_name("frost_model")
    result = subprocess.run([program, *words], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    return result


def test_a_negative_total_wraps_around(scenario):
    assert json.loads(frost("reference", scenario, "--ticks=1").stdout)["totals"] == {"celsius": 2**64 - 3}


def test_check_shows_its_progress(scenario):
    assert frost("check", scenario).stderr.startswith("checked 1 of 9 ticks\n")


def test_an_export_includes_a_field_that_has_no_map_layer(scenario, tmp_path):
    frost("export", "--scenario", scenario, "--out", tmp_path / "out")
    assert gdal.Open(str(tmp_path / "out/celsius.tif")).ReadAsArray()[0, 0] == -3
