"""Bounds the disk that the tests fill, and lets one go before the others."""

import os
import shutil
from collections.abc import Iterator
from contextlib import suppress

import pytest
from checks.newer_etcd import NEWER_ETCD, why_no_newer_etcd

HAS_FAILED = pytest.StashKey[bool]()


@pytest.fixture(autouse=True, scope="session")
def chosen_etcd() -> None:
    """With TICKGRID_NEWER_ETCD=1, the tests use etcd 3.5, or are skipped."""
    if not os.environ.get("TICKGRID_NEWER_ETCD"):
        return
    if reason := why_no_newer_etcd():
        pytest.skip(reason)
    os.environ["PATH"] = f"{NEWER_ETCD.parent}:{os.environ['PATH']}"


@pytest.fixture
def first_call_on_processors() -> Iterator[None]:
    """For a test of what holds only while a run gets processor time. Other tests then yield to it and its processes."""
    usual = os.getpriority(os.PRIO_PROCESS, 0)
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, usual - 5)  # three times the share; far more would starve the others
    yield
    os.setpriority(os.PRIO_PROCESS, 0, usual)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Empties a test's folder unless it has failed. The folder stays, so that no later test gets the same path."""
    if (yield).get_result().failed:
        item.stash[HAS_FAILED] = True
    folder = (item.funcargs or {}).get("tmp_path")
    if call.when == "teardown" and folder and HAS_FAILED not in item.stash and not os.environ.get("TICKGRID_KEEP"):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(exist_ok=True)
