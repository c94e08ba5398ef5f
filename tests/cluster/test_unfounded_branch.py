"""A branch that has yet to store what it starts from looks like a new run, and no command may take it for one."""

import itertools

import pytest
from cluster import eventually, tickgrid
from fires import CALM, write_scenario
from snapshots import write_inputs

REFUSAL = "has stored no tick and no input yet"
SPOT = {"tick": 3, "input": {"kind": "ignite", "x": 20, "y": 20}}


@pytest.fixture
def scenario(tmp_path):
    fire = dict(tick_s=30, weather=CALM, ignitions=[dict(x=50, y=50, radius_m=60)])
    return write_scenario(tmp_path, 1000, landscape=dict(generate="valleys", side_m=3000), **fire)


@pytest.fixture
def snapshot(up, scenario, tmp_path):
    inputs = write_inputs(tmp_path / "spot.jsonl", [SPOT])
    up(scenario, 1, name="first", tick_ms=0, ticks=10, inputs=inputs, snapshots=tmp_path / "shared").finish()
    return tmp_path / "shared/final"


def assert_refused(*words):
    told = tickgrid(*words)
    assert told.returncode == 2 and REFUSAL in told.stderr, told.stdout + told.stderr


def test_the_stores_of_a_cluster_are_refused(machines, scenario, snapshot, tmp_path):
    cluster = machines(scenario, 3, from_=snapshot, threads=1)
    for chunk in cluster.cluster.glob("beginning-copy/*.chunk"):
        chunk.unlink()
    cluster.start(0, 1, 2)
    cluster.await_status("the leader to try", lambda now: "cannot read the snapshot" in now["reason"])
    stores = ["--stores", *map(cluster.data, range(3))]
    # Until they have witnessed one another, they are refused for that.
    outs = (tmp_path / f"rescued-{number}" for number in itertools.count())
    eventually("the stores to be whole", lambda: REFUSAL in tickgrid("snapshot", *stores, "--out", next(outs)).stderr)
    cluster.crash()

    late = write_inputs(tmp_path / "late.jsonl", [SPOT | {"tick": 5}])
    assert_refused("amend", *stores, "--add", late, "--out", tmp_path / "amended")


def test_the_folder_of_an_up_is_refused(up, scenario, snapshot, tmp_path):
    branch = up(scenario, 1, from_=snapshot, environment={"TICKGRID_STRIKE": "leading:stop"})
    logs = lambda: "".join(log.read_text() for log in branch.run_dir.glob("logs/coordinator*"))  # noqa: E731
    eventually("a leader", lambda: "leading" in logs())
    branch.crash()

    assert_refused("forecast", "--dir", branch.run_dir, "--hours", 0.1, "--out", tmp_path / "forecast")
    assert_refused("export", "--dir", branch.run_dir, "--out", tmp_path / "export")
    assert_refused("snapshot", "--dir", branch.run_dir, "--out", tmp_path / "snapshot")
