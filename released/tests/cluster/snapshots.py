"""What the tests of snapshots, branches and history have in common."""

import json

from cluster import tickgrid
from harness import golden
from hotspot import spot

SEAM = 1 << 20
ENDLESS = 1_000_000


def new_fire(number):
    place = SEAM + 90 * (number + 1), SEAM - 70
    return {"spot": spot((0, *place, 8, 0), (ENDLESS, *place, 8, 0))}


def write_inputs(path, inputs):
    path.write_text("".join(json.dumps(one) + "\n" for one in inputs))
    return path


def succeed(*words):
    result = tickgrid(*words)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def index_of(snapshot):
    return json.loads((snapshot / "snapshot.json").read_text())


def take_snapshot(out, *source):
    succeed("snapshot", *source, "--out", out)
    return index_of(out)


def assert_true_snapshot(snapshot, scenario, further=5):
    """It is sound, and a run from it computes what one from tick 0 does with its inputs."""
    assert succeed("verify", "--from", snapshot).endswith("\nsound\n")
    first = index_of(snapshot)["tick"] + 1
    expected = golden.reference(scenario, "--ticks", first + further, "--inputs", snapshot / "inputs.jsonl")
    assert golden.reference(scenario, "--ticks", first + further, "--from", snapshot) == expected[first:]
    for record in golden.read(snapshot / "records.jsonl"):
        assert record["digest"] == expected[record["tick"]]["digest"]
