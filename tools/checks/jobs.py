"""A job is one process, which runs one test or a few short neighbours."""

import json
import os
import re
import subprocess
import sys
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from checks import ROOT, verdicts
from checks.costs import FAILED, Cost

# Only a hang should run into it, however long a test that only computes has had to wait for a processor.
COMPUTING_TIMEOUT_S = 3000
# As in CMakePresets.json.
REAL_TIME_TIMEOUT_S = 1200
# Starting pytest takes a second, and neighbours share fixtures and reference runs.
BATCH_S = 40


class ListingError(Exception):
    pass


def _output_of(command: list[str], environment: dict[str, str]) -> str:
    result = subprocess.run(command, cwd=ROOT, env=os.environ | environment, capture_output=True, text=True)
    if result.returncode != 0:
        raise ListingError(f"`{' '.join(command)}` failed:\n{result.stdout}{result.stderr}")
    return result.stdout


@dataclass(kw_only=True)
class Job(ABC):
    suite: str
    # What each of its tests is expected to take.
    tests: dict[str, Cost]
    only_computes: bool
    # Jobs of one lane strain the machine in the same way, so the queue mixes the lanes.
    lane: str
    environment: dict[str, str]
    directory: Path = ROOT
    verdict: verdicts.Verdict | None = None

    @property
    def seconds(self) -> float:
        return sum(cost.seconds for cost in self.tests.values())

    @property
    def processor_s(self) -> float:
        return sum(cost.processor_s for cost in self.tests.values())

    @abstractmethod
    def command(self, scratch: Path) -> list[str]:
        """`scratch` is a new folder of the job's own."""

    @abstractmethod
    def results(self, scratch: Path, output: str, whole: Cost) -> dict[str, Cost]:
        """One for each test, given that of the whole process."""


@dataclass(kw_only=True)
class ProgramJob(Job):
    words: list[str]
    timeout_s: float
    skipped_if: list[str]

    def command(self, scratch: Path) -> list[str]:
        return ["timeout", "--verbose", "--kill-after=10", str(self.timeout_s), *self.words]

    def results(self, scratch: Path, output: str, whole: Cost) -> dict[str, Cost]:
        if whole.outcome != FAILED and any(re.search(pattern, output) for pattern in self.skipped_if):
            whole = Cost(whole.seconds, whole.processor_s, "skipped")
        return dict.fromkeys(self.tests, whole)


