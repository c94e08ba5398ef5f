"""Each test here shows a bug that is still open, and is marked as expected to fail. See docs/known-issues.md.

A mark's `shows` is a pattern for the statement or the message with which its bug fails the test.
Its `raises` may name an exception of the bug's own instead. Any other failure counts.
The marks are not strict, because many of the bugs depend on timing. Once a bug is fixed, move its test to the others.
"""

import re
from contextlib import ExitStack

import pytest
from cluster import Cluster
from hotspot import steady_fire
from machines import Machines


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if call.excinfo and hasattr(report, "wasxfail") and "raises" not in item.get_closest_marker("xfail").kwargs:
        statements = [str(frame.statement) for frame in call.excinfo.traceback if frame.path == item.path]
        failure = "\n".join([*statements, call.excinfo.exconly()])
        shows = item.get_closest_marker("xfail").kwargs.get("shows")
        if not shows or not re.search(shows, failure):
            report.outcome = "failed"
            report.longrepr = f"{failure}\n\nThat is not the known bug, which shows {shows!r}.\n\n{report.longrepr}"
            del report.wasxfail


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
