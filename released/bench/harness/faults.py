"""The faults of a run: when each is due, and which machines it affects. bench/README.md describes the keys."""

import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Optional, Union

from .documents import Document
from .gateway import UNREACHABLE, Gateways

KINDS = ("kill", "freeze", "destroy", "drop_outgoing", "cut_off", "cap", "steal", "outside")
RULES = ("worker", "zone", "pair", "leader", "etcd_leader", "gateway")
LOOK_EVERY_S = 0.01
RETRY_AFTER_S = 0.1


@dataclass
class Fault:
    kind: str
    victims: Union[str, int] = "worker"  # a rule, or a place among the hosts
    count: Optional[int] = None
    tick: Optional[int] = None
    after_s: Optional[float] = None  # from the start of the run, in place of a tick
    during_move: bool = False
    for_s: Optional[float] = None  # by default it lasts to the end of the run
    mbit: Optional[float] = None
    processor_share: Optional[float] = None

    def check(self, ticks: int) -> None:
        if self.kind not in KINDS:
            raise ValueError(f"a fault's kind must be one of {', '.join(KINDS)}")
        if not isinstance(self.victims, int) and self.victims not in RULES:
            raise ValueError(f"a fault's victims must be a machine's place, or one of {', '.join(RULES)}")
        if self.count is not None and (self.victims not in ("worker", "zone") or self.count < 1):
            raise ValueError("count must be positive, and goes only with the victims worker and zone")
        if (self.tick is None) == (self.after_s is None) or not 0 <= (self.tick or 0) < ticks - 1:
            raise ValueError(f"a fault needs either a tick below {ticks - 1}, or after_s")
        if self.for_s is not None and self.kind in ("kill", "destroy"):
            raise ValueError(f"{self.kind} cannot be undone, so it takes no for_s")
        if (self.kind == "cap") != bool(self.mbit) or (self.kind == "steal") != bool(self.processor_share):
            raise ValueError("cap needs mbit, steal needs processor_share, and no other kind takes them")
        if self.processor_share and (self.rivals() < 1 or abs(self.processor_share * (self.rivals() + 1) - 1) > 0.02):
            raise ValueError("processor_share must be one over a whole number, such as 0.5 or 0.33")

    def rivals(self) -> int:
        """How many busy processes on each core leave the others `processor_share` of it."""
        assert self.processor_share
        return round(1 / self.processor_share) - 1

    def is_due(self, ticks: list[Document], elapsed_s: float) -> bool:
        """`ticks` are the records so far, from tick 0."""
        has_come = elapsed_s >= (self.after_s or 0) if self.tick is None else len(ticks) > self.tick
        return has_come and (not self.during_move or bool(ticks and ticks[-1]["moved_bytes"]))

    def describe(self) -> str:
        words = [self.kind, str(self.victims)] + [f"x{self.count}"] * bool(self.count)
        words += [f"at {self.mbit:g} Mbit/s"] if self.mbit else []
        words += [f"to {self.processor_share:g} of each core"] if self.processor_share else []
        words += [f"for {self.for_s:g} s"] if self.for_s else []
        return " ".join(words + ["during a move"] * self.during_move)


class Site:
    """A cluster's machines, as the rules for victims see them. A local cluster counts each process as one."""

    worker_machines = 0
    gateways: Sequence[str] = ()

    def machine_of(self, worker: Document) -> str:
        """`worker` is an entry of the status."""
        raise NotImplementedError

    def zone_of(self, machine: str) -> Optional[str]:
        return None

    def machine_at(self, place: int) -> str:
        raise NotImplementedError

    def coordinator(self, number: int) -> str:
        raise NotImplementedError

    def etcd_leader(self, struck: set[str]) -> Optional[str]:
        """The machine, or None. Those that are `struck` would not answer."""
        raise NotImplementedError

    def inject(self, fault: Fault, machines: list[str]) -> None:
        raise NotImplementedError


def replicas_by_shard(status: Document, site: Site) -> dict[int, set[str]]:
    shards = defaultdict(set)
    for worker in status["workers"]:
        if not worker["spare"]:
            shards[worker.get("shard", worker["id"])].add(site.machine_of(worker))
    return shards


