"""Whenever a first signal comes, the run is saved and its final snapshot is written."""

import fcntl
import re
import signal
from contextlib import contextmanager
from pathlib import Path

from cluster import TIMEOUT_S, eventually
from harness.local import frozen, listed_processes, send_signal
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS, index_of, take_snapshot


@contextmanager
def barred(folder):
    """No snapshot can be written there meanwhile."""
    folder.mkdir(mode=0o700, exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        fcntl.lockf(lock, fcntl.LOCK_EX)  # It shows that the owner lives.
        yield


def opens(process, path):
    try:
        return any(file.resolve() == path for file in Path(f"/proc/{process.pid}/fd").iterdir())
    except OSError:
        return False


def is_pending(process):
    with open(f"/proc/{process.pid}/status") as status:
        return int(re.search(r"ShdPnd:\s*(\w+)", status.read())[1], 16) != 0


def test_ctrl_c_during_a_recovery_saves_the_run(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=40).write(tmp_path), 1, tick_ms=20, checkpoint_every=0)
    seen = cluster.await_tick(20)["tick"]
    with frozen([worker["pid"] for worker in cluster.processes("worker")]):
        cluster.await_status("the loss to show", lambda status: status["state"] != "running")
        cluster.up.send_signal(signal.SIGINT)
        eventually("it to save or exit", lambda: "saving before" in cluster.complaints() or cluster.up.poll())
    assert cluster.up.wait(TIMEOUT_S) == 128 + signal.SIGINT
    saved = re.search(r"resumes after tick (\d+)", cluster.complaints())
    assert saved and int(saved[1]) >= seen


def test_ctrl_c_during_a_rebuild_saves_the_run(up, tmp_path):
    def is_recovering():
        logs = "".join(log.read_text() for log in cluster.run_dir.glob("logs/coordinator-*.log"))
        return "rebuild_begun" in logs or logs.count("generation_begun") > 1

    scenario = steady_fire(ENDLESS, radius=200).write(tmp_path)
    cluster = up(scenario, 4, threads=1, recovery="rebuild", use_all_workers=True, checkpoint_every=3600)
    cluster.await_workers(4)
    seen = cluster.await_tick(20)["tick"]
    send_signal([one["pid"] for one in cluster.processes("worker") if one["id"] == 1], signal.SIGKILL)
    eventually("the rebuild", is_recovering)
    cluster.up.send_signal(signal.SIGINT)
    assert cluster.up.wait(TIMEOUT_S) == 128 + signal.SIGINT
    saved = re.search(r"resumes after tick (\d+)", cluster.complaints())
    assert saved and int(saved[1]) >= seen


def stop_and_signal(up, folder):
    """Returns a stopped `up` that has taken a signal while it waits to write its snapshot."""
    cluster = up(steady_fire(ENDLESS, radius=40).write(folder), 1, tick_ms=20, snapshots=folder / "shared")
    cluster.await_tick(1)
    cluster.gateway.request_with_retries("POST", "/v1/stop", "")
    eventually("the snapshot to begin", lambda: opens(cluster.up, folder / "shared/lock"))
    cluster.up.terminate()
    eventually("the signal to be taken", lambda: not is_pending(cluster.up))
    return cluster


def test_one_signal_after_a_stop_leaves_the_final_snapshot(up, tmp_path):
    with barred(tmp_path / "shared"):
        cluster = stop_and_signal(up, tmp_path)
    assert cluster.up.wait(TIMEOUT_S) == 0
    assert (tmp_path / "shared/final").exists()


def test_a_second_signal_gives_up_the_final_snapshot(up, tmp_path):
    with barred(tmp_path / "shared"):
        cluster = stop_and_signal(up, tmp_path)
        assert eventually("its exit", lambda: cluster.up.terminate() or cluster.up.poll()) == 1
    assert "no final snapshot" in cluster.complaints() and "interrupted" in cluster.complaints()


def test_staying_nodes_end_well_though_only_some_have_heard_of_the_last_tick(machines, tmp_path):
    """Without TLS, etcd works on while the writer's node is frozen."""
    scenario, shared = steady_fire(40, radius=20).write(tmp_path), tmp_path / "shared"
    cluster = machines(scenario, 3, tick_ms=50, snapshots=shared, insecure=True, coordinators=machine_name(0))
    cluster.start(0, 1, 2, stay=True)
    with barred(shared):
        cluster.await_tick(0)
        with frozen([cluster.nodes[0].pid]):
            eventually("the others to await it", lambda: all("finished" in cluster.said(each) for each in (1, 2)))
            for node in cluster.nodes.values():
                node.terminate()
    cluster.await_exit()
    assert index_of(shared / "final")["tick"] == 39


def test_the_published_ticks_are_saved_though_the_workers_crash_after_sigterm(machines, tmp_path):
    cluster = machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, tick_ms=50, checkpoint_every=0)
    folders = [cluster.data(number) for number in range(3)]
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    saved = cluster.await_tick(2) and cluster.gateway.post("/v1/save").json()["tick"]
    published = cluster.await_tick(saved + 5)["tick"]
    workers = [one["pid"] for folder in folders for one in listed_processes(folder, "worker")]
    send_signal(workers, signal.SIGSTOP)
    for node in cluster.nodes.values():
        node.terminate()
    eventually("the nodes to leave", lambda: all("draining" in cluster.said(number) for number in range(3)))
    send_signal(workers, signal.SIGKILL)  # That stands for a model that crashes.
    cluster.await_exit()
    assert take_snapshot(tmp_path / "end", "--stores", *folders)["tick"] >= published
