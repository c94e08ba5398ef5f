"""A trial: a cluster under load with repartitions back to back, whose clients' record is judged at the end."""

import contextlib
import json
import math
import os
import shutil
import ssl
import subprocess
import sys
import time
import urllib.request

import pytest

from . import checker, network, recorder
from .history import History, Truth
from .machine import Machine, crash_together, cut, wait_until
from .program import HOTSPOT, cutover_modes, tickgrid, where_to_look

PORT = 8700

# With a machine for each process, a cut or a crash hits one role alone.
APART = [
    (role,)
    for role, count in {"etcd": 3, "coordinator": 2, "gateway": 2, "store": 4, "worker": 3}.items()
    for _ in range(count)
]
TOGETHER = [
    ("etcd", "gateway", "store", "worker"),
    ("etcd", "coordinator", "store", "worker"),
    ("etcd", "coordinator", "store", "worker"),
    ("gateway", "store", "worker"),
]
FIVE_TOGETHER = TOGETHER + [("store", "worker")]

# Unless a trial asks for the default options, all its workers have tiles, which move back to back.
RESTLESS_OPTIONS = "--repartition-every=0.1", "--checkpoint-every=1", "--use-all-workers"

# TICKGRID_FAULT_DEFAULTS runs every trial with the default options, and with workers enough for some to be spares.
# It gains trials of what users run, which was not measured. Off, since forced moves and frequent saves give a fault
# more to hit; `make test-faults-defaults` turns it on (journal/replaced-tests.md).
DEFAULTS = bool(os.environ.get("TICKGRID_FAULT_DEFAULTS"))
WORKERS_WITH_SPARES = 12

in_each_mode = pytest.mark.parametrize("mode", cutover_modes())


