"""Overlapping faults, drawn from a seed."""

import contextlib
import os
import signal
import time

from .machine import cut
from .network import send

SEEDS = [int(seed) for seed in os.environ.get("TICKGRID_FAULT_SEEDS", "1 2 3").split()]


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


def overlap_faults(trial, chance):
    """Three times over, up to three machines have a fault at once. All are mended on return."""
    for _ in range(3):
        with contextlib.ExitStack() as faults:
            for machine in chance.sample(trial.machines, chance.randint(1, 3)):
                faults.enter_context(draw_fault(trial, machine, chance))
                time.sleep(chance.choice((0.05, 0.4, 1.2, 3)))
        time.sleep(chance.choice((0, 0.3, 1.5)))
