"""A `node` that etcd cannot spare soon says so and exits, even if the reason is a member that answers nothing."""

import time

from cluster import eventually
from harness.local import listed_processes
from hotspot import steady_fire
from test_etcd_members import freeze
from test_etcd_votes import await_seated
from test_other_users import states_of

# It gives up with the first look that ends 10 s after its signal. Each waits 2.5 s for the silent member.
TEN_LOOKS_S = 25


def test_a_node_does_not_take_all_its_looks_at_a_silent_member(machines, tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(20, "saved_tick")
    roles = [each["pid"] for role in ("worker", "store") for each in listed_processes(cluster.data(1), role)]
    freeze(listed_processes(cluster.data(2), "etcd")[0]["pid"])
    cluster.nodes[1].terminate()
    eventually("its drain to end", lambda: all(states_of(pid) <= {"Z"} for pid in roles))
    drained_at = time.monotonic()
    eventually("it to give up", lambda: "this machine stops" in cluster.said(1))
    assert time.monotonic() - drained_at < TEN_LOOKS_S
    assert eventually("it to exit", cluster.nodes[1].poll) == 1
