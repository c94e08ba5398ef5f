"""What `prepare` decides and every machine reads, and the files in which the machines leave their results."""

import gzip
import json
import re
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Optional

from ..faults import Fault
from ..gateway import Gateway, Gateways

# Worker 17003 is the fourth on machine 17, where the first head is machine 0.
WORKER_IDS_PER_MACHINE = 1000
# The cluster's ports begin at the base port. The machines keep in step on the one after them.
PORTS_USED = 2000


@dataclass
class Run:
    """The keys of a run in a series file. In a Plan, the paths are relative to its folder."""

    name: str
    program: str
    scenario: str
    golden: str
    ticks: int
    machines: int  # that run workers
    tick_ms: int = 0
    init: list = field(default_factory=list)
    window: Optional[list] = None
    reach: Optional[int] = None
    limit_s: float = 300
    timeout_s: float = 90
    env: dict = field(default_factory=dict)
    forecasters: bool = False
    gateways: int = 2
    replicas: Optional[int] = None
    zones: int = 0
    cell_bytes: int = 8
    input_every_s: Optional[float] = None
    input: Optional[dict] = None
    faults: list = field(default_factory=list)  # each has the fields of a Fault
    machines_may_vanish: bool = False

    def all_faults(self):
        return [Fault(**keys) for keys in self.faults]


@dataclass
class Plan:
    folder: Path
    identity: str  # random, so that a machine with another copy of the folder is noticed
    hosts: list  # the timing client, the other clients, the heads, the worker machines
    clients: int
    heads: int
    base_port: int
    runs: list

    def numbers(self):
        return range(1, len(self.runs) + 1)

    def run(self, number):
        return self.runs[number - 1]

    def cluster_folder(self, number):
        return self.folder / "runs" / str(number)

    def scenario_file(self, number):
        """The copy from which the forecasters choose where to look."""
        return self.cluster_folder(number) / "forecasters.toml"

    def gateway(self, number, head=0, right="read"):
        """The run's gateways are on its first heads."""
        credentials = self.cluster_folder(number) / "credentials"
        url = f"https://{self.hosts[self.clients + head]}:{self.base_port}"
        token = (credentials / f"{right}.token").read_text().strip()
        return Gateway(url, str(credentials / "authority.pem"), token, self.run(number).timeout_s)

    def gateways(self, number, right="read"):
        return Gateways(self.gateway(number, head, right) for head in range(self.run(number).gateways))

    def machines_with(self, number, role):
        """`role` is a list in the run's cluster file, which `init` writes on one line."""
        text = (self.cluster_folder(number) / "cluster.toml").read_text()
        return json.loads(re.search(rf"^{role} = (.*)", text, re.M)[1])

    def zones(self, number):
        """Each zone's hosts. The heads and the worker machines are dealt out in turn."""
        count, members = self.run(number).zones, [self.hosts[index] for index in self.members(number)]
        return {f"zone-{zone}": members[zone::count] for zone in range(count)}

    def role(self, index):
        return "client" if index < self.clients else "head" if index < self.clients + self.heads else "worker"

    def members(self, number):
        """The indices of the run's heads and worker machines."""
        return range(self.clients, self.clients + self.heads + self.run(number).machines)

    def taking_part(self, number):
        """The members, and the clients that make queries if the run has any."""
        return range(1 if self.run(number).forecasters else self.clients, self.members(number).stop)

    def write(self):
        contents = asdict(self)
        del contents["folder"]
        (self.folder / "plan.json").write_text(json.dumps(contents, indent=1))

    @staticmethod
    def read(folder):
        contents = json.loads((folder / "plan.json").read_text())
        return Plan(folder.resolve(), **{**contents, "runs": [Run(**run) for run in contents["runs"]]})


def write_result(out, attempt, host, result):
    """`attempt` names one execution of one run, and sorts by time. The file appears whole or not at all."""
    out.mkdir(parents=True, exist_ok=True)
    partial = out / f"{attempt}-{host}.partial"
    text = json.dumps({"attempt": attempt, "host": host, **result}, separators=(",", ":"))
    partial.write_bytes(gzip.compress(text.encode()))
    partial.rename(partial.with_suffix(".json.gz"))


def read_results(folders):
    """By attempt, in the order of time, and then by host. A file that was fetched twice counts once."""
    attempts = {}
    for path in (path for folder in folders for path in folder.rglob("*-run*.json.gz")):
        result = json.loads(gzip.decompress(path.read_bytes()))
        attempts.setdefault(result["attempt"], {})[result["host"]] = result
    return dict(sorted(attempts.items()))
