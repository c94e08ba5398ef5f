"""A member of etcd knows no terms from before it joined. See journal/bug-newest-log-replaced.md."""

import pytest
from test_simulated import assert_passes


@pytest.mark.xfail(shows="the fork is not seen", strict=False, reason="a database brings no terms with it")
def test_a_log_shows_a_fork_from_before_its_member_joined() -> None:
    assert_passes("etcd_tests", "ALogShowsAForkFromBeforeItsMemberJoined", 1)
