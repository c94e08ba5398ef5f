"""The stages of .ci/run with a stand-in for make, and the slots that its runs of pytest share."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from itertools import accumulate
from pathlib import Path

import pytest
from cluster import eventually
from faultlab.configuration import CONFIGURATIONS

ROOT = Path(__file__).resolve().parents[2]
CHECKS = {"test", "test-faults-others", "test-known-issues", "test-planted", "lint", "asan", "tsan", "fuzz"}
MAKE = """#!/bin/sh
echo "began $2" >>events
echo "$WAS_IDLE $*" >"$2.arguments"
[ "$2" != "$WAITING" ] || until grep -qx "ended $AWAITED" events; do sleep 0.05; done
echo "ended $2" >>events
[ "$2" != "$FAILING" ] || { echo "FAILED tests/some.py::test_some"; exit 2; }
"""
# The real one would starve this test on a busy machine.
CHRT = """#!/bin/sh
shift 2
WAS_IDLE=idle exec "$@"
"""


def start(folder, jobs=32, **variables):
    for name, text in {"make": MAKE, "chrt": CHRT}.items():
        (folder / name).write_text(text)
        (folder / name).chmod(0o755)
    environment = os.environ | variables | {"PATH": f"{folder}:{os.environ['PATH']}"}
    command = [sys.executable, ROOT / ".ci/stages.py", f"--jobs={jobs}"]
    return subprocess.Popen(command, cwd=folder, env=environment, stdout=subprocess.PIPE, text=True)


def events(folder):
    return (folder / "events").read_text().splitlines()


def most_at_once(lines):
    return max(accumulate(1 if line.startswith("began") else -1 for line in lines))


def test_computing_goes_on_beside_the_tests_and_yields_to_them(tmp_path):
    run = start(tmp_path, WAITING="test", AWAITED="fuzz")
    assert run.communicate()[0].splitlines()[-1].startswith("All passed") and run.returncode == 0
    order = events(tmp_path)
    for check in ("test", "asan", "tsan", "fuzz"):
        assert order.index(f"ended {check}-build") < order.index(f"began {check}")
        arguments = (tmp_path / f"{check}.arguments").read_text()
        assert f"--assume-old={check}-build" in arguments and not arguments.startswith("idle")
    assert (tmp_path / "asan-build.arguments").read_text().startswith("idle")


@pytest.mark.parametrize("failing", ["ci-packages", "test-build", "test", "asan-build", "lint"])
def test_a_failure_is_named_and_stops_nothing(tmp_path, failing):
    run = start(tmp_path, FAILING=failing)
    printed = run.communicate()[0]
    summary = (tmp_path / "build-ci/summary.txt").read_text()
    assert run.returncode == 1 and printed.endswith(summary)
    assert f"make {failing} FAILED" in summary and "test_some" in summary
    assert "test_some" in (tmp_path / f"build-ci/{failing}.log").read_text()
    assert {f"ended {check}" for check in CHECKS} <= set(events(tmp_path))


def test_on_a_small_machine_the_stages_take_turns(tmp_path):
    start(tmp_path, jobs=2).communicate()
    assert most_at_once(events(tmp_path)) == 1
    assert not any("idle" in path.read_text() for path in tmp_path.glob("*.arguments"))


def test_a_signal_ends_the_stages_and_starts_no_more(tmp_path):
    run = start(tmp_path, WAITING="test-build", AWAITED="nothing")
    eventually("the build", (tmp_path / "test-build.arguments").exists)
    run.send_signal(signal.SIGTERM)
    run.communicate()
    assert run.returncode != 0 and "began test" not in events(tmp_path)


@pytest.mark.parametrize("slots_per_test, most", [(1, 3), (2, 1)])
def test_runs_of_pytest_share_the_slots(tmp_path, slots_per_test, most):
    shutil.copy(ROOT / "tests/conftest.py", tmp_path)
    script = json.dumps("echo began >>events; sleep 0.2; echo ended >>events")
    (tmp_path / "test_it.py").write_text(
        "import os\n" + "".join(f"def test_{n}(): os.system({script})\n" for n in "abc")
    )
    slots = dict(TICKGRID_SLOT_FILE="slots", TICKGRID_SLOTS="3", TICKGRID_SLOTS_PER_TEST=str(slots_per_test))
    runs = [subprocess.Popen([sys.executable, "-m", "pytest"], cwd=tmp_path, env=os.environ | slots) for _ in range(4)]
    assert [run.wait() for run in runs] == [0] * 4
    assert len(events(tmp_path)) == 24 and most_at_once(events(tmp_path)) <= most


def test_every_configuration_of_the_fault_tests_is_run():
    command = ["make", "--dry-run", "test", "test-faults-others"]
    printed = subprocess.run(command, cwd=ROOT, check=True, capture_output=True, text=True).stdout
    settings = re.findall(r'TICKGRID_FAULT_CONFIGURATION="?([\w ]+)"? tools/', printed)
    assert sorted(" ".join(settings).split()) == sorted(CONFIGURATIONS)


def test_only_a_failed_test_keeps_its_files(tmp_path):
    shutil.copy(ROOT / "tests/conftest.py", tmp_path)
    (tmp_path / "test_it.py").write_text(
        "import pytest\n"
        "@pytest.fixture\n"
        "def file(tmp_path): yield; (tmp_path / 'file').touch()\n"
        "def test_good(file): pass\n"
        "def test_bad(file): assert False\n"
    )
    subprocess.run([sys.executable, "-m", "pytest", "--basetemp=t"], cwd=tmp_path, env={})
    assert [path.parent.name for path in tmp_path.glob("t/*0/file")] == ["test_bad0"]
