"""The stages of .ci/run, with a stand-in for make."""

import ctypes
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from checks.suites import SUITES
from cluster import eventually
from faultlab.configuration import CONFIGURATIONS

ROOT = Path(__file__).resolve().parents[2]
BUILDS = {"test-build", "asan-build", "tsan-build", "fuzz-build"}
COMPILING = BUILDS | {"test-spec", "test-api", "test-planted", "lint-quick", "lint-clang", "lint-odr"}
MAKE = """#!/bin/sh
echo "$*" >"$2.arguments"
echo "began $2" >>events
[ "$2" != "$WAITING" ] || until [ -e go-on ]; do sleep 0.05; done
echo "ended $2" >>events
case $2 in test | test-spec) echo "2 passed, 0 failed, 1 skipped" ;; esac
[ "$2" != "$FAILING" ] || { echo "FAILED tests/some.py::test_some"; exit 2; }
"""


def start(folder, *stages, **variables):
    (folder / "make").write_text(MAKE)
    (folder / "make").chmod(0o755)
    environment = os.environ | variables | {"PATH": f"{folder}:{os.environ['PATH']}"}
    command = [sys.executable, ROOT / ".ci/stages.py", *stages]
    return subprocess.Popen(command, cwd=folder, env=environment, stdout=subprocess.PIPE, text=True)


def events(folder):
    return (folder / "events").read_text().splitlines() if (folder / "events").exists() else []


def suites_run(folder):
    return set(re.search("SUITES=(.*?) --", (folder / "test.arguments").read_text())[1].split())


def test_the_tests_begin_when_all_compiling_has_ended(tmp_path):
    run = start(tmp_path)
    *_, counts, verdict = run.communicate()[0].splitlines()
    assert counts == "4 passed, 0 failed, 2 skipped" and verdict.startswith("All passed") and run.returncode == 0
    order = events(tmp_path)
    assert order[:2] == ["began ci-packages", "ended ci-packages"] and order[-2:] == ["began test", "ended test"]
    assert {f"ended {stage}" for stage in COMPILING} <= set(order)


def test_make_test_then_runs_the_queue_and_nothing_else(tmp_path):
    start(tmp_path).communicate()
    words = re.findall(r"SUITES=.*?(?= --)|\S+", (tmp_path / "test.arguments").read_text())
    plain = {"PATH": os.environ["PATH"]}
    printed = subprocess.run(["make", "-n", *words], cwd=ROOT, env=plain, check=True, capture_output=True, text=True)
    (command,) = printed.stdout.splitlines()
    assert command.startswith("tools/run_tests.py") and suites_run(tmp_path) <= set(command.split())


def test_every_suite_and_every_configuration_of_the_fault_tests_is_run(tmp_path):
    start(tmp_path).communicate()
    suites = suites_run(tmp_path)
    assert set(SUITES) - suites == {"api", "spec", "faults-defaults", "faults-replicas", "faults-indirect"}
    settings = [SUITES[name].environment.get("TICKGRID_FAULT_CONFIGURATION", "") for name in suites]
    assert sorted(" ".join(settings).split()) == sorted(CONFIGURATIONS)


@pytest.mark.parametrize("failing", ["ci-packages", "test-build", "test", "asan-build", "lint-clang"])
def test_a_failure_is_named_last_and_stops_nothing(tmp_path, failing):
    run = start(tmp_path, FAILING=failing)
    printed = run.communicate()[0]
    summary = (tmp_path / "build-ci/summary.txt").read_text()
    assert run.returncode == 1 and printed.endswith(summary)
    assert re.search(f"make {failing} FAILED.*\n.*test_some\n.*skipped\nFAILED: {failing}, after .*\n$", summary)
    assert "test_some" in (tmp_path / f"build-ci/{failing}.log").read_text()
    assert {f"ended {stage}" for stage in COMPILING | {"test"}} <= set(events(tmp_path))
    assert ("asan-cluster" in suites_run(tmp_path)) == (failing != "asan-build")


def test_a_failure_can_be_read_while_the_run_goes_on(tmp_path):
    run = start(tmp_path, FAILING="lint-quick", WAITING="test")
    eventually("the tests", lambda: "began test" in events(tmp_path))
    failures = (tmp_path / "build-ci/failures.log").read_text()
    (tmp_path / "go-on").touch()
    run.communicate()
    assert "make lint-quick FAILED" in failures


@pytest.mark.parametrize(
    "chosen, expected", [("lint-odr", {"lint-odr"}), ("compiling", COMPILING), ("test", BUILDS | {"test"})]
)
def test_chosen_stages_run_alone_with_what_they_need(tmp_path, chosen, expected):
    start(tmp_path, chosen).communicate()
    assert {event.split()[1] for event in events(tmp_path)} == expected | {"ci-packages"}


def test_a_signal_ends_the_stages_and_starts_no_more(tmp_path):
    run = start(tmp_path, WAITING="test-build")
    eventually("the build", (tmp_path / "test-build.arguments").exists)
    run.send_signal(signal.SIGTERM)
    run.communicate()
    assert run.returncode != 0 and "began test" not in events(tmp_path)


def test_a_signal_that_comes_to_another_thread_ends_the_stages_too(tmp_path):
    run = start(tmp_path, "test-build", WAITING="test-build")
    eventually("the build", (tmp_path / "test-build.arguments").exists)
    threads = Path(f"/proc/{run.pid}/task")
    eventually("a waiting main thread", lambda: ") S " in (threads / str(run.pid) / "stat").read_text())
    other = next(int(thread.name) for thread in threads.iterdir() if int(thread.name) != run.pid)
    assert ctypes.CDLL(None).tgkill(run.pid, other, signal.SIGTERM) == 0
    try:
        run.communicate(timeout=60)
    finally:
        (tmp_path / "go-on").touch()
    assert run.returncode != 0 and "ended test-build" not in events(tmp_path)
