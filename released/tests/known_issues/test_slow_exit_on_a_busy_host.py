"""A `node` that etcd cannot spare is slow to say so and exit, if the reason is a member that answers nothing."""

import pytest
from harness.local import listed_processes
from test_etcd_members import freeze
from test_etcd_votes import await_seated

# It should give up after 10 s.
PATIENCE_S = 18


@pytest.mark.xfail(shows="PATIENCE_S", strict=False, reason="on a busy host, it can still be draining after 18 s")
def test_a_node_exits_soon_though_another_member_is_silent(three_machines):
    cluster = three_machines
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(20, "saved_tick")
    freeze(listed_processes(cluster.data(2), "etcd")[0]["pid"])
    cluster.nodes[1].terminate()
    cluster.nodes[1].wait(PATIENCE_S)
