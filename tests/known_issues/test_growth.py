"""What grows with a run's age, or with the machines that it has seen, and never gives way."""

import os
import signal

from cluster import eventually
from fires import CALM, write_scenario
from harness.local import listed_processes, send_signal
from showing import ENDLESS, disc, known, some_machines, within
from test_input_limits import submit


@known("assert reply.status == 200", "K103: no input ever leaves the log")
def test_weather_that_has_been_replaced_leaves_room_for_more(start, tmp_path):
    scenario = write_scenario(
        tmp_path, ENDLESS, landscape=dict(generate="uniform", fuel=102, side_m=3000), weather=CALM, tick_s=1
    )
    cluster = start(scenario.read_text(), 1, worker_memory="48MiB", tick_ms=20, keep_hours=0, checkpoint_every=0.2)
    cluster.await_tick(0)
    lines = [",".join(map(str, [hour, *CALM.values()])) for hour in range(1500)]
    weather = {"kind": "forecast", "text": "\n".join([",".join(["hours_since_start", *CALM]), *lines])}
    for number in range(40):
        reply = submit(cluster, weather, f"update-{number}")
        if reply.status not in (200, 409):
            raise ValueError(reply.body)
        assert reply.status == 200


@known("assert fresh_bytes < ", "K104: each snapshot fetches the records of all ticks from 0")
def test_a_snapshot_does_not_copy_the_records_that_the_last_one_has(start, tmp_path):
    def run_to(ticks):
        start(scenario, 1, tick_ms=0, ticks=ticks, snapshots=tmp_path / "snapshots").finish()
        return [path.stat() for path in (tmp_path / "snapshots/final/").rglob("*") if path.is_file()]

    scenario = disc(tmp_path, (0, 2))
    earlier = {file.st_ino for file in run_to(1000)}
    fresh_bytes = sum(file.st_size for file in run_to(1001) if file.st_ino not in earlier)
    assert fresh_bytes < 150_000


@known(r"assert within\(6, ", "K105: each number that was ever claimed is tried again, at each member in turn")
def test_a_join_does_not_wait_for_a_silent_member_once_for_each_guest(tmp_path):
    def has_joined(number):
        return "is machine" in machines.said(number)

    disc(tmp_path, (0, 20))
    with some_machines(tmp_path / "scenario.toml", 3, tmp_path, tick_ms=1000) as machines:
        machines.start(0, 1, 2)
        machines.await_tick(0)
        for guest in range(3, 8):
            machines.start(guest, workers=0)
            eventually("a guest's number", lambda: has_joined(guest))
            machines.kill(guest)
        send_signal(
            [machines.nodes[0].pid, *(one["pid"] for one in listed_processes(machines.data(0)))], signal.SIGSTOP
        )
        machines.start(8)
        assert within(6, lambda: has_joined(8))


@known(r"assert within\(3, ", "K106: no reservation of a port is ever freed")
def test_up_keeps_nothing_of_a_drained_worker(start, tmp_path):
    def descriptors():
        return len(os.listdir(f"/proc/{cluster.up.pid}/fd"))

    cluster = start(disc(tmp_path, (0, 20)), 1, threads=1)
    cluster.await_tick(5)
    before = descriptors()
    for workers in 5, 1:
        cluster.scale(workers)
        cluster.await_workers(workers)
    eventually("the workers to exit", lambda: len(cluster.processes("worker")) == 1)
    assert within(3, lambda: descriptors() < before + 8)
