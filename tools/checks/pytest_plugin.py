"""Lets the queue list the tests of pytest, run some of them, and learn how each has ended."""

import json
from pathlib import Path

import pytest

_outcomes: dict[str, str] = {}
_seconds: dict[str, float] = {}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--only-listed-in", help="a file with a JSON list of the tests to run")
    parser.addoption("--report-to", help="a file for each test's outcome and seconds, in JSON")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if listed := config.getoption("only_listed_in"):
        wanted = set(json.loads(Path(listed).read_text()))
        items[:] = [item for item in items if item.nodeid in wanted]


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    _seconds[report.nodeid] = _seconds.get(report.nodeid, 0) + report.duration
    if report.failed:
        _outcomes[report.nodeid] = "failed"
    elif hasattr(report, "wasxfail"):
        _outcomes[report.nodeid] = "xpassed" if report.passed else "xfailed"
    elif report.skipped or report.when == "call":
        _outcomes[report.nodeid] = report.outcome


def pytest_sessionfinish(session: pytest.Session) -> None:
    # A test that has not run has no outcome.
    report = {item.nodeid: (_outcomes.get(item.nodeid), _seconds.get(item.nodeid, 0)) for item in session.items}
    Path(session.config.getoption("report_to")).write_text(json.dumps(report))
