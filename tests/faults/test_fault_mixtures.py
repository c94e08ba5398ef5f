"""Overlapping faults, drawn from a seed. Anything may stop meanwhile, but all must go on afterwards.

TICKGRID_FAULT_SEEDS="5 6 7" draws others. A seed fixes the faults and their order, though not how they meet the run.
"""

import contextlib
import os
import random
import signal
import time

import pytest

from faultlab.machine import cut
from faultlab.network import send
from faultlab.program import HOTSPOT, WILDFIRE
from faultlab.trial import FIVE_TOGETHER, in_each_mode, under_load

SEEDS = [int(seed) for seed in os.environ.get("TICKGRID_FAULT_SEEDS", "1 2 3").split()]
DRAWS = [(HOTSPOT, seed) for seed in SEEDS] + [(WILDFIRE, SEEDS[0])]


@contextlib.contextmanager
def killed(machine, role):
    send(machine.pids(role), signal.SIGKILL)
    yield


def draw_fault(trial, machine, chance):
    role = chance.choice(machine.roles)
    others = chance.sample(trial.all_but(machine), chance.randint(1, len(trial.machines) - 1))
    faults = {
        f"its {role} is killed": killed(machine, role),
        f"its {role} is paused": machine.paused(role),
        "it is down": machine.down(),
        "it is paused": machine.paused(),
        f"it is cut off from {others}": cut([machine], others),
        f"it is mute towards {others}": cut([machine], others, one_way=True),
        f"it is deaf to {others}": cut(others, [machine], one_way=True),
    }
    name = chance.choice(list(faults))
    print(f"{time.strftime('%T')}   {machine}: {name}")
    return faults[name]


@in_each_mode
@pytest.mark.parametrize("scenario, seed", DRAWS, ids=[f"{scenario.stem}-{seed}" for scenario, seed in DRAWS])
def test_a_random_mixture(tmp_path, mode, seed, scenario):
    chance = random.Random(f"{seed} {mode} {scenario.stem}")
    with under_load(tmp_path, mode, FIVE_TOGETHER, scenario) as trial:
        for storm in range(3):
            with trial.fault(f"storm {storm}", may_roll_back=True):
                for _ in range(3):
                    with contextlib.ExitStack() as faults:
                        for machine in chance.sample(trial.machines, chance.randint(1, 3)):
                            faults.enter_context(draw_fault(trial, machine, chance))
                            time.sleep(chance.choice((0.05, 0.4, 1.2, 3)))
                    time.sleep(chance.choice((0, 0.3, 1.5)))
