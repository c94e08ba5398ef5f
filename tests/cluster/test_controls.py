"""Spread factors, custom fuels and burn periods. See journal/analysts-controls.md."""

import numpy as np
import pytest
import tickgrid as client
from cluster import TIMEOUT_S, assert_published, tickgrid
from fires import CALM, CROWN_UNITS, Landscape, exported, write_scenario
from harness import golden
from test_fire_behaviour import QUIET
from test_landscapes import refusal
from test_new_weather import ONE_WIND, log_of, records
from test_wildfire import ENDLESS, logged_inputs

pytestmark = pytest.mark.usefixtures("own_cache")

HOUR_S = 3600
GR2 = "GR2 0.1 0 0 1 0 dynamic 2000 1800 9999 1 15 8000 8000 Low load, dry climate grass"
SH5 = "SH5 3.6 2.1 0 0 2.9 STATIC 750 0 1600 6 15 8000 8000"


def grass(folder, hours=1, fuel=102, tick_s=60, **more):
    settings = dict(
        landscape=dict(generate="uniform", fuel=fuel, side_m=9000),
        weather=CALM | dict(wind_m_s=2, wind_from_deg=270),
        ignitions=[dict(x=40, y=150)],
        start="2024-08-01T19:30",
        time_zone="-07:00",
    )
    return write_scenario(folder, int(hours * HOUR_S / tick_s), tick_s=tick_s, **QUIET | settings | more)


def arrivals(scenario, *more):
    """Of the cells straight downwind of the ignition."""
    cells = exported(scenario.parent, "--scenario", scenario, *more)["arrival_s"].ReadAsArray()
    y, x = np.unravel_index(np.where(cells > 0, cells, np.inf).argmin(), cells.shape)
    row = cells[y, x + 1 :]
    return row[row > 0]


def test_a_spread_factor_scales_the_speed_of_its_own_fuel(tmp_path):
    usual = arrivals(grass(tmp_path))
    for factors in ({"102": 2}, {"others": 2, "4": 0}):
        np.testing.assert_allclose(arrivals(grass(tmp_path, spread_factors=factors))[: len(usual)], usual / 2, 1e-3)
    assert records(grass(tmp_path, spread_factors={"4": 3})) == records(grass(tmp_path))
    assert records(grass(tmp_path, spread_factors={"102": 0}))[-1]["totals"]["burnt_cells"] == 1


def test_fire_waits_outside_the_burn_period_and_then_goes_on(tmp_path):
    usual = arrivals(grass(tmp_path))
    expected = np.where(usual > HOUR_S / 2, usual + 12 * HOUR_S, usual)
    for period in (["08:00", "20:00"], ["15:00Z", "03:00Z"]):
        np.testing.assert_allclose(arrivals(grass(tmp_path, 13, burn_period=period)), expected, atol=2)
    lit_at_night = arrivals(grass(tmp_path, 2, burn_period=["20:30", "06:00"]))
    np.testing.assert_allclose(lit_at_night, usual + HOUR_S, atol=2)


