"""Imposes a fault on this machine. Those of the network need root, and touch no traffic within the machine."""

import os
import signal
import subprocess
import sys
import threading
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Optional

from ..faults import Fault
from ..local import frozen, send_signal
from ..network import BUCKET
from .children import die_with_parent
from .plan import PORTS_USED, Plan

# The programs that each kind needs, which `prepare` brings along.
TOOLS = {"destroy": ["nft"], "drop_outgoing": ["nft"], "cut_off": ["nft"], "cap": ["ip", "tc"]}


class CannotImpose(Exception):
    pass


class Victim:
    def __init__(self, plan: Plan, interface: Optional[str], pids: Callable[[], list[int]]) -> None:
        """`interface` leads to the other machines, and `pids` gives those of the node and its roles, in that order."""
        self._tools, self._interface, self._pids = plan.folder / "programs/tools", interface, pids
        self._ports = f"{plan.base_port}-{plan.base_port + PORTS_USED - 1}"
        self._over = threading.Event()
        self._threads: list[threading.Thread] = []
        self.notes: list[str] = []

    def rehearse(self, faults: Iterable[Fault]) -> None:
        """Raises CannotImpose if a fault of the network would fail, while that does not yet cost a whole run."""
        for fault in {fault.kind: fault for fault in faults if fault.kind in TOOLS.keys() - {"destroy"}}.values():
            with self._imposed(fault):
                pass

    def suffer(self, fault: Fault, on_failure: Callable[[str], object]) -> None:
        """Returns at once. The fault lasts for its time, or until close()."""

        def last() -> None:
            try:
                with self._imposed(fault):
                    self._over.wait(fault.for_s)
            except CannotImpose as error:
                on_failure(str(error))

        self._threads.append(threading.Thread(target=last))
        self._threads[-1].start()

    def close(self) -> None:
        self._over.set()
        for thread in self._threads:
            thread.join()

    @contextmanager
    def _imposed(self, fault: Fault) -> Iterator[None]:
        with ExitStack() as stack:
            if fault.kind == "kill":
                send_signal(self._pids()[1:], signal.SIGKILL)
            elif fault.kind in ("freeze", "destroy"):
                stack.enter_context(frozen(self._pids()))
            elif fault.kind == "drop_outgoing":
                stack.enter_context(self._dropping("output"))
            elif fault.kind == "cut_off":
                stack.enter_context(self._dropping("input", "output"))
            elif fault.kind == "cap":
                assert fault.mbit
                stack.enter_context(self._capped(fault.mbit))
            elif fault.kind == "steal":
                stack.enter_context(busy_processes(fault.rivals()))
            if fault.kind == "destroy":
                try:
                    stack.enter_context(self._dropping("input", "output"))
                except CannotImpose as error:
                    self.notes.append(f"its processes were stopped, but its kernel still acknowledged packets: {error}")
            yield

    @contextmanager
    def _dropping(self, *hooks: str) -> Iterator[None]:
        """Only the cluster's ports are affected, so this tool and its operator still reach the machine."""
        table, chains = f"inet tickgrid_{uuid.uuid4().hex}", []
        for hook in hooks:
            device = f'{hook[0]}ifname "{self._interface}"'
            rules = "".join(f"{device} tcp {port} {self._ports} drop\n" for port in ("sport", "dport"))
            chains.append(f"chain only_{hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n")
        with self._changed("nft", f"table {table} {{\n{''.join(chains)}}}", f"delete table {table}"):
            yield

    @contextmanager
    def _capped(self, mbit: float) -> Iterator[None]:
        """Only packets that leave a device can be queued, so those that arrive are passed through a device of our own."""
        link, relay, bucket = self._interface, "tickgrid-in", f"root tbf rate {mbit:g}mbit {BUCKET}"
        redirect = f"filter add dev {link} parent ffff: u32 match u32 0 0 action mirred egress redirect dev {relay}"
        changes = [
            ("ip", f"link add name {relay} up mtu 65535 type ifb", f"link delete {relay}"),
            ("tc", f"qdisc add dev {relay} {bucket}", ""),
            ("tc", f"qdisc add dev {link} {bucket}", f"qdisc delete dev {link} root"),
            ("tc", f"qdisc add dev {link} ingress", f"qdisc delete dev {link} ingress"),
            ("tc", redirect, ""),
        ]
        with ExitStack() as stack:
            for change in changes:
                stack.enter_context(self._changed(*change))
            yield

    @contextmanager
    def _changed(self, tool: str, script: str, undoing: str) -> Iterator[None]:
        if self._interface in ("lo", None):
            raise CannotImpose("the machine has no network interface of its own")
        self._run(tool, script)
        try:
            yield
        finally:
            self._run(tool, undoing)

    def _run(self, tool: str, script: str) -> None:
        command = [str(self._tools / tool), "-f" if tool == "nft" else "-batch", "-"]
        environment = {"LD_LIBRARY_PATH": str(self._tools)}
        try:
            done = subprocess.run(command, input=script + "\n", text=True, capture_output=True, env=environment)
        except OSError as error:
            raise CannotImpose(f"{tool} cannot be run; install it where `prepare` runs: {error}") from None
        if done.returncode:
            raise CannotImpose(f"{tool} fails, and needs root and the kernel's support: {done.stderr.strip()}")


@contextmanager
def busy_processes(on_each_core: int) -> Iterator[None]:
    """The scheduler shares each core equally between a stepping thread and the busy processes that are bound to it."""
    busy = []
    try:
        for core in list(os.sched_getaffinity(os.getpid())) * on_each_core:
            busy.append(subprocess.Popen([sys.executable, "-Sc", "while True: pass"], preexec_fn=die_with_parent))
            with suppress(ProcessLookupError):
                os.sched_setaffinity(busy[-1].pid, {core})
        yield
    finally:
        for process in busy:
            process.kill()
        for process in busy:
            process.wait()