def worker_machines(
    status: Document, site: Site, struck: set[str], count: int, may_take: Callable[[str], bool] = lambda machine: True
) -> list[str]:
    """Up to `count` machines, the fullest first. With two replicas, they leave every shard one that is not struck."""
    cells: Counter[str] = Counter()
    for worker in status["workers"]:
        cells[site.machine_of(worker)] += worker["cells"]
    shards = replicas_by_shard(status, site).values() if status.get("replicas", 1) > 1 else ()
    chosen: list[str] = []
    for machine, _ in cells.most_common():
        lost = {*struck, *chosen, machine}
        takes_last_replica = any(machine in replicas and replicas <= lost for replicas in shards)
        if len(chosen) < count and machine not in struck and may_take(machine) and not takes_last_replica:
            chosen.append(machine)
    return chosen


def choose(fault: Fault, status: Document, site: Site, struck: set[str]) -> Optional[list[str]]:
    """The victims, or None if the rule cannot be met just now. `struck` holds those that faults still afflict."""
    rule, count = fault.victims, fault.count or 1
    if rule == "worker":
        chosen = worker_machines(status, site, struck, count)
    elif rule == "zone":
        count = fault.count or math.ceil(site.worker_machines / 10)
        zones = sorted({site.zone_of(site.machine_of(worker)) for worker in status["workers"]}, key=str)
        options = [worker_machines(status, site, struck, count, lambda it: site.zone_of(it) == zone) for zone in zones]
        working = set().union(*replicas_by_shard(status, site).values())
        chosen = max(options, key=lambda machines: (len(machines), len(working.intersection(machines))), default=[])
    elif rule == "pair":
        pairs = (pair for pair in replicas_by_shard(status, site).values() if len(pair - struck) == 2)
        chosen, count = sorted(next(pairs, [])), 2
    elif rule == "leader":
        chosen = [] if status["leader"] is None else list({site.coordinator(status["leader"])} - struck)
    elif rule == "etcd_leader":
        chosen = list(filter(None, [site.etcd_leader(struck)]))
    elif rule == "gateway":
        chosen = [machine for machine in site.gateways if machine not in struck][:1]
    else:
        chosen = [site.machine_at(int(rule))]
    return chosen if len(chosen) == count else None


class FaultInjector:
    """Injects each fault as soon as it is due and its rule can be met."""

    def __init__(self, faults: Iterable[Fault], site: Site, gateways: Gateways, ticks: list[Document]) -> None:
        """`ticks` is the list to which the timing client appends."""
        self._site, self._gateways, self._ticks = site, gateways, ticks
        self._afflicted_until: dict[str, float] = {}
        self.waiting = list(faults)
        self.struck: list[Document] = []

    def run(self, over: threading.Event) -> None:
        began = time.monotonic()
        while self.waiting and not over.wait(LOOK_EVERY_S):
            if due := [fault for fault in self.waiting if fault.is_due(self._ticks, time.monotonic() - began)]:
                with suppress(*UNREACHABLE):
                    self._inject_together(due)
                over.wait(RETRY_AFTER_S)

    def _inject_together(self, faults: list[Fault]) -> None:
        """All victims are chosen before any fault is injected, since asking takes time and the cluster would react."""
        status = self._gateways.live(timeout_s=1).status()
        struck = {machine for machine, until_s in self._afflicted_until.items() if until_s > time.monotonic()}
        chosen: list[tuple[Fault, list[str]]] = []
        for fault in faults:
            # These two rules leave no choice, so they may name a machine that another fault has just taken.
            taken = set() if fault.victims in ("leader", "etcd_leader") else {it for _, some in chosen for it in some}
            if victims := choose(fault, status, self._site, struck | taken):
                chosen.append((fault, victims))
        for fault, victims in chosen:
            self.struck.append({"what": fault.describe(), "victims": victims, "unix_s": round(time.time(), 3)})
            self._site.inject(fault, victims)
            self.waiting.remove(fault)
            lasts_s = 0 if fault.kind == "kill" else fault.for_s or math.inf
            self._afflicted_until.update(dict.fromkeys(victims, time.monotonic() + lasts_s))
