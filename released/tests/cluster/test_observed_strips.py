"""An observation that is condensed for the log lights what a smaller one does."""

from pathlib import Path

from fires import CALM, write_scenario


def test_a_large_observation_keeps_a_strip_of_fire_beside_a_firebreak(up, tmp_path: Path) -> None:
    land = dict(generate="uniform", fuel=102, side_m=3000)
    quiet = dict(weather=CALM, embers=dict(per_hectare=0), smoke=dict(g_per_kg=0))
    scenario = write_scenario(tmp_path, 1_000_000, tick_s=1, landscape=land, **quiet)
    cluster = up(scenario, 1)
    cluster.await_tick(0)
    cluster.gateway.add_input(dict(kind="firebreak", line=[[50, 0], [50, 100]]), "break")
    fire = [[10 + n / 700, 10 + n / 7000] for n in range(7000)] + [[15, 20]]
    strip = [[50.3, 40], [50.95, 40], [50.95, 43], [50.3, 43]]
    tick = cluster.gateway.add_input(dict(kind="observed", perimeter=[fire, strip]), "seen")
    cluster.await_tick(tick)
    assert cluster.gateway.get(f"/v1/cells?x=50&y=0&width=50&height=100&min_tick={tick}").json()["rows"]
