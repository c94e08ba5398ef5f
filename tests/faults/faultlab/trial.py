"""A trial: a cluster under load in the chosen configuration, whose clients' record is judged at the end."""

import contextlib
import itertools
import json
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter

import pytest

from . import checker, configuration, margins, network, recorder
from .configuration import RESTLESS_OPTIONS, SHARDS_ALWAYS_USED
from .history import History, Truth, grouped
from .machine import Machine, crash_together, cut, id_of, wait_until
from .program import HOTSPOT, cutover_modes, tickgrid, where_to_look

PORT = 8700
WORKER_METRICS_PORT = PORT + 1010
DEAD_AFTER_S = 2.5  # a worker that is silent for longer is given up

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

# For `may_roll_back`: the fault takes at most one replica of any shard, so with two it excuses no rollback.
WITH_ONE_REPLICA = "with one replica"

in_each_mode = pytest.mark.parametrize("mode", cutover_modes())
# A trial that asks for two replicas is the same in `replicas` as in `restless`.
has_its_own_replicas = pytest.mark.not_in("replicas")
# For trials of the supervisor, of etcd's members among themselves, of the clients' port, or of these tests' own tools.
is_outside_the_protocol = pytest.mark.not_in("replicas", "indirect")


def in_use(status):
    return [worker for worker in status["workers"] if not worker["spare"]]


def spares(status):
    return [worker for worker in status["workers"] if worker["spare"]]


def shards(status):
    """The workers of each shard, by its name."""
    return dict(grouped(in_use(status), lambda worker: worker["shard"]))


def is_protected(status):
    return status["unprotected_shards"] == 0 and {len(workers) for workers in shards(status).values()} == {2}


