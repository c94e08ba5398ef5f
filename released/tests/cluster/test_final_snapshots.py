"""`final` leads to the snapshot on which a run has ended, and is there at no other time."""

import fcntl
import os
import re
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from cluster import ROOT, TIMEOUT_S, Cluster, eventually
from harness.local import frozen
from hotspot import steady_fire
from machines import Machines, machine_name
from snapshots import ENDLESS, index_of, new_fire, succeed, take_snapshot

HEADS = ",".join(map(machine_name, range(3)))


def running(machines: Callable[..., Machines], folder: Path, count: int, **options: object) -> Machines:
    scenario = steady_fire(ENDLESS, radius=40).write(folder)
    cluster = machines(scenario, count, tick_ms=20, threads=1, snapshots=folder / "shared", **options)
    cluster.start(*range(count))
    cluster.await_tick(5, "saved_tick")
    return cluster


def test_no_tick_is_saved_after_the_final_snapshot_of_machines_that_all_leave(
    machines: Callable[..., Machines], tmp_path: Path
) -> None:
    cluster = running(machines, tmp_path, 3, checkpoint_every=0.5)
    for node in cluster.nodes.values():
        node.terminate()
    cluster.await_exit()
    logs = "".join(log.read_text() for log in cluster.folder.glob("data-*/logs/coordinator*"))
    saved = max(map(int, re.findall(r'"saved".*"tick (\d+)"', logs)))
    assert index_of(tmp_path / "shared/final")["tick"] == saved


def test_spot_machines_with_all_the_workers_leave_without_a_final_snapshot(
    machines: Callable[..., Machines], tmp_path: Path
) -> None:
    cluster = running(machines, tmp_path, 5, no_workers=HEADS, lasting=HEADS)
    for number in 3, 4:
        cluster.nodes[number].terminate()
    cluster.await_exit(3, 4)
    assert not (tmp_path / "shared/final").is_symlink()


def test_coordinators_that_stay_write_the_final_snapshot_for_stores_that_leave(
    machines: Callable[..., Machines], tmp_path: Path
) -> None:
    cluster = running(machines, tmp_path, 6, no_workers=HEADS, no_store=HEADS)
    for number in 3, 4, 5:
        cluster.nodes[number].terminate()
    cluster.await_exit(3, 4, 5)
    assert index_of(tmp_path / "shared/final")["tick"] == cluster.gateway.status()["saved_tick"]
    cluster.start(3, 4, 5)
    eventually("it to be final no more", lambda: not (tmp_path / "shared/final").is_symlink())


def test_systemd_does_not_restart_a_node_whose_run_has_stopped_without_a_final_snapshot(
    machines: Callable[..., Machines], tmp_path: Path
) -> None:
    cluster = running(machines, tmp_path, 3, coordinators=HEADS)
    shutil.rmtree(tmp_path / "shared", ignore_errors=True)
    (tmp_path / "shared").touch()
    cluster.order("stop")
    unit = (ROOT / "deploy/systemd/tickgrid-node.service").read_text()
    for node in cluster.nodes.values():
        assert str(node.wait(TIMEOUT_S)) in re.search("RestartPreventExitStatus=(.*)", unit)[1].split()


def test_final_is_removed_from_a_folder_that_is_mounted_late(up: Callable[..., Cluster], tmp_path: Path) -> None:
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    assert up(scenario, 1, ticks=10, snapshots=tmp_path / "server").up.wait(TIMEOUT_S) == 0
    up(scenario, 1, tick_ms=20, snapshots=shared).await_tick(100)
    (tmp_path / "server").rename(shared)
    eventually("it to be final no more", lambda: not list(shared.glob("final*")))


