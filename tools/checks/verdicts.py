"""Remembers which checks have passed, by a hash of all that decides them. A failure is never remembered.

The verdicts are kept outside the repository, and no hash depends on where that is, so a fresh clone finds them.
"""

import functools
import hashlib
import os
from collections.abc import Iterable
from pathlib import Path

from checks import ROOT

PACKAGES = Path("/var/lib/dpkg/status")


def folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tickgrid-verdicts"


def _hash_of_texts(texts: Iterable[str]) -> str:
    return hashlib.sha256("\0".join(texts).replace(str(ROOT), "").encode()).hexdigest()


@functools.cache
def _hash_of_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def hash_of_files(paths: Iterable[Path]) -> str:
    return _hash_of_texts(sorted(_hash_of_texts([str(path), _hash_of_file(path)]) for path in set(paths)))


def hash_of_sources(*patterns: str) -> str:
    """Of the repository's files that match, and of the version of every package on the machine."""
    found = [path for pattern in patterns for path in ROOT.glob(pattern) if "__pycache__" not in path.parts]
    packages = _hash_of_file(PACKAGES) if PACKAGES.exists() else os.urandom(16).hex()
    return _hash_of_texts([packages, hash_of_files(filter(Path.is_file, found))])


class Verdict:
    def __init__(self, *inputs: str) -> None:
        self._mark = folder() / _hash_of_texts(inputs)

    def has_passed(self) -> bool:
        return self._mark.exists()

    def record_pass(self) -> None:
        self._mark.parent.mkdir(parents=True, exist_ok=True)
        self._mark.touch()
