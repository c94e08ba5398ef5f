"""Bounds the disk that the tests fill, and how many run at once across the runs of pytest that .ci/run starts.

Each test then takes a slot. A slot is a lock on one byte of TICKGRID_SLOT_FILE,
so the kernel frees those of a process that dies.
"""

import fcntl
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress

import pytest

HAS_FAILED = pytest.StashKey[bool]()


@contextmanager
def slots_taken(path, slots, wanted):
    with open(path, "wb") as file:
        # Only the holder of the last byte may gather slots, so nobody waits while holding some that another needs.
        fcntl.lockf(file, fcntl.LOCK_EX, 1, slots)
        held = set()
        while True:
            for slot in range(slots):
                if len(held) < wanted:
                    with suppress(BlockingIOError):
                        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, slot)
                        held.add(slot)
            if len(held) == wanted:
                break
            time.sleep(0.02)
        fcntl.lockf(file, fcntl.LOCK_UN, 1, slots)
        yield


@pytest.fixture
def first_call_on_processors() -> Iterator[None]:
    """For a test of what holds only while a run gets processor time. Other tests then yield to it and its processes."""
    usual = os.getpriority(os.PRIO_PROCESS, 0)
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, usual - 5)  # three times the share; far more would starve the others
    yield
    os.setpriority(os.PRIO_PROCESS, 0, usual)


# It is the outermost wrapper, so that waiting does not count towards the test's timeout.
@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    path, slots = os.environ.get("TICKGRID_SLOT_FILE"), int(os.environ.get("TICKGRID_SLOTS", 0))
    wanted = min(int(os.environ.get("TICKGRID_SLOTS_PER_TEST", 1)), slots)
    only_computes = item.path.parent.name == "spec"
    with slots_taken(path, slots, wanted) if path and not only_computes else nullcontext():
        yield


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Empties a test's folder unless it has failed. The folder stays, so that no later test gets the same path."""
    if (yield).get_result().failed:
        item.stash[HAS_FAILED] = True
    folder = (item.funcargs or {}).get("tmp_path")
    if call.when == "teardown" and folder and HAS_FAILED not in item.stash and not os.environ.get("TICKGRID_KEEP"):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(exist_ok=True)