class Trial:
    def __init__(self, folder, scenario, layout, workers=1):
        self.folder, self.scenario = folder, scenario
        self.cluster = folder / "cluster"
        self.credentials = self.cluster / "credentials"
        self.machines = [Machine(number, roles, folder, workers) for number, roles in enumerate(layout)]
        self.gateways = []
        self.faults = []  # (what, when it began, when the run had got over it)

    def having(self, role):
        return [machine for machine in self.machines if role in machine.roles]

    def all_but(self, *machines):
        return [machine for machine in self.machines if machine not in machines]

    def name_machines(self):
        """Before they start. They look up each other's names in the file `hosts`."""
        hosts_file = self.folder / "hosts"
        for machine in self.machines:
            if "gateway" not in machine.roles:  # the clients do not read the file
                machine.host = f"{machine.name}.test"
            machine.hosts_file = hosts_file
        hosts_file.write_text("".join(f"{machine.address} {machine.host}\n" for machine in self.machines))

    def start(self, mode, tick_ms, more_options=(), threads=()):
        placement = {"--machines": self.machines, "--etcd": self.having("etcd")}
        placement |= {"--coordinators": self.having("coordinator"), "--gateways": self.having("gateway")}
        placement |= {"--no-workers": self.all_but(*self.having("worker"))}
        placement |= {"--no-store": self.all_but(*self.having("store"))}
        options = [f"{flag}={','.join(m.host for m in machines)}" for flag, machines in placement.items() if machines]
        options += [
            f"--workers-per-machine={self.having('worker')[0].workers}",
            f"--tick-ms={tick_ms}",
            *more_options,
        ]
        tickgrid("init", self.scenario, "--dir", self.cluster, "--cutover", mode, *options)
        scheme = "http" if "--insecure" in options else "https"
        token = (self.credentials / "operator.token").read_text().strip() if scheme == "https" else None
        for machine in self.having("gateway"):
            url = f"{scheme}://{machine.address}:{PORT}"
            self.gateways.append(recorder.Gateway(url, self.credentials / "authority.pem", token))
        for machine, count in zip(self.having("worker"), threads):
            machine.set_threads(count)
        for machine in self.machines:
            machine.start()

    def add_machine(self, workers, threads=None):
        """One that the cluster's file does not list."""
        self.machines.append(Machine(len(self.machines), ("store", "worker"), self.folder, workers))
        if threads:
            self.machines[-1].set_threads(threads)
        self.machines[-1].start(f"--workers={workers}")

    def send_input(self, body):
        """An input of the test's own, which is recorded and judged like the clients'."""
        with open(self.folder / "operator.jsonl", "a") as history:
            operator, key = recorder.Recorder(self.gateways, history, None, None), f"operator-{history.tell()}"
            operator.inputs[key] = body
            return wait_until("the input is taken", lambda: operator.send_input(self.gateways[0], key))["tick"]

    def status(self, gateway=0):
        code, _, body = self.gateways[gateway].request("GET", "/v1/status")
        return json.loads(body) if code == 200 else None

    def wait_for(self, what, condition=bool, gateway=0):
        """Returns the first status that meets the condition."""

        def met():
            status = self.status(gateway)
            return status if status and condition(status) else None

        return wait_until(what, met, lambda: f"The status is {self.status(gateway)}")

    def command(self, name):
        def answered():
            code, _, body = self.gateways[0].request("POST", f"/v1/{name}", "")
            return code == 200 and json.loads(body)

        return wait_until(f"{name} is answered", answered, lambda: f"The status is {self.status()}")["tick"]

    def goes_on(self, gateway=0):
        """Waits until ticks that are not even sealed yet have been published and saved."""
        mark = self.wait_for("a tick is known", lambda status: status["tick"] is not None, gateway)["tick"] + 15
        return self.wait_for(f"tick {mark} is saved", lambda status: (status["saved_tick"] or 0) >= mark, gateway)

    def is_whole_again(self):
        workers = sum(machine.workers for machine in self.machines)
        self.wait_for("all workers are back", lambda status: len(status["workers"]) >= workers)
        tick = self.goes_on()["tick"]
        for gateway in range(len(self.gateways)):
            self.wait_for("it runs", lambda now: now["state"] == "running" and (now["tick"] or 0) >= tick, gateway)

    def ask_etcd(self, machine, path):
        """Its member's answer, or None."""
        secure = urllib.request.HTTPSHandler(context=self.member_tls())
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), secure)
        request = urllib.request.Request(f"https://{machine.address}:{PORT + 4}/v3/{path}", b"{}")
        with contextlib.suppress(*recorder.NO_ANSWER), direct.open(request, timeout=2) as answer:
            return json.load(answer)

    def etcd_leader(self):
        def leads(machine):
            status = self.ask_etcd(machine, "maintenance/status")
            return status and status.get("leader") == status["header"]["member_id"]

        return wait_until("a member leads etcd", lambda: next(filter(leads, self.having("etcd")), None))

    def wait_for_etcd(self):
        """Until every member votes again, and so another may be taken away."""

        def votes(machine):
            members = (self.ask_etcd(machine, "cluster/member/list") or {"members": []})["members"]
            return sum("name" in each and not each.get("isLearner") for each in members) == len(self.having("etcd"))

        wait_until("all of etcd's members vote", lambda: all(map(votes, self.having("etcd"))))

    def member_tls(self):
        tls = ssl.create_default_context(cafile=self.credentials / "authority.pem")
        tls.load_cert_chain(self.credentials / "member.pem", self.credentials / "member.key")
        tls.check_hostname = not self.machines[0].hosts_file  # a test dials addresses, even if machines go by names
        return tls

    def halts(self, *reasons):
        """Waits for a halt whose reason has one of these words, and sees that nothing is published or saved in it."""

        def is_halted(status):
            return status["state"] == "halted" and any(word in status["reason"] for word in reasons)

        self.wait_for(f"it halts for one of {reasons}", is_halted)
        time.sleep(3)  # sealed ticks may still be on their way
        before = self.wait_for("it is still halted", is_halted)
        time.sleep(3)
        after = self.wait_for("it is still halted", is_halted)
        assert (after["tick"], after["saved_tick"]) == (before["tick"], before["saved_tick"])

    def leader(self):
        leader = self.wait_for("there is a leader", lambda status: status["leader"] is not None)["leader"]
        return self.having("coordinator")[leader]

    def standby(self):
        leader = self.leader()
        return next(machine for machine in self.having("coordinator") if machine is not leader)

    def isolated(self, *machines):
        return cut(machines, self.all_but(*machines))

    def restart_everything(self):
        crash_together(self.machines)
        for machine in self.machines:
            machine.start()

    def verify(self):
        disks = [machine.disk for machine in self.having("store")]
        hosts_file = self.machines[0].hosts_file
        return tickgrid("verify", "--cluster", self.cluster, "--data", *disks, check=False, hosts_file=hosts_file)

    @contextlib.contextmanager
    def fault(self, what, may_roll_back=False):
        """Whatever is done in here, the run must afterwards get back to full strength by itself."""
        generation, begin_s = self.wait_for("the gateway answers")["generation"], time.monotonic()
        print(f"{time.strftime('%T')} ({begin_s:.2f}) {what}")
        yield
        self.is_whole_again()
        self.faults.append((what, begin_s, time.monotonic()))
        assert may_roll_back or self.wait_for("it answers")["generation"] == generation, f"{what} caused a rollback"


