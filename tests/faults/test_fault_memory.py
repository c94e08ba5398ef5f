"""A fire that outgrows the cluster's memory, mostly by its mail."""

import re

from faultlab.machine import read_proc
from faultlab.program import SHOWERS
from faultlab.trial import TOGETHER, in_each_mode, under_load

LIMIT_MIB = 64
TWO_WORKERS = [roles if "gateway" in roles else roles[:-1] for roles in TOGETHER]
FIRE = [[tick, 1050000, 1048560, radius, 0] for tick, radius in ((0, 100), (40, 650), (70, 650), (71, 0))]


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
    def workers():
        return sum(machine.workers for machine in trial.machines)

    def is_short(status):
        return workers_asked_for(status) > workers()

    def has_saved(status):
        return is_short(status) and status["saved_tick"] >= (status["current_tick"] or 0) - 1

    def is_past_the_fire(status):
        return (status["tick"] or 0) > first_tick + FIRE[-1][0]

    more = {"options": [f"--worker-memory={LIMIT_MIB}MiB"], "keeps_its_workers": True}
    with under_load(tmp_path, mode, TWO_WORKERS, SHOWERS, 100, **more) as trial:
        with trial.fault("the fire outgrows two workers, and everything is killed in the halt", may_roll_back=True):
            first_tick = trial.send_input({"spot": {"rounds": 1, "keys": FIRE}})
            print(trial.wait_for("it has saved, and asks for workers", has_saved))
            assert_within_memory(trial)
            trial.restart_everything()
            while is_short(now := trial.wait_for("it asks or goes on", lambda s: is_short(s) or is_past_the_fire(s))):
                print(now["reason"])
                assert workers_asked_for(now) <= 12, "it asks for far more than docs/operating.md says that it needs"
                trial.add_machine(workers_asked_for(now) - workers())
        assert_within_memory(trial)
