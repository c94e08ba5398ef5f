"""etcd takes one learner at a time, and the machine of that one may never come back."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

from cluster import eventually
from hotspot import steady_fire
from local_etcd import await_seated
from machines import Machines, machine_name
from test_forked_log import MemberClient


def test_a_member_rejoins_though_another_machine_has_died_as_a_learner(
    machines: Callable[..., Machines], tmp_path: Path
) -> None:
    scenario = steady_fire(ticks=1_000_000, radius=10).write(tmp_path)
    cluster = machines(scenario, 5, tick_ms=500, insecure=True, etcd=",".join(map(machine_name, range(5))))
    cluster.start(*range(5))
    await_seated(cluster.data(number) / "etcd" for number in range(5))
    client = MemberClient(cluster, 0)

    def last_member() -> dict:
        members = eventually("the members", lambda: client.call("cluster/member/list"))["members"]
        return next((one for one in members if f"//{machine_name(4)}:" in one["peerURLs"][0]), {})

    urls = last_member()["peerURLs"]
    cluster.kill(4)

    def is_left_as_a_learner() -> bool:
        if not (member := last_member()):
            client.call("cluster/member/add", json.dumps({"peerURLs": urls, "isLearner": True}))
        elif "isLearner" not in member:
            client.call("cluster/member/remove", json.dumps({"ID": member["ID"]}))
        return "isLearner" in member

    eventually("a learner", is_left_as_a_learner)
    cluster.kill(3)
    shutil.rmtree(cluster.data(3) / "etcd")
    for number in (3, 4):
        cluster.start(number)
        eventually(f"member {number} to vote", MemberClient(cluster, number).write)