def test_a_branch_in_the_same_folder_leaves_the_snapshots_of_the_old_run_alone(
    up: Callable[..., Cluster], tmp_path: Path
) -> None:
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    options = {"tick_ms": 20, "checkpoint_every": 0.2, "snapshots": shared}
    real = up(scenario, 1, snapshot_every=4, **options)
    run = real.await_tick(5, "saved_tick")["run"]
    take_snapshot(tmp_path / "noon", "--dir", real.run_dir)
    branch = up(scenario, 1, "branch", from_=tmp_path / "noon", snapshot_every=0.3, **options)
    eventually("a snapshot of the branch", lambda: "wrote the snapshot" in branch.complaints())
    written = real.complaints().count("wrote the snapshot")
    eventually("more of the old run", lambda: real.complaints().count("wrote the snapshot") > written + 1)

    branch.up.terminate()
    branch.up.wait(TIMEOUT_S)
    real.up.terminate()
    real.up.wait(TIMEOUT_S)
    branch = up(scenario, 1, "branch", **options)
    branch.await_tick(branch.await_tick(0)["tick"] + 100)
    assert index_of(shared / "final")["run"] == index_of(shared / f"final-{run}")["run"] == run


def test_the_status_shows_a_failed_snapshot_until_one_succeeds(up: Callable[..., Cluster], tmp_path: Path) -> None:
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    shared.mkdir(mode=0o700)
    (shared / "latest.new/in-the-way").mkdir(parents=True)
    cluster = up(scenario, 1, tick_ms=20, snapshots=shared, snapshot_every=0.3)
    status = cluster.await_status("the failure", lambda now: now["snapshot_problem"])
    assert status["snapshot_problem"] in succeed("status", "--dir", cluster.run_dir)
    (shared / "latest.new").rename(tmp_path / "aside")
    cluster.await_status("a success", lambda now: not now["snapshot_problem"])


def test_an_interrupt_that_arrives_twice_leaves_a_final_snapshot(up: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = up(steady_fire(ENDLESS, radius=40).write(tmp_path), 1, tick_ms=20, snapshots=tmp_path / "shared")
    seen = cluster.await_tick(20)["tick"]
    with frozen([process["pid"] for process in cluster.processes("coordinator")]):
        # Two signals of one kind would be merged while `up` stands still.
        with frozen([cluster.up.pid]):
            cluster.up.send_signal(signal.SIGINT)
            cluster.up.send_signal(signal.SIGTERM)
        time.sleep(4)  # The length of the fault, for which the stop has to wait.
    cluster.up.wait(TIMEOUT_S)
    assert index_of(tmp_path / "shared/final")["tick"] >= seen


def test_the_same_command_resumes_a_run_that_began_from_its_own_folder_of_snapshots(
    up: Callable[..., Cluster], tmp_path: Path
) -> None:
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    assert up(scenario, 1, "lost", ticks=10, snapshots=shared).up.wait(TIMEOUT_S) == 0
    for ticks in 20, 30:
        restored = up(scenario, 1, ticks=ticks, from_=shared / "final", snapshots=shared)
        assert restored.up.wait(TIMEOUT_S) == 0, restored.complaints()
        index = index_of(shared / "final")
        assert (index["origin"]["tick"], index["tick"]) == (9, ticks - 1)
    assert up(scenario, 1, from_=shared / "latest", snapshots=shared).up.wait(TIMEOUT_S) == 2


def test_the_same_command_does_not_resume_a_folder_whose_run_has_gone_on_elsewhere(
    up: Callable[..., Cluster], tmp_path: Path
) -> None:
    scenario, shared = steady_fire(ENDLESS, radius=40).write(tmp_path), tmp_path / "shared"
    assert up(scenario, 1, "first", ticks=5, snapshots=shared).up.wait(TIMEOUT_S) == 0

    def go_on(folder: str, ticks: int) -> int:
        return up(scenario, 1, folder, ticks=ticks, from_=shared / "final", snapshots=shared).up.wait(TIMEOUT_S)

    assert [go_on("here", 10), go_on("there", 15), go_on("here", 20)] == [0, 0, 2]
    assert index_of(shared / "final")["tick"] == 14
    (shared / "final").unlink()  # as while the other is running
    assert go_on("here", 20) == 2


def test_the_final_snapshot_has_ticks_that_were_raised_at_rest(up: Callable[..., Cluster], tmp_path: Path) -> None:
    for ticks in 10, 15:
        scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
        scenario.write_text(scenario.read_text().replace(f"ticks = {ENDLESS}", f"ticks = {ticks}"))
        assert up(scenario, 1, ticks=5, snapshots=tmp_path / "shared").up.wait(TIMEOUT_S) == 0
    assert up(tmp_path / "shared/final/scenario-copy", 1, "moved", snapshots=tmp_path / "next").up.wait(TIMEOUT_S) == 0
    assert index_of(tmp_path / "next/final")["tick"] == 14


def test_a_damaged_snapshot_is_written_again(up: Callable[..., Cluster], tmp_path: Path) -> None:
    scenario, shared = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared"
    assert up(scenario, 1, ticks=5, snapshots=shared).up.wait(TIMEOUT_S) == 0
    next(shared.glob("final/chunks/*")).unlink()
    assert up(scenario, 1, ticks=5, snapshots=shared).up.wait(TIMEOUT_S) == 0
    succeed("verify", "--from", shared / "final")


def test_no_pause_is_confirmed_once_leaving_machines_have_their_final_snapshot(machines, tmp_path):
    cluster = running(machines, tmp_path, 3)
    for node in cluster.nodes.values():
        node.terminate()
    eventually("the final snapshot", (tmp_path / "shared/final").exists)
    with suppress(OSError):
        assert cluster.gateway.request("POST", "/v1/pause").status == 503
    cluster.await_exit()


def test_a_second_stop_has_a_final_snapshot_of_its_own(machines, tmp_path):
    """The nodes are frozen, so that none sees the run go on. Without TLS, etcd works on meanwhile."""
    cluster = running(machines, tmp_path, 3, insecure=True)
    first = cluster.gateway.post("/v1/stop").json()["tick"]
    eventually("the final snapshot", (tmp_path / "shared/final").exists)
    with frozen([node.pid for node in cluster.nodes.values()]):
        cluster.gateway.post("/v1/resume")
        cluster.await_tick(first + 10)
        second = cluster.gateway.post("/v1/stop").json()["tick"]
    cluster.await_exit()
    assert index_of(tmp_path / "shared/final")["tick"] == second


def test_final_is_gone_before_an_input_is_acknowledged_and_is_back_at_the_next_end(up, tmp_path):
    """`up` is frozen, so that only the gateway can remove it."""
    scenario, shared = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared"
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=shared).finish()
    ends = {link: link.readlink() for link in shared.glob("final*")}
    cluster = up(scenario, 1, tick_ms=20, snapshots=shared)
    cluster.await_tick(12)
    eventually("it to be final no more", lambda: not list(shared.glob("final*")))
    with frozen([cluster.up.pid]):
        for link, target in ends.items():
            link.symlink_to(target)
        cluster.gateway.add_input(new_fire(0), "key")
        eventually("the gateway to remove it", lambda: not list(shared.glob("final*")))
    cluster.finish_after(0)
    assert index_of(shared / "final")["inputs"] == 1


