#!/usr/bin/python3
"""Runs clang-tidy on each source of src/ and models/, unless it has passed with the same flags, text and headers."""

import argparse
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import ROOT
from checks.verdicts import Verdict, hash_of_files

TIDY = ["clang-tidy-16", "--quiet"]


def files_read(database: Path, jobs: int) -> dict[str, list[Path]]:
    """For each source, itself and all that it includes. One that cannot be preprocessed is left out."""
    command = ["clang-scan-deps-16", f"--compilation-database={database}", "--format=experimental-full", f"-j={jobs}"]
    scanned = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout or '{"translation-units": []}')
    steps = [step for unit in scanned["translation-units"] for step in unit["commands"]]
    return {step["input-file"]: list(map(Path, step["file-deps"])) for step in steps}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="*", type=Path, help="by default, all of them")
    parser.add_argument("--build", type=Path, default=ROOT / "build-lint")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    database = options.build / "compile_commands.json"
    commands = {entry["file"]: entry["command"] for entry in json.loads(database.read_text())}
    ours = [source for source in commands if source.startswith((f"{ROOT}/src/", f"{ROOT}/models/"))]
    sources = [str(source.resolve()) for source in options.sources] or ours
    read, program = files_read(database, options.jobs), Path(shutil.which(TIDY[0]) or TIDY[0])

    def passes(source: str) -> bool:
        settings = [path for folder in Path(source).parents if (path := folder / ".clang-tidy").exists()]
        verdict = Verdict(*TIDY, commands[source], hash_of_files([program, *settings, *read.get(source, [])]))
        if source in read and verdict.has_passed():
            return True
        result = subprocess.run([*TIDY, "-p", options.build, source], capture_output=True, text=True)
        if result.returncode != 0:
            print(f"FAILED {source}\n{result.stdout}{result.stderr}", flush=True)
        elif source in read:
            verdict.record_pass()
        return result.returncode == 0

    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(passes, sorted(sources, key=lambda source: -len(read.get(source, [])))))
    print(f"clang-tidy passes {sum(outcomes)} of {len(outcomes)} sources")
    return int(not outcomes or not all(outcomes))


if __name__ == "__main__":
    sys.exit(main())
