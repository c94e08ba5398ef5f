"""Two machines of three hold a majority of everything, but cannot show that neither has an old store.

journal/bug-two-of-three-wait.md shows that whatever passes this diverges after a snapshot has been restored.
"""

import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import TIMEOUT_S, eventually
from harness.gateway import UNREACHABLE
from harness.local import ROOT, TICKGRID
from test_etcd_votes import await_seated
from test_machines import resume, run_and_crash
from test_trusted_log import await_saving, await_witnesses


@pytest.mark.xfail(
    shows="assert_saves_beyond",
    strict=False,
    reason="a store that has restarted may have an old disk, so the third is awaited",
)
@pytest.mark.parametrize("rebooted", [False, True])
def test_two_restarted_machines_of_three_resume(three_machines, rebooted):
    cluster = three_machines
    cluster.start(0, 1, 2)
    eventually("witnesses", lambda: all((cluster.data(number) / "store/witness").exists() for number in range(3)))
    eventually("stamps", lambda: all((cluster.data(number) / "etcd/stamp").exists() for number in range(3)))
    tick = cluster.await_tick(20, "saved_tick")["tick"]
    cluster.crash()
    if rebooted:
        cluster.forget_disks()
    cluster.start(0, 1, **({"trust_etcd_disk": True} if rebooted else {}))
    assert_saves_beyond(cluster, tick)


@pytest.mark.xfail(
    shows="assert_saves_beyond",
    strict=False,
    reason="the machine that kept running cannot know that it was not merely cut off",
)
def test_the_run_resumes_after_the_leaders_node_was_killed_while_another_is_down(three_machines):
    cluster = three_machines
    cluster.start(0, 1, 2)
    eventually("witnesses", lambda: all((cluster.data(number) / "store/witness").exists() for number in range(3)))
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    tick = cluster.await_tick(20, "saved_tick")["tick"]
    cluster.kill(2)
    tick = cluster.await_tick(tick + 50, "saved_tick")["tick"]
    # The coordinators are on machines 1 and 2.
    cluster.kill(1)
    cluster.start(1)
    assert_saves_beyond(cluster, tick)


@pytest.mark.xfail(
    shows="assert_saves_beyond",
    strict=False,
    reason="the leader cannot know that its own machine was not suspended meanwhile",
)
def test_a_node_can_be_stopped_and_started_while_another_is_down(three_machines):
    cluster = three_machines
    cluster.start(0, 1, 2, grace=1)
    await_witnesses(cluster, range(3))
    cluster.kill(2)
    tick = await_saving(cluster)
    cluster.nodes[0].terminate()
    cluster.nodes.pop(0).wait(TIMEOUT_S)
    cluster.start(0)
    assert_saves_beyond(cluster, tick)


@pytest.mark.xfail(
    shows="assert_saves_beyond",
    strict=False,
    reason="a store that has just returned vouches for nothing until it has caught up",
)
def test_the_leader_can_be_killed_as_soon_as_the_third_machine_is_back(three_machines):
    cluster = run_and_crash(three_machines)
    resume(cluster, 0, 1)
    await_saving(cluster)
    cluster.start(2)
    cluster.await_workers(3)
    cluster.kill(1)
    assert_saves_beyond(cluster, cluster.await_tick(0)["tick"])


@pytest.mark.xfail(
    shows="commits StoreLocation: it did not happen",
    strict=False,
    reason="a store whose supervisor has restarted too may have an old disk",
)
def test_new_stores_are_listed_once_a_crashed_one_of_three_is_back(tmp_path):
    """Transcript 57, in which that store is only killed."""
    stories = ROOT / "tests/transcripts"
    story = (stories / "57-new-stores.txt").read_text().replace("kill store1", "crash store1")
    (tmp_path / "story.txt").write_text(story.replace("scenarios/", f"{stories}/scenarios/"))
    command = [Path(TICKGRID).with_name("transcripts"), tmp_path / "story.txt"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stdout[-200:]


def assert_saves_beyond(cluster, tick):
    status, deadline = {}, time.monotonic() + 12
    while (status.get("saved_tick") or 0) < tick + 20:
        assert time.monotonic() < deadline, status
        time.sleep(0.1)
        with suppress(*UNREACHABLE):
            status = cluster.gateway.request("GET", "/v1/status").json()
