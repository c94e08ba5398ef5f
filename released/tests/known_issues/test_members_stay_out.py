"""Members of etcd that wait for the operator."""

import pytest
from test_simulated import assert_passes


@pytest.mark.xfail(shows="it stays out", reason="a hang looks like a cut link, for which no vote may be given up")
def test_a_member_that_hangs_on_its_data_rejoins() -> None:
    assert_passes("supervisor_tests", "AMemberThatHangsOnItsDataRejoins", 1)
