"""A cluster on this machine whose workers are each behind a slow link."""

import subprocess
from pathlib import Path

from .gateway import Gateway
from .local import TIED_TO_US, kill_with_children, listed_processes

SERVICE_MACHINES = 3


class CappedCluster:
    """A `tickgrid node` on each machine of `network`: three on free links for the other roles, and one for each worker."""

    def __init__(self, network, link_mbit, scenario, workers, folder, options, program):
        self._folder = Path(folder)
        services = [network.add_machine() for _ in range(SERVICE_MACHINES)]
        working = [network.add_machine(link_mbit) for _ in range(workers)]
        self.gateway = Gateway(f"http://{services[0].address}:8700")

        init = [program, "init", scenario, "--dir", self._folder / "cluster", "--insecure", "--workers-per-machine", 1]
        for option, default_of_up in {"--replicas": "1", "--recovery": "rollback"}.items():  # It stands in for `up`.
            if not any(str(word).startswith(option) for word in options):
                init += [option, default_of_up]
        for option, machines in {
            "--machines": services + working,
            "--no-workers": services,
            "--no-store": working,
        }.items():
            init += [option, ",".join(machine.address for machine in machines)]
        subprocess.run([str(word) for word in [*init, *options]], check=True, stdout=subprocess.DEVNULL)
        self._nodes = {machine.address: self._start(machine, program) for machine in services + working}

    def _start(self, machine, program):
        data = self._folder / machine.address
        command = [program, "node", self._folder / "cluster", "--name", machine.address, "--data", data, "--stay"]
        with open(f"{data}.log", "wb") as log:
            return subprocess.Popen([*machine.prefix, *TIED_TO_US, *command], stdout=log, stderr=log)

    def check(self):
        for name, node in self._nodes.items():
            if node.poll():
                raise RuntimeError(
                    f"{name} exited with {node.returncode}: {(self._folder / f'{name}.log').read_text()}"
                )

    def processes(self, role=None):
        return [process for name in self._nodes for process in listed_processes(self._folder / name, role)]

    def stop(self):
        for name, node in self._nodes.items():
            kill_with_children(node, self._folder / name)
