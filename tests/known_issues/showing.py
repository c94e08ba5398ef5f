"""What the tests of the known issues have in common."""

import json
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from harness.gateway import UNREACHABLE
from harness.local import ROOT, TICKGRID, send_signal
from hotspot import Hotspot, spot
from machines import Machines

ENDLESS = 1_000_000


def known(shows, reason, strict=False):
    return pytest.mark.xfail(shows=shows, strict=strict, reason=reason)


def within(seconds, probe):
    """Whether it holds in time. Only the statement that shows the bug may be so impatient."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(*UNREACHABLE):
            if probe():
                return True
        time.sleep(0.02)
    return False


def disc(folder, *radii, **settings):
    """The text of a hotspot scenario, whose disc has each (tick, radius) in turn."""
    keys = [(tick, 1048570, 1048580, radius, 0) for tick, radius in [*radii, (ENDLESS, radii[-1][1])]]
    return (
        Hotspot([spot(*keys)], ENDLESS, 7, **{"ember_rate": 600, "ember_reach": 90} | settings)
        .write(folder)
        .read_text()
    )


def kill_worker(cluster, number):
    send_signal(
        [one["pid"] for one in cluster.processes("worker") if one["id"] == number and one["pid"]], signal.SIGKILL
    )


def logged(cluster, event):
    """The text of each such event in the coordinators' logs."""
    lines = [
        line for log in cluster.run_dir.glob("logs/coordinator-*.log") for line in log.read_text().splitlines(True)
    ]
    return [json.loads(line)["text"] for line in lines if f'"event":"{event}"' in line and line.endswith("\n")]


@contextmanager
def some_machines(scenario, count, folder, **options):
    with ExitStack() as stack:
        machines = Machines(scenario, count, folder, threads=1, **options)
        stack.callback(machines.forget_disks, *range(16))
        stack.callback(machines.crash)
        yield machines


def assert_story_holds(folder, story):
    (folder / "story.txt").write_text(story.replace("scenarios/", f"{ROOT}/tests/transcripts/scenarios/"))
    result = subprocess.run(
        [Path(TICKGRID).with_name("transcripts"), folder / "story.txt"], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout[-300:]
