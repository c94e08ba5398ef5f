"""A cluster of many machines on this one. Each is a `tickgrid node` with a loopback address of its own."""

import http.client
import math
import os
import signal
import subprocess
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from .documents import Document
from .gateway import Gateway
from .local import TICKGRID, TIED_TO_US, listed_processes, send_signal

# These machines run etcd, the coordinators and the gateways, and neither a worker nor a store.
HEADS = 3


def metrics_of(process: Document) -> dict[str, float]:
    """The process's metrics, by their names and labels."""
    with closing(http.client.HTTPConnection(process["metrics"], timeout=30)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[:1].isalpha())}


class LoopbackCluster:
    """Make it inside a network of its own, because it uses fixed ports and may take all the others."""

    def __init__(
        self, scenario: Path, machines: int, folder: Path, options: Iterable[object] = (), program: str = TICKGRID
    ) -> None:
        self._program = program
        self._folder = Path(folder)
        self._names = [f"127.1.{number // 250}.{1 + number % 250}" for number in range(HEADS + machines)]
        self._nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.heads = self._names[:HEADS]
        heads = ",".join(self.heads)
        layout = ["--machines", ",".join(self._names), "--no-workers", heads, "--no-store", heads]
        command = [program, "init", scenario, "--dir", self._folder / "cluster", *layout, *options]
        subprocess.run([str(word) for word in command], check=True, stdout=subprocess.DEVNULL)
        secrets = self._folder / "cluster/credentials"
        self.gateway = (
            Gateway(
                f"https://{self._names[0]}:8700",
                str(secrets / "authority.pem"),
                (secrets / "operator.token").read_text().strip(),
            )
            if secrets.exists()
            else Gateway(f"http://{self._names[0]}:8700")
        )

    def start(self) -> None:
        """Each machine is bound to one core. The heads share a sixth of the cores, which the others leave alone."""
        cores = sorted(os.sched_getaffinity(0))
        for_heads, for_others = cores[: math.ceil(len(cores) / 6)], cores[len(cores) // 6 + 1 :] or cores
        with open(self._folder / "output", "ab") as output:
            for number, name in enumerate(self._names):
                own = for_heads if number < HEADS else [for_others[number % len(for_others)]]
                bound = ["taskset", "--cpu-list", ",".join(map(str, own))]
                node = [self._program, "node", self._folder / "cluster", "--name", name, "--data", self._folder / name]
                # Linux shares a busy core among sessions, so in ours a head would get only a thousandth of our share.
                self._nodes[name] = subprocess.Popen(
                    [*TIED_TO_US, *bound, *map(str, node)],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    start_new_session=number < HEADS,
                )

    def processes(self, role: str) -> list[Document]:
        return [process for name in self._nodes for process in listed_processes(self._folder / name, role)]

    def pids(self) -> dict[str, list[int]]:
        """Of each machine's node and roles."""
        return {
            name: [node.pid, *(process["pid"] for process in listed_processes(self._folder / name))]
            for name, node in self._nodes.items()
        }

    def destroy(self, names: list[str]) -> None:
        """Kills the machines' processes. All are frozen first, so that none reacts to the loss of the others."""
        nodes = [self._nodes.pop(name) for name in names]
        send_signal([node.pid for node in nodes], signal.SIGSTOP)
        pids = [process["pid"] for name in names for process in listed_processes(self._folder / name)]
        send_signal(pids, signal.SIGSTOP)
        send_signal([*pids, *(node.pid for node in nodes)], signal.SIGKILL)
        for node in nodes:
            node.wait()

    def close(self) -> None:
        self.destroy(list(self._nodes))
