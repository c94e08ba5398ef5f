"""A pause that outlives the export which asked for it."""

import subprocess
import time

import pytest
from cluster import TICKGRID, eventually
from fires import CALM, write_scenario


@pytest.mark.xfail(strict=False, reason="a holder's pause has no lease")
def test_a_run_goes_on_after_its_export_is_killed(start, tmp_path):
    scar = {"perimeter": [[[100, 100], [2300, 100], [2300, 2300], [100, 2300]]]}
    landscape = dict(generate="uniform", fuel=2, side_m=24_000)
    scenario = write_scenario(
        tmp_path, 100_000, landscape=landscape, weather=CALM, ignitions=[scar], cell_m=10, tick_s=5
    )
    cluster = start(scenario.read_text(), 1, tick_ms=200)
    cluster.await_tick(0)
    with subprocess.Popen([TICKGRID, "export", "--dir", cluster.run_dir, "--out", tmp_path / "out"]) as export:
        try:
            eventually("its pause", lambda: cluster.gateway.status()["intent"] == "pause" or export.poll() is not None)
        finally:
            export.kill()
    time.sleep(3)
    assert cluster.gateway.status()["intent"] == "run"
