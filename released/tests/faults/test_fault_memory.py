"""A fire that outgrows the cluster's memory, mostly by its mail."""

import re

from faultlab import configuration
from faultlab.machine import read_proc
from faultlab.program import SHOWERS
from faultlab.trial import TOGETHER, in_each_mode, under_load

LIMIT_MIB = 64
LEAST_LIMIT_MIB = 48  # that `tickgrid init` accepts. It leaves half as much room beside a worker's fixed 32 MiB
TWO_WORKERS = [roles if "gateway" in roles else roles[:-1] for roles in TOGETHER]
FIRE_TICKS = 71


def fire_scale():
    """The fire has three times the area where a configuration adds workers. A larger map would not fit in one answer."""
    return 3 if configuration.current.has_spares or configuration.current.replicas == 2 else 1


def light_fire(trial, scale=None):
    """Returns the tick in which it begins."""
    peak = round(650 * (scale or fire_scale()) ** 0.5)
    radii = (0, 100), (40, peak), (FIRE_TICKS - 1, peak), (FIRE_TICKS, 0)
    return trial.send_input({"spot": {"rounds": 1, "keys": [[tick, 1050000, 1048560, r, 0] for tick, r in radii]}})


def workers_asked_for(status):
    found = status["state"] == "halted" and re.search(r"needs (\d+) workers", status["reason"])
    return int(found[1]) if found else 0


def assert_within_memory(trial, limit_mib=LIMIT_MIB):
    for machine in trial.machines:
        for pid in machine.pids("worker"):
            peak = re.search(r"VmHWM:\s*(\d+) kB", read_proc(pid, "status"))
            assert not peak or int(peak[1]) <= limit_mib * 1024, f"a worker of {machine} has had {peak[1]} KiB"


@in_each_mode
def test_a_full_cluster_saves_halts_and_goes_on_when_workers_join(tmp_path, mode):
    """The first workers are full at 60% of the fire in `defaults`, and at 40% or less in the other configurations.

    Exactly as many join as the halt asks for, which shows that this number is enough.
    """

    def is_short(status):
        return workers_asked_for(status) > trial.workers()

    def has_saved(status):
        return is_short(status) and status["saved_tick"] >= (status["current_tick"] or 0) - 1

    def is_past_the_fire(status):
        return (status["tick"] or 0) > first_tick + FIRE_TICKS

    options = [f"--worker-memory={LEAST_LIMIT_MIB}MiB"]
    with under_load(tmp_path, mode, TWO_WORKERS, SHOWERS, 100, options=options) as trial:
        with trial.fault("the fire outgrows the workers, and everything is killed in the halt", may_roll_back=True):
            first_tick = light_fire(trial)
            print(trial.wait_for("it has saved, and asks for workers", has_saved))
            assert_within_memory(trial, LEAST_LIMIT_MIB)
            trial.restart_everything()
            while is_short(now := trial.wait_for("it asks or goes on", lambda s: is_short(s) or is_past_the_fire(s))):
                print(now["reason"])
                assert workers_asked_for(now) <= 24 * fire_scale(), "it asks for far more than the documents say"
                trial.add_machine(workers_asked_for(now) - trial.workers())
        assert_within_memory(trial, LEAST_LIMIT_MIB)
