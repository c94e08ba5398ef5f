"""Without TLS, no `node` stands between its member of etcd and the others, so it cannot refuse their database."""

import pytest
from hotspot import steady_fire
from machines import Machines
from test_etcd_votes import await_seated
from test_forked_log import meet_an_old_quorum_after_a_pause


@pytest.fixture
def cluster(tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    machines = Machines(scenario, 3, tmp_path, tick_ms=20, checkpoint_every=0.2, insecure=True)
    try:
        machines.start(0, 1, 2)
        await_seated(machines.data(number) / "etcd" for number in range(3))
        machines.await_tick(20, "saved_tick")
        yield machines
    finally:
        machines.crash()
        machines.forget_disks()


@pytest.mark.xfail(strict=False, reason="the leader's database arrives before the supervisor has compared the logs")
def test_the_newest_log_of_an_insecure_cluster_outlasts_an_old_quorum_that_it_meets_after_a_pause(cluster):
    meet_an_old_quorum_after_a_pause(cluster)
