"""The machines of one run, as the rules for victims see them."""

import ssl
import time
from typing import Optional

from ..documents import Document
from ..faults import Fault, Site
from ..gateway import leads_etcd
from .barrier import Barrier
from .plan import Plan

ETCD_CLIENT_PORT_OFFSET = 4


class SeriesSite(Site):
    def __init__(self, plan: Plan, number: int, barrier: Barrier) -> None:
        self._plan, self._number, self._barrier = plan, number, barrier
        self.worker_machines = plan.run(number).machines
        self.gateways = plan.machines_with(number, "gateways")
        self._zones = {host: zone for zone, hosts in plan.zones(number).items() for host in hosts}
        credentials = plan.cluster_folder(number) / "credentials"
        self._tls = ssl.create_default_context(cafile=credentials / "authority.pem")
        self._tls.load_cert_chain(credentials / "member.pem", credentials / "member.key")

    def machine_of(self, worker: Document) -> str:
        return worker["machine"]

    def zone_of(self, machine: str) -> Optional[str]:
        return self._zones.get(machine)

    def machine_at(self, place: int) -> str:
        return self._plan.hosts[place]

    def coordinator(self, number: int) -> str:
        return self._plan.machines_with(self._number, "coordinators")[number]

    def etcd_leader(self, struck: set[str]) -> Optional[str]:
        port = self._plan.base_port + ETCD_CLIENT_PORT_OFFSET
        members = (host for host in self._plan.machines_with(self._number, "etcd") if host not in struck)
        return next((host for host in members if leads_etcd(f"{host}:{port}", self._tls)), None)

    def inject(self, fault: Fault, machines: list[str]) -> None:
        place = self._plan.run(self._number).all_faults().index(fault)
        self._barrier.say(map(self._plan.hosts.index, machines), "fault", fault=place)
        print(f"run {self._number}: Unix time {time.time():.3f}: {fault.describe()}: {' '.join(machines)}", flush=True)
