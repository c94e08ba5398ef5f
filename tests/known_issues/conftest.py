"""Each test here shows a bug that is still open, and is marked as expected to fail. See docs/known-issues.md.

The marks are not strict, because many of the bugs depend on timing. Once a bug is fixed, move its test to the others.
"""

from contextlib import ExitStack

import pytest
from cluster import Cluster
from hotspot import steady_fire
from machines import Machines


@pytest.fixture
def start(tmp_path):
    """start(scenario's text, workers, ...) starts a Cluster. A second call resumes it."""
    with ExitStack() as stack:

        def start_cluster(text, workers, **options):
            (tmp_path / "scenario.toml").write_text(text)
            cluster = Cluster(tmp_path / "scenario.toml", workers, tmp_path / "cluster", **options)
            stack.callback(cluster.crash)
            return cluster

        yield start_cluster


@pytest.fixture
def three_machines(tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    machines = Machines(scenario, 3, tmp_path, tick_ms=20, checkpoint_every=0.2)
    yield machines
    machines.crash()
    machines.forget_disks()
