"""The part of every machine but the first: it runs a node or forecasters, measures, and leaves nothing behind."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path

from ..gateway import UNREACHABLE
from ..local import kill_with_children, listed_processes
from .barrier import LOST, Connection
from .children import adopt_orphans, die_with_parent
from .critical_path import traced_ticks
from .impose import CannotImpose, Victim
from .meter import Meter, interface_towards
from .phases import moments
from .plan import PORTS_USED, write_result

LOG_BYTES_KEPT = 8192
COORDINATOR_LOG_BYTES_KEPT = 256 * 1024
LONGEST_LAST_LOOK_S = 300


def start_node(plan, number, name, scratch):
    program, cluster = plan.folder / plan.run(number).program, plan.cluster_folder(number)
    variables = {key: str(value) for key, value in plan.run(number).env.items()}
    with open(scratch / "node.log", "wb") as log:
        return subprocess.Popen(
            [program, "node", cluster, "--name", name, "--data", scratch / "data", "--stay"],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={**os.environ, "TICKGRID_ETCD": str(plan.folder / "programs/etcd"), **variables},
            preexec_fn=die_with_parent,
        )


def end_node(node, cluster, name, scratch):
    """Nothing of a benchmark needs saving. When this returns, the roles' ports and memory are free."""
    kill_with_children(node, scratch / "data")
    # The roles die with their node, and this process inherits them.
    with suppress(ChildProcessError):
        while True:
            os.wait()
    # With this mark, a repetition of the run would take its empty data folders for a loss.
    (cluster / "begun").unlink(missing_ok=True)
    cluster_name = re.search(r'^name = "(.*)"', (cluster / "cluster.toml").read_text(), re.M)[1]
    for memory_of_disk in Path("/dev/shm").glob(f"tickgrid-{cluster_name}-{name}"):
        memory_of_disk.unlink()
    Path(f"/dev/shm/tickgrid-{cluster_name}-{name}.published").unlink(missing_ok=True)


def tail(log):
    return log.read_bytes()[-LOG_BYTES_KEPT:].decode(errors="replace")


def kept_of(log):
    """The end of a log. Of a coordinator's, all but the debug lines, or their beginning and end if that is too much."""
    if not log.name.startswith("coordinator-"):
        return tail(log)
    with open(log, errors="replace") as lines:
        text = "".join(line for line in lines if '"level":"debug"' not in line)
    half, excess = COORDINATOR_LOG_BYTES_KEPT // 2, len(text) - COORDINATOR_LOG_BYTES_KEPT
    return text if excess <= 0 else f"{text[:half]}\n[{excess} characters are left out]\n{text[-half:]}"


class NodePart:
    """What a head or a worker machine does in a run."""

    def __init__(self, plan, number, index, scratch):
        self._plan, self._number, self._index, self._scratch = plan, number, index, scratch
        self._node = start_node(plan, number, plan.hosts[index], scratch)
        self.kept = {}

    def pids(self):
        return [self._node.pid, *(process["pid"] for process in listed_processes(self._scratch / "data"))]

    def failure(self):
        if self._node.poll() is None:
            return None
        said = tail(self._scratch / "node.log").strip().rpartition("\n")[2]
        return f"node exited with {self._node.returncode}: {said}"

    def measure(self):
        """Returns what the timing client is to know."""
        if (head := self._index - self._plan.clients) < self._plan.run(self._number).gateways:
            with suppress(*UNREACHABLE):
                gateway = replace(self._plan.gateway(self._number, head), timeout_s=2)
                self.kept["gateway_metrics"] = gateway.request("GET", "/metrics").body.decode()
        return {}

    def close(self):
        scratch = self._scratch
        end_node(self._node, self._plan.cluster_folder(self._number), self._plan.hosts[self._index], scratch)
        self.kept["logs"] = {log.name: kept_of(log) for log in [scratch / "node.log", *scratch.glob("data/logs/*.log")]}
        self.kept["moments"] = moments(scratch / "data/logs")
        self.kept["traced_ticks"] = traced_ticks(scratch / "data/logs")


