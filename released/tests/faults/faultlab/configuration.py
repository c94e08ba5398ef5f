"""The configurations in which the trials are run."""

import math
from dataclasses import dataclass

SHARDS_ALWAYS_USED = 8  # any further workers are spares until the load needs them

# With these, every worker has tiles, which move back to back.
RESTLESS_OPTIONS = "--repartition-every=0.1", "--checkpoint-every=1", "--use-all-workers"


@dataclass(frozen=True)
class Configuration:
    options: tuple = ()  # for `tickgrid init` and `tickgrid up`
    tick_ms: int = 100  # unless the trial needs a pace of its own
    has_spares: bool = False
    replicas: int = 1
    rolls_back: bool = True  # otherwise a lost shard is rebuilt, which is the default of `tickgrid init`

    @property
    def forces_moves(self):
        """If it does not, a trial asks for moves at the moments when it needs them."""
        return any(option.startswith("--repartition-every") for option in self.options)

    @property
    def is_as_large(self):
        return "--as-large" in self.options

    def layout(self, wanted):
        """With two replicas it adds a machine for each that has workers, so that a trial has as many shards."""
        return wanted + [("worker",) for roles in wanted if "worker" in roles] * (self.replicas - 1)

    def workers_per_machine(self, machines, wanted):
        """Spares are kept few. With up to three machines, each then always has workers in use for a fault to hit."""
        return max(wanted, math.ceil((SHARDS_ALWAYS_USED + 1) / machines)) if self.has_spares else wanted

    def workers_for_up(self, wanted):
        return self.replicas * (wanted + SHARDS_ALWAYS_USED if self.has_spares else wanted)


CONFIGURATIONS = {
    "restless": Configuration(RESTLESS_OPTIONS, tick_ms=50),
    "defaults": Configuration(has_spares=True, rolls_back=False),
    "replicas": Configuration(RESTLESS_OPTIONS, tick_ms=50, replicas=2),
    "indirect": Configuration((*RESTLESS_OPTIONS, "--as-large"), tick_ms=50),
}

# conftest.py sets this for each trial, so read it as `configuration.current`, and never while a module is imported.
current = CONFIGURATIONS["restless"]
