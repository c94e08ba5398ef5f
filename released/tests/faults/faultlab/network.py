"""A private network of namespaces. They have no names, so they vanish with their processes and leave nothing behind."""

import contextlib
import ctypes
import functools
import os
import signal
import subprocess
import time
from pathlib import Path

CLONE_NEWNET = 0x40000000
OWN_NAMESPACE = "/proc/thread-self/ns/net"
HUB_ADDRESS = "198.18.0.1"  # a range that is set aside for tests
TIMED_CUT = """flush ruleset
table bridge faults {
    set cut { type ipv4_addr; flags timeout; elements = { %s timeout %dms }; }
    chain passing { type filter hook forward priority 0; ip saddr @cut drop; ip daddr @cut drop; }
}
"""
libc = ctypes.CDLL(None, use_errno=True)


def succeed(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def run(*command, script):
    subprocess.run(command, input=script, text=True, check=True)


def send(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def living_threads(pids: list[int]) -> list[str]:
    """Their states. Each heeds a signal only when it next runs, and a process keeps its files until the last has ended."""
    states = []
    for pid in pids:
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    states.append((thread / "stat").read_text().rpartition(") ")[2][0])
    return [state for state in states if state not in "ZX"]


@contextlib.contextmanager
def coming_back():
    with open(OWN_NAMESPACE) as home:
        try:
            yield
        finally:
            succeed(libc.setns(home.fileno(), CLONE_NEWNET))


@functools.cache
def has_rights():
    probe = "ip link add hub type bridge && ip link add type veth && nft add table ip probe"
    return subprocess.run(f"unshare --net --mount sh -c '{probe}'", shell=True, capture_output=True).returncode == 0


@contextlib.contextmanager
def hub():
    """Moves this thread, and so all that it starts, to a new namespace with a switch. Clients live here."""
    with coming_back():
        succeed(libc.unshare(CLONE_NEWNET))
        script = (
            f"link set lo up\nlink add hub address 02:00:00:00:00:01 type bridge\naddr add {HUB_ADDRESS}/24 dev hub"
        )
        run("ip", "-batch", "-", script=script + "\nlink set hub up\n")
        yield


def cut_off_for(address: str, lasts_s: float) -> None:
    """The switch drops what passes between this machine and the others. The kernel ends that, however late we run."""
    run("nft", "-f", "-", script=TIMED_CUT % (address, round(1000 * lasts_s)))
    time.sleep(lasts_s)


def address_of(number):
    return f"198.18.0.{10 + number}"


class Namespace:
    """One machine's network, plugged into the hub."""

    def __init__(self, number):
        self.address = address_of(number)
        self.port = f"port{number}"
        with coming_back():
            succeed(libc.unshare(CLONE_NEWNET))
            self.handle = open(OWN_NAMESPACE)
        self.path = f"/proc/{os.getpid()}/fd/{self.handle.fileno()}"
        cable = f"link add {self.port} type veth peer name eth0 netns {self.path}\n"
        run("ip", "-batch", "-", script=cable + f"link set {self.port} master hub up\n")
        with self.entered():
            run("ip", "-batch", "-", script=f"link set lo up\naddr add {self.address}/24 dev eth0\nlink set eth0 up\n")

    @contextlib.contextmanager
    def entered(self):
        with coming_back():
            succeed(libc.setns(self.handle.fileno(), CLONE_NEWNET))
            yield

    def pids(self):
        """All processes in here. Only we can have started them."""
        identity, found = os.readlink(self.path), []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/ns/net") == identity:
                    found.append(int(pid))
        return found

    def kill_all(self):
        while pids := self.pids():
            send(pids, signal.SIGKILL)
            time.sleep(0.02)
            while living_threads(pids):
                time.sleep(0.02)

    @contextlib.contextmanager
    def capped(self, mbit):
        """Limits the link to this rate each way, with a queue about as long as a switch's. Call it from the hub."""

        def shape(command):
            run("tc", "-batch", "-", script=command.format(self.port))
            with self.entered():
                run("tc", "-batch", "-", script=command.format("eth0"))

        shape(f"qdisc add dev {{}} root tbf rate {mbit}mbit burst 128kb latency 20ms\n")
        yield
        shape("qdisc del dev {} root\n")

    def filter(self, rules):
        """Replaces the rules for arriving packets. A drop on arrival is silent, which one on leaving is not."""
        table = "table ip faults {\nchain arriving {\ntype filter hook input priority 0\n%s\n}\n}\n" % "\n".join(rules)
        with self.entered():
            run("nft", "-f", "-", script="flush ruleset\n" + table)