class ForecastersPart:
    """What a client other than the first does in a run, with the same methods."""

    def __init__(self, plan, number, index, scratch):
        from ..forecasters import Forecasters  # This alone needs Python 3.11.

        gateways = plan.gateways(number).each
        self._forecasters = Forecasters(gateways, plan.scenario_file(number), index - 1, plan.clients - 1)
        self.kept = {}

    def failure(self):
        return "a process of the forecasters exited" if self._forecasters.has_failed() else None

    def measure(self):
        # A process that is short of processor time takes seconds to get round its loop. The client waits for 45 s.
        return {"query_stats": self._forecasters.query_stats(wait_s=30)}

    def close(self):
        self._forecasters.kill()


def watch(part, meter, victim, connection, run, wait_s):
    """Measures until the client ends the run, and returns the message with which it did."""
    deadline = time.monotonic() + run.limit_s + wait_s
    reported = False
    while time.monotonic() < deadline:
        message = connection.receive(meter.until_next_s())
        if not message:
            meter.sample()
            if not reported and (reason := part.failure()):
                connection.send("failed", reason=reason)
                reported = True
        elif message["say"] == "fault":
            victim.suffer(run.all_faults()[message["fault"]], lambda reason: connection.send("failed", reason=reason))
        else:
            return message
    return LOST


def take_part(plan, index, start, connection, data, out, wait_s):
    """Returns the client's message that ended the run."""
    number, role = start["run"], plan.role(index)
    interface = interface_towards(plan.hosts[plan.clients + (index == plan.clients)])
    victim = Victim(plan, interface, lambda: part.pids())
    try:
        victim.rehearse(plan.run(number).all_faults() if role != "client" else ())
    except CannotImpose as error:
        connection.send("failed", reason=str(error))
    scratch = Path(tempfile.mkdtemp(prefix=f"run{number}-", dir=data))
    try:
        meter = Meter(scratch / "data", index)
        part = (ForecastersPart if role == "client" else NodePart)(plan, number, index, scratch)
        with closing(part), closing(victim):
            ending = watch(part, meter, victim, connection, plan.run(number), wait_s)
            connection.send("measuring")
            # No machine stops before all have measured, so the final counters show nothing of the cluster's end.
            answer = part.measure()
            meter.finish(plan.hosts)
            if ending["say"] == "measure":
                connection.send("measured", notes=victim.notes, **answer)
                ending = connection.receive(LONGEST_LAST_LOOK_S + wait_s) or LOST
        result = {
            "index": index,
            "role": role,
            "interface": interface,
            **meter.result(),
            **part.kept,
        }
        write_result(out, start["attempt"], plan.hosts[index], result)
        return ending
    finally:
        shutil.rmtree(scratch)


def follow(plan, index, data, out, wait_s, start_at):
    if not 0 < index < len(plan.hosts):
        sys.exit(f"--index must be below {len(plan.hosts)}, the number of hosts that the folder was prepared for")
    adopt_orphans()
    data.mkdir(parents=True, exist_ok=True)
    try:
        connection = Connection.dial((plan.hosts[0], plan.base_port + PORTS_USED), wait_s)
    except OSError as error:
        sys.exit(f"the timing client on {plan.hosts[0]} does not answer: {error}")
    connection.send("hello", identity=plan.identity, index=index)
    # This machine may have no part in any run, but it does not wait for ever for a client that has vanished.
    longest_silence_s = wait_s + sum(run.limit_s + wait_s for run in plan.runs)
    longest_silence_s += max([0, *(unix_s - time.time() for unix_s in start_at)])
    message = {"say": "stop"}
    # A machine that replaces a lost one in the middle of a run ignores the rest of that run.
    while message is not LOST and message["say"] != "end":
        connection.send("ready")
        message = connection.receive(longest_silence_s) or LOST
        if message["say"] == "start":
            message = take_part(plan, index, message, connection, data, out, wait_s)
    if message is LOST:
        sys.exit(f"the timing client on {plan.hosts[0]} is gone, or has a folder from another `prepare`")
    return 0
