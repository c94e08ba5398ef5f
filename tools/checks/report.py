"""Tells of each failure as soon as it is known, and of every suite at the end."""

import time
from collections import Counter, defaultdict
from pathlib import Path

from checks import costs
from checks.costs import FAILED, Cost
from checks.stalls import time_of_day

# A test whose verdict was remembered did not run, so it has no cost to record.
REMEMBERED = "remembered"
PROGRESS_EVERY_S = 60


def table_of(out: Path, suite: str) -> Path:
    return out / "tests" / f"{suite}.tsv"


def announce_failure(out: Path, text: str) -> None:
    line = f"{time_of_day(time.time())} {text}"
    print(line, flush=True)
    with (out / "failures.log").open("a") as log:
        print(line, file=log)


def closing_line(outcomes: Counter[str]) -> str:
    others = outcomes.total() - outcomes[FAILED] - outcomes["skipped"]
    return f"{others} passed, {outcomes[FAILED]} failed, {outcomes['skipped']} skipped"


class Report:
    def __init__(self, out: Path) -> None:
        self._out = out
        self._results: dict[str, list[tuple[str, Cost]]] = defaultdict(list)
        self._failures: list[str] = []
        self._outcomes: Counter[str] = Counter()
        self._began_s = self._told_s = time.monotonic()

    def add(self, suite: str, results: dict[str, Cost], details: str = "") -> None:
        self._results[suite] += results.items()
        self._outcomes.update(cost.outcome for cost in results.values())
        for name, cost in results.items():
            if cost.outcome == FAILED:
                self._failures.append(f"FAILED {suite} {name}\n    {details}")
                announce_failure(self._out, self._failures[-1])

    def tell_progress(self, tests: int) -> None:
        if time.monotonic() - self._told_s >= PROGRESS_EVERY_S:
            self._told_s = time.monotonic()
            done = f"{self._outcomes.total()} of {tests} tests, of which {self._outcomes[FAILED]} failed"
            print(f"After {self._told_s - self._began_s:.0f} s: {done}", flush=True)

    def write_tables(self) -> None:
        """A test that did not run keeps its row. One that ran several times has failed if it ever did."""
        for suite, results in self._results.items():
            table = table_of(self._out, suite)
            costs.write(table, costs.read(table) | dict(sorted(results, key=lambda row: row[1].outcome == FAILED)))

    def finish(self) -> bool:
        """Whether all have passed."""
        print("", *self._failures, sep="\n")
        for suite, results in self._results.items():
            outcomes = Counter(cost.outcome for _, cost in results)
            print(
                f"suite {suite}: {', '.join(f'{count} {outcome}' for outcome, count in outcomes.most_common())};"
                f" {sum(cost.seconds for _, cost in results):.0f} s in all,"
                f" {sum(cost.processor_s for _, cost in results):.0f} core-seconds"
            )
        print(closing_line(self._outcomes))
        return not self._failures