def _pytest(report: Path) -> list[str]:
    plugin = ["-p", "tools.checks.pytest_plugin", f"--report-to={report}"]
    return [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", *plugin]


@dataclass(kw_only=True)
class PytestJob(Job):
    file: str

    def command(self, scratch: Path) -> list[str]:
        (scratch / "tests.json").write_text(json.dumps(list(self.tests)))
        options = [f"--only-listed-in={scratch / 'tests.json'}", f"--basetemp={scratch / 't'}"]
        patience = [f"--timeout={COMPUTING_TIMEOUT_S}"] if self.only_computes else []
        return [*_pytest(scratch / "report.json"), self.file, *options, *patience]

    def results(self, scratch: Path, output: str, whole: Cost) -> dict[str, Cost]:
        """The tests share the process's time and its processor time, in proportion to their own durations."""
        try:
            report = json.loads((scratch / "report.json").read_text())
        except (OSError, ValueError):
            report = {}
        ended = {name: report.get(name, (None, 0)) for name in self.tests}
        is_unexplained = whole.outcome == FAILED and all(outcome != FAILED for outcome, _ in ended.values())
        total_s = sum(seconds + 0.01 for _, seconds in ended.values())
        results = {}
        for name, (outcome, seconds) in ended.items():
            share = (seconds + 0.01) / total_s
            outcome = FAILED if is_unexplained or not outcome else outcome
            results[name] = Cost(whole.seconds * share, whole.processor_s * share, outcome)
        return results


@dataclass(frozen=True, kw_only=True)
class Suite(ABC):
    # Of a test whose own cost is not on record.
    usual: Cost
    environment: dict[str, str] = field(default_factory=dict)

    @abstractmethod
    def jobs(self, name: str, costs: dict[str, Cost], is_wanted: Callable[[str], bool]) -> Iterator[Job]:
        """Raises ListingError if the tests cannot be listed."""


@dataclass(frozen=True, kw_only=True)
class CtestSuite(Suite):
    """The tests that ctest lists for a preset. They keep real time only if they have the label `real_time`."""

    preset: str
    all_keep_real_time: bool = False

    def jobs(self, name: str, costs: dict[str, Cost], is_wanted: Callable[[str], bool]) -> Iterator[Job]:
        listed = json.loads(_output_of(["ctest", "--preset", self.preset, "--show-only=json-v1"], self.environment))
        if not listed["tests"]:
            raise ListingError(f"the preset {self.preset} has no tests")
        # The simulator's come last, and are the longest.
        for test in reversed(listed["tests"]):
            if is_wanted(test["name"]):
                yield self._job(name, test, costs.get(test["name"], self.usual))

    def _job(self, suite: str, test: dict[str, Any], cost: Cost) -> Job:
        properties = {each["name"]: each["value"] for each in test.get("properties", [])}
        keeps_real_time = "real_time" in properties.pop("LABELS", []) or self.all_keep_real_time
        job = ProgramJob(
            suite=suite,
            tests={test["name"]: cost},
            only_computes=not keeps_real_time,
            lane="programs",
            environment=self.environment | dict(each.split("=", 1) for each in properties.pop("ENVIRONMENT", [])),
            directory=Path(properties.pop("WORKING_DIRECTORY", ROOT)),
            words=test.get("command", []),
            timeout_s=properties.pop("TIMEOUT", REAL_TIME_TIMEOUT_S if keeps_real_time else COMPUTING_TIMEOUT_S),
            skipped_if=properties.pop("SKIP_REGULAR_EXPRESSION", []),
        )
        if properties or not job.words:
            # Starting ctest takes longer than most tests, so it runs only those that ask for more than the above.
            job.words = ["ctest", "--preset", self.preset, "--tests-regex", f"^{re.escape(test['name'])}$"]
            job.directory = ROOT
        return job


@dataclass(frozen=True, kw_only=True)
class PytestSuite(Suite):
    arguments: tuple[str, ...]
    lane: str = "disk"
    # For tests that only compute, from these files alone: a pass holds until one of them changes.
    decided_by: tuple[str, ...] = ()

    def jobs(self, name: str, costs: dict[str, Cost], is_wanted: Callable[[str], bool]) -> Iterator[Job]:
        with tempfile.NamedTemporaryFile("r") as report:
            _output_of([*_pytest(Path(report.name)), "--collect-only", "-qq", *self.arguments], self.environment)
            tests = {test: costs.get(test, self.usual) for test in json.load(report) if is_wanted(test)}
        sources = self.decided_by and verdicts.hash_of_sources(*self.decided_by)
        for file, batch in _batches(tests, 0 if sources else BATCH_S):
            yield PytestJob(
                suite=name,
                tests=batch,
                only_computes=bool(sources),
                lane=self.lane,
                environment=self.environment,
                verdict=verdicts.Verdict(sources, *batch) if sources else None,
                file=file,
            )


def _batches(tests: dict[str, Cost], most_s: float) -> list[tuple[str, dict[str, Cost]]]:
    batches: list[tuple[str, dict[str, Cost]]] = []
    room_s = 0.0
    for name, cost in tests.items():
        file = name.partition("::")[0]
        if not batches or batches[-1][0] != file or cost.seconds >= room_s:
            batches.append((file, {}))
            room_s = most_s
        batches[-1][1][name] = cost
        room_s -= cost.seconds
    return batches
