#!/usr/bin/python3
"""Proves that the simulator's checkers can fail, by planting each bug of bugs.toml in a scratch copy of the tree.

It exits 1 if a bug no longer fits the code, does not compile, or is not caught by the checker that it names.
"""

import argparse
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
CATALOGUE = tomllib.loads((HERE / "bugs.toml").read_text())
BUGS, ALARMS = CATALOGUE["bugs"], CATALOGUE["alarms"]["edits"]
# The search stops at the first seed that catches the bug. The rarest bugs take several thousand seeds.
MOST_SEEDS = 10_000
SEEDS_IN_TABLE = 500
JOBS_FOR_EACH_TREE = 4


class Failure(Exception):
    pass


def edited_files(root, edits):
    """The new text of each file that the edits change."""
    sources = {path: path.read_text() for path in root.glob("src/**/*.[ch]pp")}
    changed = {}
    for old, new in edits:
        pattern = re.compile(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old))))
        found = [(path, match) for path, text in sources.items() for match in pattern.finditer(text)]
        if len(found) != 1:
            raise Failure(f"no longer applies: src/ has this code {len(found)} times, not once:\n    {old}")
        ((path, match),) = found
        changed[path] = sources[path] = match.string[: match.start()] + new + match.string[match.end() :]
    return changed


def edits_of(bug):
    return bug["edits"] + (ALARMS if bug.get("without_alarms") else [])


def run(*command, **how):
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **how)
    if result.returncode != 0:
        raise Failure(f"`{' '.join(map(str, command))}` failed:\n{result.stdout[-4000:]}")
    return result.stdout


def succeeds(*command):
    return subprocess.run(command, capture_output=True).returncode == 0


class Tree:
    """A scratch copy of the working tree. ccache makes each copy after the first quick to build."""

    def __init__(self, root, jobs):
        self.root, self.jobs = root, jobs
        for name in run("git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", cwd=ROOT).split("\0"):
            if (ROOT / name).is_file():
                (root / name).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(ROOT / name, root / name)
        run("cmake", "--preset", "release", cwd=root)

    def build(self, program, jobs=None):
        run("ninja", "-C", self.root / "build", f"-j{jobs or self.jobs}", program)
        return self.root / "build" / "bin" / program

    @contextmanager
    def planted(self, edits):
        changed = edited_files(self.root, edits)
        originals = {path: path.read_text() for path in changed}
        try:
            for path, text in changed.items():
                path.write_text(text)
            yield
        finally:
            for path, text in originals.items():
                path.write_text(text)

    def failures(self, seeds, flags):
        """Yields (seed, checker) for each seed that fails."""
        command = [self.build("simulate"), f"--seeds={seeds}", f"--most-failures={seeds}", f"--jobs={self.jobs}"]
        with subprocess.Popen(command + flags, stdout=subprocess.PIPE, errors="replace", process_group=0) as sweep:
            try:
                for line in sweep.stdout:
                    if failure := re.match(r"seed (\d+) FAILED: ([a-z-]+):", line):
                        yield failure.groups()
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(sweep.pid, signal.SIGKILL)

    def failing_transcripts(self):
        """A copy of each is rewritten, so that only its checks can fail it."""
        copies = shutil.copytree(self.root / "tests/transcripts", self.root / "rewritten", dirs_exist_ok=True)
        program = self.build("transcripts")
        return [story.stem for story in sorted(copies.glob("[0-9]*.txt")) if not succeeds(program, "--rewrite", story)]

    def scenario_failure(self, test):
        """The checker that fails this test of scenario_tests, or None if none does."""
        result = subprocess.run(
            [self.build("scenario_tests"), f"--gtest_filter={test}"], capture_output=True, text=True
        )
        if f"[ RUN      ] {test}\n" not in result.stdout:
            raise Failure(f"names the scenario {test}, which does not exist")
        failure = re.search(r'exception with description "([a-z-]+):', result.stdout)
        return failure and failure[1]


def describe(counts):
    return ", ".join(f"{checker} {count}" for checker, count in counts.most_common())


