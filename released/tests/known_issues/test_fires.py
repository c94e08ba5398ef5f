"""A wildfire's answers that depend on how it is run."""

from pathlib import Path

import pytest
from fires import CALM, exported, write_scenario


class Differs(Exception):
    """Nothing but the bug raises it."""


def expect_near(found: float, right: float) -> None:
    if found != pytest.approx(right, rel=0.1):
        raise Differs(f"{found} for {right}")


@pytest.fixture(autouse=True)
def own_cache(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))


def settings(fuel: int, **more: object) -> dict[str, object]:
    land = dict(generate="uniform", fuel=fuel, side_m=3000)
    return dict(landscape=land, weather=CALM | dict(wind_m_s=5, wind_from_deg=270), embers=dict(per_hectare=0)) | more


@pytest.mark.xfail(raises=Differs, reason="a longer tick has a coarser grid of air")
def test_the_peak_of_a_young_fires_smoke_does_not_depend_on_the_tick(tmp_path: Path) -> None:
    def peak(tick_s: int) -> float:
        fire = settings(4, cell_m=10, tick_s=tick_s, ignitions=[dict(x=100, y=150)])
        files = exported(tmp_path, "--scenario", write_scenario(tmp_path, 120 // tick_s + 1, **fire))
        return float(files["pm25"].ReadAsArray().max())

    expect_near(peak(60), peak(1))
