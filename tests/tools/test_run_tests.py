"""The queue as a whole, in a small repository of its own."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from checks import costs
from cluster import eventually

ROOT = Path(__file__).resolve().parents[2]
SUITES = """
from checks.costs import Cost
from checks.jobs import CtestSuite, PytestSuite
IN_MEMORY = "memory"
SUITES = {
    "plain": PytestSuite(arguments=("tests",), usual=Cost(1, 1)),
    "pure": PytestSuite(arguments=("tests",), decided_by=("tests/*",), usual=Cost(1, 1)),
    "programs": CtestSuite(preset="some", usual=Cost(1, 1)),
}
"""
PRESETS = {
    "version": 6,
    "configurePresets": [{"name": "some", "binaryDir": "build"}],
    "testPresets": [{"name": "some", "configurePreset": "some"}],
}


class Repository:
    def __init__(self, root, tests=""):
        self.root = root
        shutil.copytree(ROOT / "tools/checks", root / "tools/checks")
        shutil.copy(ROOT / "tools/run_tests.py", root / "tools")
        (root / "tools/checks/suites.py").write_text(SUITES)
        (root / "tests").mkdir()
        (root / "pytest.ini").write_text("[pytest]\npythonpath = tools\n")
        shutil.copy(ROOT / "tests/conftest.py", root / "tests")
        self.write_tests(tests)

    def write_tests(self, text):
        (self.root / "tests/test_it.py").write_text(f"import os, signal, time, pytest\n{text}\n")

    def start(self, *words):
        variables = {"PATH": os.environ["PATH"], "XDG_CACHE_HOME": str(self.root.parent / "cache")}
        # With the real one, a busy machine would starve this test.
        (self.root / "chrt").write_text('#!/bin/sh\nshift 2\nWAS_IDLE=yes exec "$@"\n')
        (self.root / "chrt").chmod(0o755)
        variables["PATH"] = f"{self.root}:{variables['PATH']}"
        command = [self.root / "tools/run_tests.py", *words]
        return subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True)

    def run(self, *words):
        """The exit status, and the closing line."""
        process = self.start(*words)
        closing = process.communicate()[0].splitlines()[-1]
        return process.returncode, closing

    def table(self, suite, folder="build-ci/tests"):
        return {
            name.rpartition("::")[2]: cost for name, cost in costs.read(self.root / folder / f"{suite}.tsv").items()
        }

    def outcomes(self, suite):
        return {name: cost.outcome for name, cost in self.table(suite).items()}


@pytest.fixture
def repository(tmp_path):
    return Repository(tmp_path / "clone")


def test_each_outcome_is_recorded_and_only_a_failed_test_keeps_its_files(repository):
    repository.write_tests(
        "@pytest.fixture\ndef file(tmp_path): yield; (tmp_path / 'file').touch()\n"
        "@pytest.fixture\ndef untidy(): yield; assert False\n"
        "def test_good(file): pass\n"
        "def test_bad(file): assert False\n"
        "def test_untidy(untidy): pass\n"
        "def test_skipped(): pytest.skip()\n"
        "@pytest.mark.xfail\ndef test_known(): assert False\n"
        "@pytest.mark.xfail(strict=True)\ndef test_mended(): pass"
    )
    assert repository.run("plain") == (1, "2 passed, 3 failed, 1 skipped")
    failed = dict.fromkeys(["test_bad", "test_untidy", "test_mended"], "failed")
    others = {"test_good": "passed", "test_skipped": "skipped", "test_known": "xfailed"}
    assert repository.outcomes("plain") == failed | others
    assert [path.parent.name for path in repository.root.glob("build-ci/failed/*/t/*/file")] == ["test_bad0"]
    assert repository.run("--failed", "-k", "bad|good", "--repeat=2") == (1, "0 passed, 2 failed, 0 skipped")


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs root and loop devices")
def test_a_test_writes_to_a_disk_in_memory_that_goes_with_the_queue(repository):
    repository.write_tests(
        "import pathlib, tempfile\n"
        "def test_disk(tmp_path):\n"
        "    disk = tmp_path.stat().st_dev\n"
        "    assert os.stat(tempfile.gettempdir()).st_dev == disk\n"
        "    image = pathlib.Path(f'/sys/dev/block/{os.major(disk)}:{os.minor(disk)}/loop/backing_file').read_text()\n"
        "    folder = os.path.dirname(image)\n"
        "    assert f' {folder} tmpfs ' in open('/proc/mounts').read()\n"
        "    pathlib.Path('folder').write_text(folder)"
    )
    assert repository.run("plain", "--jobs=1") == (0, "1 passed, 0 failed, 0 skipped")
    assert not Path((repository.root / "folder").read_text()).exists()


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.abort()", "pytest.exit('enough', returncode=0)"])
def test_a_test_that_never_reports_has_failed(repository, ending):
    repository.write_tests(f"def test_first(): {ending}\ndef test_second(): pass")
    assert repository.run("plain") == (1, "0 passed, 2 failed, 0 skipped")


def test_a_suite_that_cannot_be_listed_fails_and_so_does_an_empty_choice(repository):
    repository.write_tests("def test_good(): pass")
    assert repository.run("plain", "programs") == (1, "1 passed, 1 failed, 0 skipped")
    assert repository.run("plain", "-k", "nothing")[0] == 1


def test_programs_run_as_ctest_would_run_them(repository):
    (repository.root / "CMakePresets.json").write_text(json.dumps(PRESETS))
    (repository.root / "build").mkdir()
    tests = {
        "good": ("test $A$WAS_IDLE = 1=2yes -a -e CTestTestfile.cmake", "ENVIRONMENT A=1=2"),
        "real_time": ("test $WAS_IDLE. = .", "LABELS real_time"),
        "bad": ("false", "TIMEOUT 600"),
        "endless": ("sleep 600", "TIMEOUT 1"),
        "skipped": ("echo SKIP", "SKIP_REGULAR_EXPRESSION SKIP"),
        "must.fail": ("true", "WILL_FAIL ON"),
        "does.fail": ("false", "WILL_FAIL ON"),
    }
    lines = [
        f"add_test({name} sh -c [[{script}]])\nset_tests_properties({name} PROPERTIES {properties})\n"
        for name, (script, properties) in tests.items()
    ]
    (repository.root / "build/CTestTestfile.cmake").write_text("".join(lines))
    assert repository.run("programs") == (1, "3 passed, 3 failed, 1 skipped")
    failed = {name for name, outcome in repository.outcomes("programs").items() if outcome == "failed"}
    assert failed == {"bad", "endless", "must.fail"}
    # With nothing to yield to, it must not wait for the compilers of other stages.
    assert repository.run("programs", "-k", "good") == (1, "0 passed, 1 failed, 0 skipped")


def test_a_failure_is_noted_at_once_with_the_stalls_and_a_signal_ends_the_rest(repository):
    repository.write_tests(
        "def test_bad():\n"
        "    queue = int(open(f'/proc/{os.getppid()}/stat').read().split()[3])\n"
        "    stalls = open('build-ci/stalls.log', 'a+')\n"
        "    while not stalls.read():\n"
        "        os.kill(queue, signal.SIGSTOP); time.sleep(0.5); os.kill(queue, signal.SIGCONT); time.sleep(0.1)\n"
        "    assert False"
    )
    (repository.root / "tests/test_later.py").write_text(
        "import pathlib, time\n"
        "def test_endless():\n"
        "    try: pathlib.Path('began').touch(); time.sleep(600)\n"
        "    finally: pathlib.Path('tidied').touch()"
    )
    run, failures = repository.start("plain"), repository.root / "build-ci/failures.log"
    eventually("the next test", (repository.root / "began").exists)
    eventually("the failure", lambda: failures.exists() and " took " in failures.read_text())
    run.send_signal(signal.SIGTERM)
    assert "FAILED plain tests/test_it.py::test_bad" in run.communicate()[0]
    assert run.returncode != 0 and (repository.root / "tidied").exists()


def test_the_processor_time_of_an_orphan_counts_and_can_be_recorded(repository):
    repository.write_tests(
        "def test_orphan():\n"
        "    reading, writing = os.pipe()\n"
        "    if not os.fork():\n"
        "        if not os.fork():\n"
        "            os.write(writing, b'%d' % os.getpid())\n"
        "            while time.process_time() < 2: pass\n"
        "        os._exit(0)\n"
        "    orphan = int(os.read(reading, 20))\n"
        "    while os.path.exists(f'/proc/{orphan}'): time.sleep(0.05)"
    )
    assert repository.run("plain")[0] == 0 and repository.start("--record").wait() == 0
    assert repository.table("plain", "tests/costs")["test_orphan"].processor_s >= 2


def test_a_pure_pass_holds_in_any_clone_until_an_input_changes(repository, tmp_path):
    tests = "def test_good(): pass\ndef test_bad(): assert False"
    repository.write_tests(tests)
    repository.run("pure")
    assert repository.outcomes("pure") == {"test_good": "passed", "test_bad": "failed"}
    other = Repository(tmp_path / "other", tests)
    other.run("pure")
    assert other.outcomes("pure") == {"test_good": "remembered", "test_bad": "failed"}
    other.write_tests("def test_good(): assert False")
    assert other.run("pure") == (1, "0 passed, 1 failed, 0 skipped")
