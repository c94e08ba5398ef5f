"""A member of etcd knows no terms from before it joined. See journal/bug-newest-log-replaced.md."""

import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID


@pytest.mark.xfail(shows="the fork is not seen", strict=False, reason="a database brings no terms with it")
def test_a_log_shows_a_fork_from_before_its_member_joined() -> None:
    options = ["--gtest_also_run_disabled_tests", "--gtest_filter=*ShowsAForkFromBeforeItsMemberJoined"]
    result = subprocess.run([Path(TICKGRID).with_name("etcd_tests"), *options], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout
