"""A cluster on this machine whose working machines are each behind a slow link."""

import os
import subprocess
from pathlib import Path

from .gateway import Gateway
from .local import TIED_TO_US, kill_with_children, listed_processes

HEADS = 3
MOST_FULLY_LINKED = 100


class CappedCluster:
    """A `tickgrid node` on each machine of `network`, with TLS. Three heads are on free links. Each other machine has a
    worker and a store, as on real machines, so ticks and saves share its link. With `pin` it has one core, too.

    If `routed`, the cluster file is padded with machines that have no role, and the workers fill the first groups."""

    def __init__(self, network, link_mbit, pin, scenario, workers, folder, options, program, routed=False):
        self._folder = Path(folder)
        self._link_mbit = link_mbit
        heads = [network.add_machine() for _ in range(HEADS)]
        self.working = [network.add_machine(link_mbit) for _ in range(workers)]

        init = [program, "init", scenario, "--dir", self._folder / "cluster", "--workers-per-machine", 1]
        for option, default in {"--threads": 1, "--worker-memory": "2GiB"}.items():
            if not any(str(word).startswith(option) for word in options):
                init += [option, default]
        first, rest = ([machine.address for machine in machines] for machines in (heads, self.working))
        absent = [f"10.213.200.{1 + n}" for n in range(MOST_FULLY_LINKED + 1 - HEADS - workers if routed else 0)]
        for option, names in {
            "--machines": rest + first + absent if routed else first + rest,
            "--no-workers": first + absent,
            "--no-store": first + absent,
            "--etcd": first,
            "--coordinators": first[1:],
            "--gateways": first[:1],
        }.items():
            init += [option, ",".join(names)]
        subprocess.run([str(word) for word in [*init, *options]], check=True, stdout=subprocess.DEVNULL)
        credentials = self._folder / "cluster/credentials"
        token = (credentials / "operator.token").read_text().strip()
        self.gateway = Gateway(f"https://{heads[0].address}:8700", str(credentials / "authority.pem"), token)

        cores = sorted(os.sched_getaffinity(0))
        self._nodes = {machine.address: self._start(machine, [], program) for machine in heads}
        for number, machine in enumerate(self.working):
            pinning = ["taskset", "-c", str(cores[number % len(cores)])] if pin else []
            self._nodes[machine.address] = self._start(machine, pinning, program)

    def _start(self, machine, pinning, program):
        data = self._folder / machine.address
        command = [program, "node", self._folder / "cluster", "--name", machine.address, "--data", data, "--stay"]
        with open(f"{data}.log", "wb") as log:
            return subprocess.Popen([*pinning, *machine.prefix, *TIED_TO_US, *command], stdout=log, stderr=log)

    def links(self):
        """What each working machine has sent so far."""
        return {"mbit": self._link_mbit, "sent_bytes": [machine.sent_bytes() for machine in self.working]}

    def check(self):
        for name, node in self._nodes.items():
            if node.poll():
                raise RuntimeError(
                    f"{name} exited with {node.returncode}: {(self._folder / f'{name}.log').read_text()}"
                )

    def processes(self, role=None):
        return [process for name in self._nodes for process in listed_processes(self._folder / name, role)]

    def processes_of(self, machine):
        return [
            {"role": "node", "pid": self._nodes[machine.address].pid},
            *listed_processes(self._folder / machine.address),
        ]

    def stop(self):
        for name, node in self._nodes.items():
            kill_with_children(node, self._folder / name)
