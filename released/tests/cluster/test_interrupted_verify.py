"""`verify --dir` runs etcd on a copy of a stopped run's folders, and leaves none of it behind."""

import os
import signal
import subprocess

import pytest
from cluster import TIMEOUT_S, TINY, eventually
from harness.local import TICKGRID


@pytest.fixture
def scratch(tmp_path):
    (tmp_path / "t").mkdir()
    return tmp_path / "t"


@pytest.fixture
def verify(up, scratch):
    cluster = up(TINY, 1, tick_ms=0, ticks=20)
    cluster.finish()
    command = [TICKGRID, "verify", "--dir", cluster.run_dir]
    return lambda: subprocess.Popen(command, env={**os.environ, "TMPDIR": scratch})


def interrupt(process, scratch, once_there_is, how):
    with process:
        eventually("its copy", lambda: has(scratch, once_there_is) or process.poll() is not None)
        process.send_signal(how)
        assert process.wait(TIMEOUT_S) in (0, -how)


def has(scratch, pattern):
    try:
        return any(scratch.glob(pattern))
    except FileNotFoundError:
        return False


def test_an_interrupted_verify_leaves_no_temporary_files(verify, scratch):
    for once_there_is in ("*", "*/logs/etcd-0.log"):
        interrupt(verify(), scratch, once_there_is, signal.SIGTERM)
        assert not any(scratch.iterdir())


def test_the_next_verify_removes_the_files_of_one_that_was_killed(verify, scratch):
    interrupt(verify(), scratch, "*/etcd", signal.SIGKILL)
    eventually("the files to go", lambda: verify().wait(TIMEOUT_S) == 0 and not any(scratch.iterdir()))
