"""What observations still get wrong. See journal/partial-observations.md."""

import json

import pytest
from cluster import tickgrid
from fires import CALM, write_scenario


class Erased(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Erased, reason="areas are compared, and not their overlap")
def test_a_perimeter_upwind_of_the_fire_is_refused(tmp_path):
    land = dict(generate="uniform", fuel=102, side_m=3000)
    windy = CALM | dict(wind_m_s=6, wind_from_deg=270)
    scenario = write_scenario(tmp_path, 70, tick_s=60, landscape=land, weather=windy, ignitions=[dict(x=40, y=50)])
    upwind = dict(kind="observed", perimeter=[[[2, 10], [42, 10], [42, 90], [2, 90]]])
    (log := tmp_path / "inputs").write_text(json.dumps(dict(tick=60, input=upwind)))
    done = tickgrid("reference", scenario, "--inputs", log)
    if done.returncode == 0:
        raise Erased
    assert "would erase most" in done.stderr