class Trial:
    def __init__(self, folder, scenario, layout, workers=1, replicas=1, rolls_back=None):
        self.folder, self.scenario, self.replicas = folder, scenario, replicas
        self.rolls_back = configuration.current.rolls_back if rolls_back is None else rolls_back
        self.cluster = folder / "cluster"
        self.credentials = self.cluster / "credentials"
        self.machines = [Machine(number, roles, folder, workers) for number, roles in enumerate(layout)]
        self.gateways = []
        self.faults = []  # (what, whether it may roll back, when it began, when the run had got over it)
        self.without_replays = []  # (what, the generations that began in it), to be held against the record

    def having(self, role):
        return [machine for machine in self.machines if role in machine.roles]

    def workers(self):
        return sum(machine.workers for machine in self.machines)

    def always_used(self):
        return SHARDS_ALWAYS_USED * self.replicas

    def machine_of(self, worker):
        return next(machine for machine in self.machines if machine.address == worker["machine"])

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
            f"--replicas={self.replicas}",
            *(["--recovery=rollback"] if self.rolls_back else []),
            *more_options,
        ]
        tickgrid("init", self.scenario, "--dir", self.cluster, "--cutover", mode, *options)
        scheme = "http" if "--insecure" in options else "https"
        token = (self.credentials / "operator.token").read_text().strip() if scheme == "https" else None
        for machine in self.having("gateway"):
            url = f"{scheme}://{machine.address}:{PORT}"
            self.gateways.append(recorder.Gateway(url, self.credentials / "authority.pem", token))
        for machine, count in zip(self.having("worker"), itertools.cycle(threads)):
            machine.set_threads(count)
        for machine in self.machines:
            machine.start()

    def add_machine(self, workers, threads=None):
        """One that the cluster's file does not list."""
        self.machines.append(Machine(len(self.machines), ("store", "worker"), self.folder, workers))
        if threads:
            self.machines[-1].set_threads(threads)
        self.machines[-1].start(f"--workers={workers}")

    def set_replicas(self, replicas):
        """For the machines' next start."""
        settings = self.cluster / "cluster.toml"
        settings.write_text(settings.read_text().replace(f"\nreplicas = {self.replicas}", f"\nreplicas = {replicas}"))
        self.replicas = replicas

    def send_input(self, body):
        """An input of the test's own, which is recorded and judged like the clients'."""
        with open(self.folder / "operator.jsonl", "a") as history:
            operator, key = recorder.Recorder(self.gateways, history, None, None), f"operator-{history.tell()}"
            operator.inputs[key] = body
            return wait_until("the input is taken", lambda: operator.send_input(self.gateways[0], key))["tick"]

    def status(self, gateway=0):
        code, _, body = self.gateways[gateway].request("GET", "/v1/status")
        if code != 200:
            return None
        status = json.loads(body)
        for machine in self.machines:
            own = [worker for worker in status["workers"] if worker["machine"] == machine.address]
            machine.idleness |= {worker["id"]: worker["spare"] + (not worker["cells"]) for worker in own}
        return status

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

    def vouch_for_log(self, because):
        def is_taken():
            roll_call = self.wait_for("it asks for a word", lambda status: because in status["reason"])["roll_call"]
            return self.gateways[0].request("POST", f"/v1/trust-log?roll_call={roll_call}", "")[0] == 200

        wait_until("the word is taken", is_taken, lambda: f"The status is {self.status()}")

    def provoke_move(self):
        """Asks for a repartition, unless the configuration forces them anyway. It may be refused during a fault."""
        if not configuration.current.forces_moves:
            self.gateways[0].request("POST", "/v1/repartition", "")

    def wait_for_move(self):
        epoch = self.wait_for("it answers")["epoch"]
        self.command("repartition")
        self.wait_for("tiles have moved", lambda status: status["epoch"] > epoch)

    def goes_on(self, gateway=0):
        """Waits until ticks that are not even sealed yet have been published and saved."""
        mark = self.wait_for("a tick is known", lambda status: status["tick"] is not None, gateway)["tick"]
        mark += 15 * self.replicas  # with two, ticks are sealed further ahead
        return self.wait_for(f"tick {mark} is saved", lambda status: (status["saved_tick"] or 0) >= mark, gateway)

    def is_whole_again(self):
        self.wait_for("all workers are back", lambda status: len(status["workers"]) >= self.workers())
        tick = self.goes_on()["tick"]
        # Only now must the status show a loss, since a tick is saved when both replicas have it or one is dropped.
        self.wait_for("all workers are back", lambda status: len(status["workers"]) >= self.workers())
        if self.replicas == 2 and sum(machine.workers > 0 for machine in self.machines) > 1:
            self.wait_for("all shards are protected", lambda s: is_protected(s) and len(s["workers"]) >= self.workers())
        for gateway in range(len(self.gateways)):
            self.wait_for("it runs", lambda now: now["state"] == "running" and (now["tick"] or 0) >= tick, gateway)

    def behaves_as_large(self):
        """Waits until aggregators, routers and forwarders are in use, which takes three machines and three shards."""

        def shown(name):
            wait_until(
                f"a worker shows {name}", lambda: any(self.worker_metric(each, name) for each in self.having("worker"))
            )

        shown("tickgrid_worker_has_aggregator")
        if len(self.machines) >= 3:
            shown("tickgrid_router_sent_bytes_total")
        if self.workers() >= 3 * self.replicas:
            shown("tickgrid_worker_forwarders")

    def worker_metric(self, machine, name):
        """Its value at the machine's first worker, or None."""
        with machine.network.entered():
            code, _, body = recorder.Gateway(f"http://127.0.0.1:{WORKER_METRICS_PORT}").request("GET", "/metrics")
        found = code == 200 and re.search(rf"(?m)^{name} (\S+)$", body.decode())
        return float(found[1]) if found else None

    def ask_etcd(self, machine, path, **body):
        """Its member's answer, or None."""
        secure = urllib.request.HTTPSHandler(context=self.member_tls())
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), secure)
        request = urllib.request.Request(f"https://{machine.address}:{PORT + 4}/v3/{path}", json.dumps(body).encode())
        with contextlib.suppress(*recorder.NO_ANSWER), direct.open(request, timeout=2) as answer:
            return json.load(answer)

    def wait_for_etcd(self):
        """Until every member votes again, and so another may be taken away."""

        def votes(machine):
            members = (self.ask_etcd(machine, "cluster/member/list") or {"members": []})["members"]
            return sum("name" in each and not each.get("isLearner") for each in members) == len(self.having("etcd"))

        wait_until("all of etcd's members vote", lambda: all(map(votes, self.having("etcd"))))

    def etcd_leader(self):
        def leads(machine):
            answer = self.ask_etcd(machine, "maintenance/status")
            return answer and answer.get("leader") == answer["header"]["member_id"]

        return wait_until("etcd has a leader", lambda: next(filter(leads, self.having("etcd")), None))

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

    @contextlib.contextmanager
    def destroyed(self, *machines):
        """They vanish without closing a connection. Afterwards, machines with empty disks start under their names."""
        network.send([pid for machine in machines for pid in machine.network.pids()], signal.SIGSTOP)
        with self.isolated(*machines):
            for machine in machines:
                machine.power_off()
                machine.replace_disk()
            yield
        for machine in machines:
            machine.start()

    def shard_on(self, machine):
        """The workers of a shard of which this machine has a replica."""

        def find(status):
            return next((each for each in shards(status).values() if machine in map(self.machine_of, each)), None)

        return find(self.wait_for(f"{machine} has a replica", find))

    def with_partner(self, machine):
        """The machines whose loss costs a rollback: this one, and with two replicas a partner's."""
        assert self.rolls_back, "a trial that needs a rollback must ask for `rolls_back`"
        return [machine] if self.replicas == 1 else [self.machine_of(worker) for worker in self.shard_on(machine)]

    def pids_of_shard(self, machine):
        if self.replicas == 1:
            return [machine.pid("worker")]
        ids = {worker["id"] for worker in self.shard_on(machine)}
        return [pid for each in self.having("worker") for pid in each.pids("worker") if id_of(pid) in ids]

    def kill_shard(self, machine):
        """Kills a worker of this machine, and its partner if it has one, so that the run must roll back."""
        assert self.rolls_back, "a trial that needs a rollback must ask for `rolls_back`"
        network.send(self.pids_of_shard(machine), signal.SIGKILL)

    def rebuilds(self):
        """How often each worker's shard has been rebuilt, by its id. On a busy host that befalls sound workers too."""
        logs = "".join(machine.logged("coordinator") for machine in self.machines)
        lists = re.findall(r"what workers? ([\d, ]+) held is kept by", logs)
        return Counter(int(worker) for each in lists for worker in each.split(","))

    def restart_everything(self):
        crash_together(self.machines)
        for machine in self.machines:
            machine.start()

    def verify(self, disks=()):
        disks = disks or [machine.disk for machine in self.having("store")]
        hosts_file = self.machines[0].hosts_file
        return tickgrid("verify", "--cluster", self.cluster, "--data", *disks, check=False, hosts_file=hosts_file)

    @contextlib.contextmanager
    def fault(self, what, may_roll_back=False, may_pair_anew=False):
        """Whatever is done in here, the run must afterwards get back to full strength by itself.

        With `may_pair_anew`, the fault leaves no shard with two replicas to take over the ranges. The run may then
        start a new generation to pair its workers, but that must replay no tick.
        """
        if may_roll_back == WITH_ONE_REPLICA:
            may_roll_back = self.replicas == 1
        self.provoke_move()
        generation, begin_s = self.wait_for("the gateway answers")["generation"], time.monotonic()
        print(f"{time.strftime('%T')} ({begin_s:.2f}) {what}")
        yield
        self.is_whole_again()
        rollbacks = self.wait_for("it answers")["generation"] - generation
        self.faults.append((f"{rollbacks} rollbacks, {what}", may_roll_back, begin_s, time.monotonic()))
        if not may_roll_back:
            self.without_replays.append((what, range(generation + 1, generation + 1 + rollbacks)))
        assert may_roll_back or (may_pair_anew and self.replicas == 2) or rollbacks == 0, f"{what} caused a rollback"


