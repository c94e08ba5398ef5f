"""A machine: a network namespace, a disk, and `tickgrid node`, which starts again whatever dies under it."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from . import margins
from .network import Namespace, living_threads, send
from .program import TICKGRID, with_hosts

LIMIT_S = 90  # for anything that must happen at all; no test asserts speed


def wait_until(what, condition, explain=str):
    begin_s = time.monotonic()
    while not (result := condition()):
        assert time.monotonic() < begin_s + LIMIT_S, f"waited {LIMIT_S} s in vain until {what}. {explain()}"
        time.sleep(0.1)
    margins.note(f"until {what}", time.monotonic() - begin_s, LIMIT_S)
    return result


def read_proc(pid, name):
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except OSError:
        return ""


def role_of(pid):
    program, *arguments = read_proc(pid, "cmdline").split("\0")
    return "etcd" if program.endswith("etcd") else "".join(arguments[:1])


def id_of(pid):
    found = re.search(r"\0--id=(\d+)", read_proc(pid, "cmdline"))
    return found and int(found[1])


def is_stopped(pid):
    return "State:\tT" in read_proc(pid, "status")


class Machine:
    def __init__(self, number, roles, folder, workers=1):
        self.roles = roles
        self.workers = workers if "worker" in roles else 0
        self.name = self.name_for(number, roles)
        self.network = Namespace(number)
        self.address = self.network.address
        self.host = self.address  # as the cluster's file has it
        self.hosts_file = None  # in place of /etc/hosts
        self.cluster = folder / "cluster"
        self.disk = folder / self.name
        self.memory = folder / f"{self.name}.shm"  # its own /dev/shm, which only a reboot clears
        self.node = None
        self.has_further_workers = False
        self.dropped = set()  # addresses from which nothing arrives
        self.idleness = {}  # by worker id, as last seen in the status: 0 has cells, 1 has none, and 2 is a spare

    @staticmethod
    def name_for(number: int, roles: tuple[str, ...]) -> str:
        return f"m{number}-{'-'.join(roles)}"

    def __repr__(self):
        return self.name

    def start(self, *options, **environment):
        self.memory.mkdir(exist_ok=True)
        command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', self.memory]
        command += with_hosts(self.hosts_file)
        command += [TICKGRID, "node", self.cluster, "--name", self.host, "--data", self.disk, "--stay", *options]
        with self.network.entered(), open(f"{self.disk}.log", "a") as log:
            self.node = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | environment)

    def set_threads(self, threads):
        """For its next start. It gets a copy of the cluster's folder, since the count is a setting of that."""
        self.cluster = shutil.copytree(self.disk.with_name("cluster"), f"{self.disk}.cluster", dirs_exist_ok=True)
        settings = Path(self.cluster, "cluster.toml")
        text, found = re.subn(r"(?m)^(# )?threads = .*", f"threads = {threads}", settings.read_text())
        assert found == 1
        settings.write_text(text)

    def crash(self):
        self.network.kill_all()
        if self.node:
            self.node.wait()

    def power_off(self):
        """Unlike a real power cut, this keeps what was written and not synced."""
        self.crash()
        shutil.rmtree(self.memory)

    def restart(self, **environment):
        self.crash()
        self.start(**environment)

    def pids(self, role):
        return [pid for pid in self.network.pids() if role_of(pid) == role]

    def pid(self, role):
        """Of several workers, this picks one that the run depends on, so that a fault does not merely hit a spare."""
        pids = wait_until(f"{self} runs its {role}", lambda: self.pids(role))
        return min(pids, key=lambda pid: self.idleness.get(id_of(pid), 2))

    def kill(self, role):
        """Where a trial's one worker has become several, so that there are spares, all of them stand for that one."""
        first = self.pid(role)
        send(self.pids(role) if self.has_further_workers else [first], signal.SIGKILL)

    @contextlib.contextmanager
    def paused(self, role=None):
        pids = self.pids(role) if role else self.network.pids()
        send(pids, signal.SIGSTOP)
        yield
        send(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def at_a_standstill(self) -> Iterator[None]:
        """Pauses it, and waits until no thread can change a file any more."""

        def has_stopped() -> bool:
            pids = self.network.pids()
            send(pids, signal.SIGSTOP)
            time.sleep(0.05)
            return set(living_threads(pids)) <= {"T"} and pids == self.network.pids()

        wait_until(f"{self} has stopped", has_stopped)
        yield
        send(self.network.pids(), signal.SIGCONT)

    @contextlib.contextmanager
    def down(self):
        self.crash()
        yield
        self.start()

    def drop_from(self, addresses):
        self.dropped = set(addresses)
        self.network.filter([f"ip saddr {address} drop" for address in self.dropped])

    def copy_disk(self, label):
        with self.at_a_standstill():
            return shutil.copytree(self.disk, f"{self.disk}.{label}", ignore=shutil.ignore_patterns("logs", "*.tmp"))

    def replace_disk(self, copy=None):
        """While it is down: puts a copy, or nothing, in place of its disk. The logs are kept beside it."""
        shutil.move(self.disk / "logs", f"{self.disk}.logs-until-{time.monotonic():.1f}")
        shutil.rmtree(self.disk)
        if copy:
            shutil.copytree(copy, self.disk)

    def logged(self, role):
        return "".join(path.read_text() for path in self.disk.glob(f"logs/{role}-*.log"))


def crash_together(machines):
    """All freeze before the first dies, so that none can react to another's death."""
    send([pid for machine in machines for pid in machine.network.pids()], signal.SIGSTOP)
    for machine in machines:
        machine.crash()


@contextlib.contextmanager
def down_together(machines):
    crash_together(machines)
    yield
    for machine in machines:
        machine.start()


@contextlib.contextmanager
def cut(side, other_side, one_way=False):
    """Drops what `side` sends to `other_side`, and unless one_way, the reverse. Clients still reach everybody."""
    before = {machine: machine.dropped for machine in (*side, *other_side)}
    for senders, receivers in [(side, other_side)] + ([] if one_way else [(other_side, side)]):
        for receiver in receivers:
            receiver.drop_from(receiver.dropped | {sender.address for sender in senders})
    yield
    for machine, dropped in before.items():
        machine.drop_from(dropped)
