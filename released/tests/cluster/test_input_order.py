"""Every process gives a model its inputs in the order of their ticks. The brittle model refuses any other."""

import json
import subprocess

from test_failing_trials import BRITTLE
from test_input_limits import submit


def write_run(folder, *ticks):
    scenario, log = folder / "brittle.toml", folder / "inputs.jsonl"
    scenario.write_text('model = "brittle"\nseed = 0\nticks = 1000000\n[brittle]\n')
    log.write_text("".join(json.dumps({"tick": tick, "input": {"fault": "none"}}) + "\n" for tick in ticks))
    return scenario, log


def test_live_inputs_come_before_those_that_are_planned_for_later(up, tmp_path):
    scenario, log = write_run(tmp_path, 2, 900_000)
    cluster = up(scenario, 1, program=BRITTLE, inputs=log)
    cluster.await_tick(3)
    for key in "first", "second":
        reply = submit(cluster, {"fault": "none"}, key)
        assert reply.status == 200, reply.json()
        cluster.await_tick(reply.json()["tick"] + 1)


def test_reference_takes_an_unsorted_file_as_a_run_does(tmp_path):
    scenario, log = write_run(tmp_path, 20, 10)
    subprocess.run([BRITTLE, "reference", scenario, "--inputs", log, "--ticks", "30"], check=True)
