"""Overlapping faults, drawn from a seed. Anything may stop meanwhile, but all must go on afterwards.

TICKGRID_FAULT_SEEDS="5 6 7" draws others. A seed fixes the faults and their order, though not how they meet the run.
"""

import random

import pytest

from faultlab.mixture import SEEDS, overlap_faults
from faultlab.program import HOTSPOT, WILDFIRE
from faultlab.trial import FIVE_TOGETHER, in_each_mode, under_load

DRAWS = [(HOTSPOT, seed) for seed in SEEDS] + [(WILDFIRE, SEEDS[0])]


@in_each_mode
@pytest.mark.parametrize("scenario, seed", DRAWS, ids=[f"{scenario.stem}-{seed}" for scenario, seed in DRAWS])
def test_a_random_mixture(tmp_path, mode, seed, scenario):
    chance = random.Random(f"{seed} {mode} {scenario.stem}")
    with under_load(tmp_path, mode, FIVE_TOGETHER, scenario) as trial:
        for storm in range(3):
            with trial.fault(f"storm {storm}", may_roll_back=True):
                overlap_faults(trial, chance)