def test_controls_are_inputs_too_and_outlast_a_forecast(tmp_path):
    def at(tick_s):
        inputs = [
            (600, dict(kind="controls", spread_factors={"102": 2})),
            (1200, dict(kind="controls", burn_period=["20:10", "20:00"])),
            (1500, dict(kind="forecast", bands=[dict(wind_m_s=2, wind_from_deg=270)])),
            (3000, dict(kind="controls", spread_factors={}, burn_period=[])),
        ]
        log = log_of(tmp_path, *((time_s // tick_s, one) for time_s, one in inputs))
        return arrivals(grass(tmp_path, tick_s=tick_s), "--inputs", log)

    usual = arrivals(grass(tmp_path, 2))
    expected = np.interp(usual, [0, 600, 3000, 3000.001, 4200, 14_200], [0, 600, 1800, 2400, 3000, 13_000])
    np.testing.assert_allclose(at(60), expected[expected < HOUR_S], atol=2)
    np.testing.assert_array_equal(at(60), at(20))


def test_a_custom_fuel_with_a_standard_ones_values_burns_as_that_does(tmp_path):
    land = Landscape(tmp_path)
    crowns = {
        key: np.where(land.values["canopy_cover"] > 0, value, 0) for key, value in [("base", 10), ("density", 20)]
    }
    crowns = dict(
        canopy_base_height=land.write("base.tif", crowns["base"]),
        canopy_bulk_density=land.write("density.tif", crowns["density"]),
    )

    def fire(**more):
        scenario = land.scenario(land.layers() | crowns | CROWN_UNITS, crown_fire="finney", ticks=200, **more)
        return [record["totals"] for record in records(scenario)]

    usual = fire()
    land.values["fuel"] = np.vectorize(lambda code: {102: 10, 145: 230}.get(code, code))(land.values["fuel"])
    assert "(230)" in refusal(land.scenario(land.layers()))
    (tmp_path / "own.fmd").write_bytes(f"\ufeffENGLISH\r\n10\t{GR2}\r\n\r\n230 {SH5}".encode())
    assert fire(custom_fuels="own.fmd") == usual

    usual = arrivals(grass(tmp_path))
    (tmp_path / "own.fmd").write_text("METRIC\n14 GR2 0.2242 0 0 2.2417 0 dynamic 65.617 59.055 0 30.48 15 18608 18608")
    np.testing.assert_allclose(arrivals(grass(tmp_path, fuel=14, custom_fuels="own.fmd")), usual, 1e-3)


def test_a_mistake_in_the_controls_is_refused_with_its_cause(tmp_path):
    for cause, text in {
        "must begin with a line ENGLISH or METRIC": f"14 {GR2}",
        "line 2: has too few values": "ENGLISH\n14 0.1 0 0 1 0 2000 1800 9999 1 15 8000 8000",
        "line 2: its dead heat must be": f"METRIC\n14 {GR2}",
        "its extinction must be": f"ENGLISH\n14 {GR2.replace(' 15 ', ' 0.15 ')}",
        "which never burn": f"ENGLISH\n98 {GR2}",
        "line 3: repeats": f"ENGLISH\n14 {GR2}\n14 {SH5}",
    }.items():
        (tmp_path / "own.fmd").write_text(text)
        assert cause in refusal(grass(tmp_path, custom_fuels="own.fmd"))
    for cause, settings in {
        "is no fuel that burns": dict(spread_factors={"GR2": 2}),
        "spread_factors.102": dict(spread_factors={"102": 150}),
        "lower tick_s": dict(spread_factors={"102": 10}, tick_s=1200),
        "its beginning and its end": dict(burn_period="08:00-20:00"),
        "must be one time of day": dict(burn_period=["8", "20"]),
        "ends as it begins": dict(burn_period=["00:00", "24:00"]),
    }.items():
        assert cause in refusal(grass(tmp_path, **settings))
    in_utc = grass(tmp_path, start="2024-08-01T19:30Z", burn_period=["08:00", "20:00"])
    in_utc.write_text(in_utc.read_text().replace('time_zone = "-07:00"', ""))
    assert "set wildfire.time_zone" in refusal(in_utc)
    log = log_of(tmp_path, (1, dict(kind="controls", spread_factors={"102": 10})))
    assert "than the model can follow" in tickgrid("reference", grass(tmp_path, tick_s=1200), "--inputs", log).stderr


def test_factors_that_were_allowed_are_weighed_again_under_a_stronger_wind(tmp_path):
    def refusal_of(*inputs):
        log = log_of(tmp_path, *enumerate(inputs, 1))
        return tickgrid("reference", grass(tmp_path, tick_s=120), "--ticks", 1, "--inputs", log).stderr

    fast, slow = (dict(kind="controls", spread_factors={"102": factor}) for factor in (10, 0.1))
    assert not refusal_of(fast, slow, fast)
    wind = dict(kind="wind", speed_m_s=20, from_deg=0)
    for gale in wind, dict(kind="forecast", bands=[dict(wind_m_s=20, wind_from_deg=0)]):
        assert not refusal_of(fast, slow, gale)
        assert "than the model can follow" in refusal_of(fast, slow, gale, fast)
        assert "than the model can follow" in refusal_of(fast, gale)


def test_a_cluster_under_live_controls_equals_the_reference(up, tmp_path):
    land = Landscape(tmp_path)
    scenario = land.scenario(land.layers(), ticks=ENDLESS, tick_s=4, start="2024-08-01T12:00")
    cluster = up(scenario, 2, tick_ms=10)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    cluster.await_tick(run.controls(spread_factors={"others": 1.5, 4: 0.5}) + 20)
    run.send(dict(kind="forecast", bands=[ONE_WIND]))
    published = cluster.stream(run.controls(burn_period=["12:00", "12:01"]) + 40)
    log = logged_inputs(cluster)
    assert_published(published, golden.reference(scenario, "--ticks", len(published), "--inputs", log))
    assert published[-1]["totals"]["burnt_cells"] == published[-20]["totals"]["burnt_cells"] > 0
