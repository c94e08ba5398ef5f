"""Several machines on this one: a `tickgrid node` for each, on loopback addresses of their own."""

import os
import subprocess
from pathlib import Path

from cluster import TIMEOUT_S, Cluster, eventually, flags, is_held, processes_in, tickgrid
from harness.gateway import Gateway
from harness.local import TICKGRID

BASE_PORT = 11700


def machine_name(number):
    pid = os.getpid()
    return f"127.{128 + (pid >> 8) % 127}.{pid & 255}.{number + 1}"


class Machines:
    stream = Cluster.stream
    await_status = Cluster.await_status
    await_tick = Cluster.await_tick
    await_workers = Cluster.await_workers
    vouch_for_log = Cluster.vouch_for_log

    def __init__(self, scenario, count, folder, **options):
        self.folder, self.cluster, self.nodes = folder, folder / "cluster", {}
        self.count = count
        names = ",".join(map(machine_name, range(count)))
        options = {"machines": names, "base_port": BASE_PORT, "workers_per_machine": 1, "replicas": 1} | options
        # One gateway, unless a test names others, or asks with None for those that `init` chooses.
        options.setdefault("gateways", machine_name(0))
        options = {name: value for name, value in options.items() if value is not None}
        result = tickgrid("init", scenario, "--dir", self.cluster, *flags(**options))
        assert result.returncode == 0, result.stderr
        self.address = f"{machine_name(0)}:{BASE_PORT}"
        self.credentials = self.cluster / "credentials"
        if options.get("insecure"):
            self.gateway = Gateway(f"http://{self.address}", timeout_s=TIMEOUT_S)
        else:
            authority = str(self.credentials / "authority.pem")
            self.gateway = Gateway(f"https://{self.address}", authority, self.token("operator"), TIMEOUT_S)

    def token(self, kind):
        return (self.credentials / f"{kind}.token").read_text().strip()

    def data(self, number):
        return self.folder / f"data-{number}"

    def start(self, *numbers, program=TICKGRID, **options):
        for number in numbers:
            words = ["node", self.cluster, *flags(name=machine_name(number), data=self.data(number), **options)]
            with open(self.folder / f"node-{number}.log", "ab") as log:
                self.nodes[number] = subprocess.Popen(
                    [program, *map(str, words)],
                    stdout=log,
                    stderr=log,
                    env=os.environ | {"TICKGRID_TEST": str(self.folder)},
                )

    def said(self, number):
        return (self.folder / f"node-{number}.log").read_text()

    def order(self, command, *words):
        result = tickgrid(command, "--cluster", self.cluster, *words)
        assert result.returncode == 0, result.stderr + result.stdout
        return result.stdout

    def check(self):
        for number, node in self.nodes.items():
            assert node.poll() in (None, 0), self.said(number)

    def await_exit(self, *numbers):
        for number in numbers or list(self.nodes):
            assert self.nodes[number].wait(TIMEOUT_S) == 0, self.said(number)
            del self.nodes[number]

    def forget_disks(self, *numbers):
        """As a reboot does."""
        for number in numbers or range(self.count):
            for suffix in "", ".published":
                for memory in Path("/dev/shm").glob(f"tickgrid-*-{machine_name(number)}{suffix}"):
                    memory.unlink(missing_ok=True)

    def kill(self, *numbers):
        """Returns once their roles have gone too, which hold the folder's lock."""
        numbers = numbers or list(self.nodes)
        for number in numbers:
            self.nodes[number].kill()
        for number in numbers:
            self.nodes.pop(number).wait()
            eventually("its roles to go", lambda: not is_held(self.data(number) / "lock"))

    def crash(self):
        self.kill()
        eventually("the roles to go with their nodes", lambda: not processes_in(self.folder))
        # A killed process is no longer listed, but keeps its folder's lock while a thread of it waits for the disk.
        eventually("their folders to be free", lambda: not any(map(is_held, self.folder.glob("data-*/lock"))))
