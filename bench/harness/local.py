"""A cluster on this machine, run by `tickgrid up`."""

import json
import os
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from .gateway import Gateway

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


def kill_with_children(supervisor, folder):
    """Kills `up` or `node` and all that it started, giving none of them the chance to react."""
    if supervisor.poll() is not None:
        return
    supervisor.send_signal(signal.SIGSTOP)
    for process in listed_processes(folder):
        with suppress(ProcessLookupError):
            os.kill(process["pid"], signal.SIGKILL)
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
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=self.gateway.patience_s)

    def crash(self):
        kill_with_children(self.up, self.run_dir)

    def stop(self):
        self.up.terminate()
        try:
            self.up.wait(60)
        except subprocess.TimeoutExpired:
            self.crash()
            raise


def victim(cluster, role):
    """The process of a role whose loss matters most: for coordinators, the leader."""
    candidates = cluster.processes(role)
    if role != "coordinator":
        return candidates[len(candidates) // 2]
    leader = cluster.gateway.status()["leader"]
    return next(process for process in candidates if str(process["id"]) == str(leader))