def test_up_goes_on_if_its_run_is_resumed_during_the_final_snapshot(up, tmp_path):
    shared = tmp_path / "shared"
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, tick_ms=20, snapshots=shared)
    cluster.await_tick(2)
    with open(shared / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        stopped = cluster.gateway.post("/v1/stop").json()["tick"]
        cluster.await_tick(stopped, "saved_tick")
        time.sleep(1)  # For `up` to begin the snapshot, which waits for the lock.
        cluster.gateway.post("/v1/resume")
        cluster.await_tick(stopped + 5)
    last = cluster.finish_after(cluster.await_tick(0)["tick"] + 150)[-1]["tick"]
    assert index_of(shared / "final")["tick"] == last


def test_a_final_that_is_behind_is_withdrawn_though_the_run_has_no_link_of_its_own(up, tmp_path):
    scenario, shared = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared"
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=shared).finish()
    next(shared.glob("final-*")).unlink()
    earlier = up(scenario, 1, tick_ms=0, ticks=20)
    earlier.finish()
    (earlier.folder / "stderr").write_text("")
    cluster = up(scenario, 1, snapshots=shared)
    eventually("it to heed signals", lambda: "resuming" in cluster.complaints())
    cluster.up.terminate()
    cluster.up.wait(TIMEOUT_S)
    assert not (shared / "final").exists() or index_of(shared / "final")["tick"] >= 19


