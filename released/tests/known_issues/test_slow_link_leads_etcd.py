"""The member that leads etcd can keep the lead behind a link that is slow, but still answers in time."""

import time

import pytest
from faultlab.trial import under_load


@pytest.mark.xfail(
    shows=r"is not leader\nAssertionError: assert", reason="its round trips do not always show it within ten seconds"
)
def test_a_member_of_etcd_behind_a_slow_link_gives_up_the_lead(tmp_path):
    with under_load(tmp_path, tick_ms=100) as trial:
        leader = trial.etcd_leader()
        with leader.network.capped(mbit=0.5):
            time.sleep(10)
            assert trial.etcd_leader() is not leader
