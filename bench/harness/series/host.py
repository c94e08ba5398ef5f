"""The part of a head or a worker machine: it runs `tickgrid node` for each run, measures it, and leaves nothing behind."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from ..local import kill_with_children
from ..network import call_libc
from .barrier import LOST, Connection
from .meter import Meter, interface_towards
from .plan import write_result

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
SAMPLE_EVERY_S = 0.5
LOG_BYTES_KEPT = 8192


def start_node(plan, number, name, scratch):
    program, cluster = plan.folder / plan.run(number).program, plan.cluster_folder(number)
    with open(scratch / "node.log", "wb") as log:
        return subprocess.Popen(
            [program, "node", cluster, "--name", name, "--data", scratch / "data", "--stay"],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={**os.environ, "TICKGRID_ETCD": str(plan.folder / "programs/etcd")},
            preexec_fn=lambda: call_libc("prctl", PR_SET_PDEATHSIG, signal.SIGKILL),
        )


def end_node(node, cluster, name, scratch):
    """Nothing of a benchmark needs saving. When this returns, the roles' ports and memory are free."""
    kill_with_children(node, scratch / "data")
    # The roles die with their node, and this process inherits them.
    with suppress(ChildProcessError):
        while True:
            os.wait()
    cluster_name = re.search(r'^name = "(.*)"', (cluster / "cluster.toml").read_text(), re.M)[1]
    for memory_of_disk in Path("/dev/shm").glob(f"tickgrid-{cluster_name}-{name}"):
        memory_of_disk.unlink()


def tail(log):
    return log.read_bytes()[-LOG_BYTES_KEPT:].decode(errors="replace")


def watch(node, meter, connection, scratch, limit_s):
    """Measures until the client speaks, and returns what it said."""
    deadline = time.monotonic() + limit_s
    reported = False
    while time.monotonic() < deadline:
        message = connection.receive(SAMPLE_EVERY_S)
        meter.sample(last=message is not None)
        if message:
            return message
        if node.poll() is not None and not reported:
            said = tail(scratch / "node.log").strip().rpartition("\n")[2]
            connection.send("failed", reason=f"node exited with {node.returncode}: {said}")
            reported = True
    return LOST


def take_part(plan, index, start, connection, data, out, wait_s):
    """Returns the client's message that ended the run."""
    number, name = start["run"], plan.hosts[index]
    scratch = Path(tempfile.mkdtemp(prefix=f"run{number}-", dir=data))
    try:
        meter = Meter(scratch / "data")
        node = start_node(plan, number, name, scratch)
        try:
            ending = watch(node, meter, connection, scratch, plan.run(number).limit_s + wait_s)
        finally:
            end_node(node, plan.cluster_folder(number), name, scratch)
        result = {
            "index": index,
            "role": "head" if index <= plan.heads else "worker",
            "interface": interface_towards(plan.hosts[1 if index > 1 else 2]),
            **meter.result(),
            "logs": {log.name: tail(log) for log in [scratch / "node.log", *scratch.glob("data/logs/*.log")]},
        }
        write_result(out, start["attempt"], name, result)
        return ending
    finally:
        shutil.rmtree(scratch)


def follow(plan, index, data, out, wait_s):
    if not 0 < index < len(plan.hosts):
        sys.exit(f"--index must be below {len(plan.hosts)}, the number of hosts that the folder was prepared for")
    call_libc("prctl", PR_SET_CHILD_SUBREAPER, 1)
    data.mkdir(parents=True, exist_ok=True)
    try:
        connection = Connection.dial((plan.hosts[0], plan.base_port), wait_s)
    except OSError as error:
        sys.exit(f"the timing client on {plan.hosts[0]} does not answer: {error}")
    connection.send("hello", identity=plan.identity, index=index)
    # This machine may have no part in any run, but it does not wait for ever for a client that has vanished.
    longest_silence_s = wait_s + sum(run.limit_s + wait_s for run in plan.runs)
    message = {"say": "stop"}
    while message["say"] == "stop":
        connection.send("ready")
        message = connection.receive(longest_silence_s) or LOST
        if message["say"] == "start":
            message = take_part(plan, index, message, connection, data, out, wait_s)
    if message is LOST:
        sys.exit(f"the timing client on {plan.hosts[0]} is gone, or has a folder from another `prepare`")
    return 0
