"""Fixtures for tests on real processes. TICKGRID in the environment names another program than build/bin/tickgrid."""

import functools
import os
import resource
import signal
import socket
from contextlib import ExitStack, suppress

import pytest

pytest.register_assert_rewrite("cluster")

from cluster import Cluster, processes_in  # noqa: E402
from harness import golden  # noqa: E402
from machines import Machines  # noqa: E402

LOG_LINES_SHOWN = 25
# A port keeps up to 4,096 connections, but never more than a quarter of the limit on open files.
OPEN_FILES_NEEDED = 4 * 4096


def show_logs(folder):
    """pytest shows this only for a test that has failed."""
    for log in [folder / "stderr", *sorted(folder.rglob("*.log")), *folder.glob("sanitizer*")]:
        lines = log.read_text(errors="replace").splitlines()
        print(f"--- {log.relative_to(folder)}", *lines[0 if "sanitizer" in log.name else -LOG_LINES_SHOWN :], sep="\n")


def clear_away(folder):
    strays = processes_in(folder)
    for pid in strays:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    show_logs(folder)
    findings = list(folder.glob("sanitizer*"))
    assert not strays, "processes were left behind"
    assert not findings, "a sanitizer has found something"


@pytest.fixture
def up(tmp_path):
    """up(scenario, workers, tick_ms=0, stay=True, ...) starts a Cluster. A second call with the same name resumes it."""
    with ExitStack() as stack:

        def start(scenario, workers, name="cluster", **options):
            folder = tmp_path / name
            if not folder.exists():
                stack.callback(clear_away, folder)
            cluster = Cluster(scenario, workers, folder, **options)
            stack.callback(cluster.stop)
            return cluster

        yield start


@pytest.fixture
def machines(tmp_path):
    """machines(scenario, count, tick_ms=20, ...) runs `init`, and gives Machines of which none is started yet."""
    folder = tmp_path / "machines"
    folder.mkdir()
    (folder / "stderr").touch()
    with ExitStack() as stack:

        def init(scenario, count, **options):
            made = Machines(scenario, count, folder, **{"gateways": None} | options)
            stack.callback(made.forget_disks)
            stack.callback(clear_away, folder)
            stack.callback(made.crash)
            return made

        yield init


@pytest.fixture(scope="session")
def reference():
    """reference(scenario, *options) gives the records of `tickgrid reference`."""
    return functools.cache(golden.reference)


@pytest.fixture
def sockets():
    """Closes the sockets that are entered into it, of which there may be thousands."""
    before = resource.getrlimit(resource.RLIMIT_NOFILE)
    if before[1] < OPEN_FILES_NEEDED:
        pytest.skip(f"needs a hard limit of {OPEN_FILES_NEEDED} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (before[1], before[1]))
    with ExitStack() as stack:
        yield stack
    resource.setrlimit(resource.RLIMIT_NOFILE, before)


@pytest.fixture
def dead_address():
    """HOST:PORT of a socket that refuses every connection, and keeps anybody else from listening there."""
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        yield "%s:%d" % held.getsockname()


@pytest.fixture
def own_cache(tmp_path, monkeypatch):
    """Keeps the test's imports out of the user's cache."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
