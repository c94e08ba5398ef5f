"""A planned observation that erases most of a fire should be refused, as a live one is.

See journal/partial-observations.md.
"""

import json

import pytest
from cluster import tickgrid
from fires import CALM, write_scenario


class Erased(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Erased, reason="nothing knows how large the fire will be")
def test_a_planned_observation_of_only_the_fires_heel_is_refused(tmp_path):
    land = dict(generate="uniform", fuel=102, side_m=3000)
    windy = CALM | dict(wind_m_s=6, wind_from_deg=270)
    scenario = write_scenario(tmp_path, 70, tick_s=60, landscape=land, weather=windy, ignitions=[dict(x=20, y=50)])
    heel = dict(kind="observed", perimeter=[[[18, 48], [22, 48], [22, 52], [18, 52]]])
    (log := tmp_path / "inputs").write_text(json.dumps(dict(tick=60, input=heel)))
    assert "would erase most" in tickgrid("reference", scenario, "--inputs", log).stderr
    done = tickgrid("up", scenario, "--dir", tmp_path / "run", "--workers", 1, "--tick-ms", 0, "--inputs", log)
    assert done.returncode in (0, 2), done.stderr
    if "would erase most" not in done.stderr:
        raise Erased
