"""A cluster on this machine, run by `tickgrid up`."""

import json
import os
import signal
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .faults import Site
from .gateway import Gateway, leads_etcd

ROOT = Path(__file__).resolve().parents[2]
TICKGRID = os.environ.get("TICKGRID", str(ROOT / "build/bin/tickgrid"))
# Put before a command, so that no cluster outlives a benchmark or a test that was itself killed.
TIED_TO_US = ["setpriv", "--pdeathsig", "KILL"]


def private_address():
    """A free port on a loopback address of this process's own, where nobody will take it before the gateway does."""
    pid = os.getpid()
    with socket.socket() as probe:
        probe.bind((f"127.{64 + (pid >> 16)}.{pid >> 8 & 255}.{pid & 255}", 0))
        return "%s:%d" % probe.getsockname()


def listed_processes(folder, role=None):
    try:
        listed = json.loads((folder / "processes.json").read_text())
    except FileNotFoundError:
        return []
    return [process for process in listed if role in (None, process["role"])]


def send_signal(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


@contextmanager
def frozen(pids):
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def kill_with_children(supervisor, folder):
    """Kills `up` or `node` and all that it started, giving none of them the chance to react."""
    if supervisor.poll() is not None:
        return
    supervisor.send_signal(signal.SIGSTOP)
    send_signal([process["pid"] for process in listed_processes(folder)], signal.SIGKILL)
    supervisor.kill()
    supervisor.wait()


class LocalCluster:
    """Keeps the run in `folder`/run, and what `up` prints beside it."""

    def __init__(self, scenario, workers, folder, options=(), program=TICKGRID, environment=None):
        self.program = program
        self.folder = Path(folder)
        self.run_dir = self.folder / "run"
        self.folder.mkdir(parents=True, exist_ok=True)
        listen = private_address()
        self.gateway = Gateway(f"http://{listen}")
        sizing = ["--workers", workers] if workers is not None else []
        command = [program, "up", scenario, *sizing, "--dir", self.run_dir, "--listen", listen, *options]
        with open(self.folder / "stdout", "wb") as stdout, open(self.folder / "stderr", "wb") as stderr:
            self.up = subprocess.Popen(
                [*TIED_TO_US, *map(str, command)],
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                env={**os.environ, **(environment or {})},
            )

    def check(self):
        if self.up.poll() is not None:
            raise RuntimeError(f"up exited with {self.up.returncode}: {self.complaints()[-2000:]}")

    def complaints(self):
        return (self.folder / "stderr").read_text(errors="replace")

    def processes(self, role=None):
        return listed_processes(self.run_dir, role)

    def scale(self, workers):
        command = [self.program, "scale", "--dir", self.run_dir, "--workers", str(workers)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=self.gateway.timeout_s)

    def crash(self):
        kill_with_children(self.up, self.run_dir)

    def stop(self):
        self.up.terminate()
        try:
            self.up.wait(60)
        except subprocess.TimeoutExpired:
            self.crash()
            raise


class LocalSite(Site):
    """Each process counts as a machine, with a name such as worker-3. What is frozen thaws in close() at the latest."""

    KINDS = ("kill", "freeze")
    RULES = ("worker", "pair", "leader", "etcd_leader", "gateway")

    def __init__(self, cluster):
        self._cluster = cluster
        self._thaws = []

    @property
    def gateways(self):
        return list(self._named("gateway"))

    def machine_of(self, worker):
        return f"worker-{worker['id']}"

    def coordinator(self, number):
        return f"coordinator-{number}"

    def etcd_leader(self, struck):
        members = self._named("etcd").items()
        return next((name for name, member in members if name not in struck and leads_etcd(member["metrics"])), None)

    def inject(self, fault, machines):
        pids = [process["pid"] for name, process in self._named().items() if name in machines]
        if fault.kind == "kill":
            return send_signal(pids, signal.SIGKILL)
        self._thaws.append(ExitStack())
        self._thaws[-1].enter_context(frozen(pids))
        if fault.for_s:
            timer = threading.Timer(fault.for_s, self._thaws[-1].close)
            timer.daemon = True
            timer.start()

    def close(self):
        for thaw in self._thaws:
            thaw.close()

    def _named(self, role=None):
        return {f"{process['role']}-{process['id']}": process for process in self._cluster.processes(role)}


def victim(cluster, role):
    """The process of a role whose loss matters most: for coordinators, the leader."""
    candidates = cluster.processes(role)
    if role != "coordinator":
        return candidates[len(candidates) // 2]
    deadline = time.monotonic() + cluster.gateway.timeout_s
    while (leader := cluster.gateway.status()["leader"]) is None and time.monotonic() < deadline:
        time.sleep(0.02)
    return next(process for process in candidates if str(process["id"]) == str(leader))
