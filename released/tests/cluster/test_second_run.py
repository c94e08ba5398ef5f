"""A second run that was given the first one's etcd and name, and has stores of its own, lets the first go on."""

import subprocess
from contextlib import ExitStack, suppress

import pytest
from cluster import TIMEOUT_S, eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import TICKGRID
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from test_etcd_rot import frozen

FIRST, SECOND = 21, 22


def address(machine, offset):
    return f"{machine_name(machine)}:{BASE_PORT + offset}"


class Runs:
    def __init__(self, folder, stack):
        self.folder, self.stack = folder, stack
        self.scenario = steady_fire(ticks=1_000_000, radius=20).write(folder)
        self.gateway = Gateway(f"http://{address(FIRST, 3)}", timeout_s=TIMEOUT_S)
        urls = [f"--{kind}-client-urls=http://{address(FIRST, 0)}" for kind in ("listen", "advertise")]
        self.start(FIRST, "etcd", *urls, f"--listen-peer-urls=http://{address(FIRST, 1)}", f"--data-dir={folder}/etcd")

    def start(self, run, *command):
        with open(self.folder / f"{run}.log", "ab") as log:
            process = self.stack.enter_context(subprocess.Popen(list(map(str, command)), stderr=log))
        self.stack.callback(process.kill)
        return process

    def start_role(self, run, role, number, *more):
        follows = [] if role == "coordinator" else ["--coordinators", address(run, 2)]
        return self.start(run, TICKGRID, role, self.scenario, "--cluster=shared", f"--id={number}", *follows, *more)

    def start_coordinator(self, run, number):
        where = ["--listen", address(run, 2), "--etcd", address(FIRST, 0)]
        return self.start_role(run, "coordinator", number, *where, "--tick-ms=20", "--checkpoint-every=0.2")

    def start_followers(self, run, workers):
        for number in range(3):
            self.start_role(run, "store", number, f"--data={self.folder}/{run}-{number}", f"--machine=m{number}")
        for number in range(workers):
            self.start_role(run, "worker", number, "--memory=256MiB")

    def terms_led(self, run):
        return (self.folder / f"{run}.log").read_text().count('"leading"')

    def saved_tick(self):
        with suppress(*UNREACHABLE):
            return self.gateway.request("GET", "/v1/status").json().get("saved_tick")

    def await_saving(self):
        saved = eventually("a saved tick", self.saved_tick)
        eventually("the first run to go on", lambda: (self.saved_tick() or 0) > saved + 100)


@pytest.mark.parametrize("coordinator", [0, 1])
def test_the_first_run_takes_the_lead_back_and_keeps_it(tmp_path, coordinator):
    with ExitStack() as stack:
        runs = Runs(tmp_path, stack)
        leader = runs.start_coordinator(FIRST, 0)
        runs.start_followers(FIRST, workers=1)
        runs.start_role(FIRST, "gateway", 0, "--http", address(FIRST, 3))
        eventually("a saved tick", runs.saved_tick)

        with frozen(leader.pid):
            runs.start_followers(SECOND, workers=3)
            runs.start_coordinator(SECOND, coordinator)
            eventually("the second to lead", lambda: runs.terms_led(SECOND))
        runs.await_saving()
        # A busy machine may stall the leader, and so hand over a term or two more.
        assert runs.terms_led(SECOND) < 10
