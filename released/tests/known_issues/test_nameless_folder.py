"""Nothing may change data that does not name its run, so a store that has lost every name stays out."""

import pytest
from cluster import eventually
from test_lost_owner import lose_every_name
from test_restored_while_away import says_within


@pytest.mark.xfail(
    shows="assert says_within",
    strict=False,
    reason="the folder may be another run's, and two restarted stores may have old disks",
)
def test_the_run_resumes_though_one_store_has_lost_every_name(three_machines):
    cluster = three_machines
    cluster.start(0, 1, 2)
    eventually("the store", (cluster.data(2) / "store/witness").exists)
    tick = cluster.await_tick(20, "saved_tick")["tick"]
    cluster.crash()
    lose_every_name(cluster.data(2) / "store")
    cluster.start(0, 1, 2)
    assert says_within(cluster, 15, lambda status: (status.get("saved_tick") or 0) > tick + 20)