@contextlib.contextmanager
def clients_of(folder, scenario, urls, *access):
    """Keeps clients busy meanwhile. Their record is `folder`/history.jsonl."""
    model, window = where_to_look(scenario)
    path = folder / "history.jsonl"
    arguments = [recorder.__file__, *urls, "--history", path, "--model", model, "--window", *window, *access]
    with subprocess.Popen([sys.executable, *map(str, arguments)]) as clients:
        try:
            yield clients
        finally:
            clients.kill()


@contextlib.contextmanager
def recording(folder, scenario, urls, *access, waived=()):
    """Keeps clients busy meanwhile, and then judges their record. A wrong tick outranks any other failure."""
    path = folder / "history.jsonl"
    with clients_of(folder, scenario, urls, *access) as clients:
        try:
            yield
            closing_s = time.monotonic()
            clients.terminate()
            clients.wait()
            margins.note("the record is closed", time.monotonic() - closing_s, recorder.CLOSING_LIMIT_S)
        finally:
            clients.kill()
            clients.wait()
            history = History.read(path, *folder.glob("operator.jsonl"))
            truth = Truth.compute(scenario, history)
            breaches = checker.judge(history, truth, waived)
            print(f"{path}: {history.summary()}\n{checker.describe(breaches)}")
            if not history.answered("final_input_log"):
                print(
                    f"The record was not closed. Its inputs are certain before tick {history.first_uncertain_tick()}."
                )
            checker.require_no_wrong_tick(history, truth, waived)
    assert not breaches, checker.describe(breaches)