@contextlib.contextmanager
def recording(folder, scenario, urls, *access, waived=()):
    """Keeps clients busy meanwhile, and then judges their record. After a failure the verdict is only printed."""
    model, window = where_to_look(scenario)
    path = folder / "history.jsonl"
    arguments = [recorder.__file__, *urls, "--history", path, "--model", model, "--window", *window, *access]
    with subprocess.Popen([sys.executable, *map(str, arguments)]) as clients:
        try:
            yield
            clients.terminate()
            clients.wait()
        finally:
            clients.kill()
            clients.wait()
            history = History.read(path, *folder.glob("operator.jsonl"))
            breaches = checker.judge(history, Truth.compute(scenario, history), waived)
            print(f"{path}: {history.summary()}\n{checker.describe(breaches)}")
    assert not breaches, checker.describe(breaches)


def skip_without_rights():
    if not network.has_rights():
        pytest.skip("the fault tests need root, iproute2 and nftables, to give each machine a network namespace")


def workers_for_spares(layout):
    """How many workers on each machine make WORKERS_WITH_SPARES."""
    return math.ceil(WORKERS_WITH_SPARES / sum("worker" in roles for roles in layout))


@contextlib.contextmanager
def under_load(folder, mode="slices", layout=APART, scenario=HOTSPOT, tick_ms=50, waived=(), **more):
    """Yields a running Trial. If it fails, the history, the logs and the disks stay in `folder`.

    `more` may have `workers` to a machine, `options` for `tickgrid init`, the recorder's further `clients`, and the
    `threads` of each machine's workers. With `defaults`, there may be spares, and no move is forced. A trial that
    `keeps_its_workers` is given no further ones under TICKGRID_FAULT_DEFAULTS. With `names`, machines go by host names.
    """
    skip_without_rights()
    workers_asked_for = more.get("workers", 1)
    if DEFAULTS and not more.get("defaults"):
        more["defaults"] = True
        if not more.get("keeps_its_workers"):
            more["workers"] = max(workers_asked_for, workers_for_spares(layout))
    with network.hub():
        trial = Trial(folder, scenario, layout, more.get("workers", 1))
        for machine in trial.machines:
            machine.has_further_workers = machine.workers > workers_asked_for
        if more.get("names"):
            trial.name_machines()
        try:
            options = *(() if more.get("defaults") else RESTLESS_OPTIONS), *more.get("options", ())
            trial.start(mode, tick_ms, options, more.get("threads", ()))
            access = "--authority", trial.credentials / "authority.pem"
            access += "--token-file", trial.credentials / "operator.token"
            access += ("--also", *more.get("clients", ()))
            with recording(folder, scenario, [gateway.url for gateway in trial.gateways], *access, waived=waived):
                trial.is_whole_again()
                if DEFAULTS:  # the balancer may never find a reason for a move, and one is demanded below
                    trial.command("repartition")
                yield trial
            wait_until("verify finds all sound", lambda: trial.verify().returncode == 0, trial.verify)
        finally:
            crash_together(trial.machines)
    history = History.read(folder / "history.jsonl")
    for what, begin_s, end_s in trial.faults:
        print(f"longest wait for a new tick: {history.longest_wait_s(begin_s, end_s):5.2f} s, {what}")
    assert history.summary()["epochs"] > history.summary()["generations"], "nothing was ever moved"
    for database in folder.glob("*/etcd"):
        shutil.rmtree(database)  # each is over 100 MiB
