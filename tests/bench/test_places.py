"""The load that a wildfire gets."""

import pytest

from harness.places import inert_input, spots_of


def test_forecasters_look_around_a_wildfires_ignitions_and_light_the_first_again():
    ignitions = [{"x": 5, "y": 6, "radius_m": 40, "hour": 2}, {"x": 300, "y": 400, "radius_m": 40}]
    scenario = {"wildfire": {"cell_m": 4, "ignitions": ignitions}}
    assert spots_of(scenario) == [[[0, 300, 400, 15, 0]]]
    assert inert_input(scenario) == {"kind": "ignite", "x": 300, "y": 400, "radius_m": 1}


def test_a_scenario_with_nowhere_to_look_is_refused():
    with pytest.raises(ValueError, match="lit in circles"):
        spots_of({"model": "life"})