def skip_without_rights():
    if not network.has_rights():
        pytest.skip("the fault tests need root, iproute2 and nftables, to give each machine a network namespace")


@contextlib.contextmanager
def under_load(folder, mode="slices", layout=APART, scenario=HOTSPOT, tick_ms=None, waived=(), **more):
    """Yields a running Trial. If it fails, the history, the logs and the disks stay in `folder`.

    `more` may have `workers` to a machine, `options` for `tickgrid init`, the recorder's further `clients`, and the
    `threads` of each machine's workers. With `defaults`, no configuration adds the restless options. A trial that
    names its `replicas` gets exactly the machines and the workers that it asks for, in any configuration. With
    `names`, machines go by host names. `rolls_back` overrides the configuration's. `needs_spares` says that the fire
    soon grows to take the spares in.
    """
    skip_without_rights()
    with network.hub():
        chosen, workers = configuration.current, more.get("workers", 1)
        if "replicas" not in more:
            workers = chosen.workers_per_machine(sum("worker" in roles for roles in layout), workers)
            layout = chosen.layout(layout)
        trial = Trial(folder, scenario, layout, workers, more.get("replicas", chosen.replicas), more.get("rolls_back"))
        for machine in trial.machines:
            machine.has_further_workers = machine.workers > 1 and more.get("workers", 1) == 1
        if more.get("names"):
            trial.name_machines()
        can_move = trial.workers() >= 2 * trial.replicas  # which takes two shards
        try:
            options = [each for each in chosen.options if not (more.get("defaults") and each in RESTLESS_OPTIONS)]
            options += more.get("options", ())
            trial.start(mode, chosen.tick_ms if tick_ms is None else tick_ms, options, more.get("threads", ()))
            access = "--authority", trial.credentials / "authority.pem"
            access += "--token-file", trial.credentials / "operator.token"
            access += ("--also", *more.get("clients", ()))
            with recording(folder, scenario, [gateway.url for gateway in trial.gateways], *access, waived=waived):
                has_spares = chosen.has_spares and "replicas" not in more
                if has_spares and more.get("needs_spares"):
                    trial.wait_for("it begins with spares", lambda now: now["tick"] is not None and spares(now))
                trial.is_whole_again()
                trial.wait_for_etcd()  # a member that was late for the founding has no vote yet
                if has_spares and not more.get("needs_spares"):
                    trial.wait_for("there are spares", spares)
                if chosen.is_as_large:
                    trial.behaves_as_large()
                if can_move and not chosen.forces_moves:
                    trial.wait_for_move()
                yield trial
            wait_until("verify finds all sound", lambda: trial.verify().returncode == 0, trial.verify)
        finally:
            crash_together(trial.machines)
    history = History.read(folder / "history.jsonl")
    for what, may_roll_back, begin_s, end_s in trial.faults:
        gap_s = history.longest_wait_s(begin_s, end_s)
        print(f"longest wait for a new tick: {gap_s:5.2f} s, {what}")
        if not may_roll_back:
            margins.note(f"gap: {what}", gap_s, DEAD_AFTER_S)
    for what, generations in trial.without_replays:
        assert not any(map(history.repeated_ticks, generations)), f"ticks were replayed after this: {what}"
    assert not can_move or history.summary()["epochs"] > history.summary()["generations"], "nothing was ever moved"
    for database in folder.glob("*/etcd"):
        shutil.rmtree(database)  # each is over 100 MiB