def test_a_snapshot_is_not_made_final_if_an_input_is_acknowledged_while_it_is_written(
    up: Callable[..., Cluster], tmp_path: Path
) -> None:
    scenario, shared = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared"
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=shared).finish()
    name = (shared / "final").readlink().name
    cluster = up(scenario, 1, tick_ms=20, snapshots=shared)
    cluster.await_tick(12)
    eventually("the old end to go", lambda: not list(shared.glob("final*")))
    with open(shared / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        stopped = cluster.gateway.post("/v1/stop").json()["tick"]
        # The writer looks whether it has that snapshot already, and a pipe holds it there.
        index = shared / name.replace("-tick-9-", f"-tick-{stopped}-") / "snapshot.json"
        index.parent.mkdir()
        os.mkfifo(index)
        (shared / "run-other").mkdir()
        (shared / "final").symlink_to("run-other")  # It goes if the link is set, however briefly.
    pipe = []

    def is_read() -> bool:
        with suppress(OSError):
            pipe.append(os.open(index, os.O_WRONLY | os.O_NONBLOCK))
        return bool(pipe)

    def is_untouched() -> bool:
        return (shared / "final").resolve().name == "run-other"

    eventually("the writer to begin", is_read)
    index.unlink()
    assert list(shared.glob("ending-*"))
    cluster.gateway.post("/v1/resume")
    cluster.await_tick(stopped + 1)
    cluster.gateway.add_input(new_fire(0), "key")
    assert not list(shared.glob("ending-*"))
    os.close(pipe[0])
    eventually("its verdict", lambda: "has gone on" in cluster.complaints() or not is_untouched())
    assert is_untouched()
    cluster.finish_after(cluster.await_tick(0)["tick"] + 150)
    assert index_of(shared / "final")["inputs"] == 1


def test_a_feed_of_inputs_that_outlasts_the_run_does_not_keep_it_from_ending(
    up: Callable[..., Cluster], tmp_path: Path
) -> None:
    shared = tmp_path / "shared"
    shared.mkdir()
    with open(shared / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        cluster = up(steady_fire(3, radius=700).write(tmp_path), 1, tick_ms=0, snapshots=shared)
        cluster.await_tick(2, "saved_tick")

    def feed() -> None:
        while cluster.up.poll() is None and cluster.complaints().count("wrote the snapshot") < 2:
            with suppress(OSError, HTTPException):
                cluster.gateway.request("POST", "/v1/inputs", "{}")

    with ThreadPoolExecutor() as pool:
        for each in [pool.submit(feed) for _ in range(3)]:
            each.result()
    cluster.finish()
    assert cluster.complaints().count("wrote the snapshot") == 1
    assert index_of(shared / "final")["tick"] == 2


def test_a_first_sigterm_after_a_stop_lets_the_final_snapshot_be_written(machines, tmp_path):
    cluster = running(machines, tmp_path, 3)
    with open(tmp_path / "shared/lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        tick = cluster.gateway.post("/v1/stop").json()["tick"]
        eventually("all to await it", lambda: all("this machine stops" in cluster.said(n) for n in range(3)))
        for number, node in cluster.nodes.items():
            node.terminate()
            eventually("its answer", lambda: "final snapshot" in cluster.said(number))
    cluster.await_exit()
    assert index_of(tmp_path / "shared/final")["tick"] == tick


def test_a_retry_leaves_the_final_snapshot_of_a_finished_run_whose_stores_have_gone(machines, tmp_path):
    scenario, shared = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared"
    cluster = machines(scenario, 6, tick_ms=50, threads=1, snapshots=shared, no_workers=HEADS, no_store=HEADS)
    cluster.start(*range(6))
    cluster.await_tick(1)
    tick = cluster.gateway.add_input(new_fire(0), "key")
    cluster.order("stop")
    cluster.await_exit()
    last, file = index_of(shared / "final")["tick"] + 5, cluster.cluster / "cluster.toml"
    file.write_text(file.read_text().replace("[run]\n", f"[run]\nticks = {last + 1}\n"))
    cluster.start(0, 1, 2, stay=True)
    cluster.start(3, 4, 5)
    cluster.await_exit(3, 4, 5)
    cluster.await_status("the stores to be missed", lambda status: status["ending"] == "undecided")
    assert cluster.gateway.add_input(new_fire(0), "key") == tick
    assert index_of(shared / "final")["tick"] == last