def catch_in_scenario(bug, tree):
    with tree.planted(edits_of(bug)):
        checker = tree.scenario_failure(bug["scenario"])
    if checker != bug["caught_by"]:
        raise Failure(f"was not caught by {bug['caught_by']} in {bug['scenario']}; others: {checker or 'none'}")
    if tree.scenario_failure(bug["scenario"]):
        raise Failure(f"proves nothing, since {bug['scenario']} fails without it too")
    return f"caught by {checker}, in {bug['scenario']}"


def catch(bug, tree, sound_simulator):
    if "scenario" in bug:
        return catch_in_scenario(bug, tree)
    others, flags = Counter(), bug.get("flags", [])
    with tree.planted(edits_of(bug)), closing(tree.failures(MOST_SEEDS, flags)) as failures:
        for seed, checker in failures:
            if checker != bug["caught_by"]:
                others[checker] += 1
            elif succeeds(sound_simulator, "--replay", seed, *flags):
                return f"caught by {checker}, in seed {seed}"
            else:
                raise Failure(f"proves nothing, since seed {seed} fails without it too")
    raise Failure(f"was not caught by {bug['caught_by']} in {MOST_SEEDS} seeds; others: {describe(others) or 'none'}")


def table_row(bug, tree):
    def catchers():
        return Counter(checker for _, checker in tree.failures(SEEDS_IN_TABLE, bug.get("flags", [])))

    with tree.planted(bug["edits"]):
        caught, stories = catchers(), tree.failing_transcripts()
    with tree.planted(bug["edits"] + ALARMS):
        unaided = catchers() if "alarm" in caught else Counter()
    return f"| {bug['what']} | {describe(caught) or 'NOTHING'} | {describe(unaided)} | {' '.join(stories)} |"


def for_each_bug(names, attempt, at_once=1):
    """Prints whatever `attempt` returns for each name, and returns whether none of them failed."""

    def outcome(name):
        try:
            return True, attempt(name)
        except Failure as failure:
            return False, f"FAILED: the planted bug {name}, in {(HERE / 'bugs.toml').relative_to(ROOT)}, {failure}"

    passed = []
    with ThreadPoolExecutor(at_once) as pool:
        for has_passed, text in pool.map(outcome, names):
            print(text, end="\n" if text else "", flush=True)
            passed.append(has_passed)
    return all(passed)


def plant_all(names, jobs, as_table, scratch):
    at_once = max(1, min(jobs // JOBS_FOR_EACH_TREE, len(names)))
    trees = [Tree(scratch / f"tree-{number}", max(1, jobs // at_once)) for number in range(at_once)]
    sound_simulator = shutil.copy(trees[0].build("simulate", jobs), scratch)
    idle = queue.SimpleQueue()
    for tree in trees:
        idle.put(tree)

    def attempt(name):
        tree = idle.get()
        try:
            if as_table:
                return table_row(BUGS[name], tree)
            return f"{name}: {catch(BUGS[name], tree, sound_simulator)}"
        finally:
            idle.put(tree)

    if as_table:
        print(f"| bug | caught by, in so many of {SEEDS_IN_TABLE} seeds | without the leader's alarms | transcripts |")
        print("| --- | --- | --- | --- |")
    return for_each_bug(names, attempt, at_once)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="BUG", help="by default, all of them")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    # The first saves all the building, and the second gains the journal's table; neither was timed. Off, since CI must
    # see each bug caught, and needs no table. Turn them on after a merge, and to renew journal/simulator.md.
    parser.add_argument("--check", action="store_true", help="only check that each bug still fits the code")
    parser.add_argument("--table", action="store_true", help="print how many seeds each checker fails, in Markdown")
    options = parser.parse_args()
    names = options.names or list(BUGS)
    if unknown := set(names) - set(BUGS):
        parser.error(f"bugs.toml has no {', '.join(sorted(unknown))}")

    def check(name):
        edited_files(ROOT, edits_of(BUGS[name]))
        return ""

    if not for_each_bug(names, check):
        return "Make the same mistake in the code as it is now. tests/simulation/README.md says how."
    if options.check:
        return 0
    with tempfile.TemporaryDirectory(prefix="tickgrid-planted-") as scratch:
        return 0 if plant_all(names, options.jobs, options.table, Path(scratch)) else 1


if __name__ == "__main__":
    sys.exit(main())
