"""A private network of machines, each a network namespace behind one router. It needs root, and leaves no trace."""

import ctypes
import os
import subprocess
from pathlib import Path

CLONE_NEWNET = 0x40000000
ROUTER_ADDRESS = "10.213.0.1"
# A link passes two of the kernel's largest packets at once, and queues about as much as a switch would.
BUCKET = "burst 128kb latency 20ms"


def call_libc(function, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments):
        raise OSError(ctypes.get_errno(), f"{function}: {os.strerror(ctypes.get_errno())}; namespaces need root")


def shell(script, prefix=()):
    environment = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"}
    subprocess.run([*prefix, "sh", "-ec", script], check=True, env=environment)


class Machine:
    def __init__(self, number, link_mbit):
        self.address = f"10.213.{1 + number // 250}.{1 + number % 250}"
        # The namespace lasts as long as this process, which ends when its input is closed.
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self._holder.stdout.readline()
        self.prefix = ["nsenter", "--net", "--target", str(self._holder.pid)]
        port = f"port{number}"
        shell(f"ip link add {port} type veth peer name eth0 netns {self._holder.pid}")
        shell(f"ip address add {ROUTER_ADDRESS} peer {self.address} dev {port}; ip link set {port} up")
        shell(f"ip address add {self.address} peer {ROUTER_ADDRESS} dev eth0; ip link set eth0 up", self.prefix)
        shell(f"ip link set lo up; ip route add default via {ROUTER_ADDRESS}", self.prefix)
        if link_mbit:
            for device, prefix in ((port, ()), ("eth0", self.prefix)):
                shell(f"tc qdisc add dev {device} root tbf rate {link_mbit}mbit {BUCKET}", prefix)

    def close(self):
        self._holder.communicate()


class Network:
    """Until close(), the calling thread is on the router, and so are the threads and processes that it starts."""

    def __init__(self):
        self._machines = []
        self._outside = open("/proc/thread-self/ns/net")
        call_libc("unshare", CLONE_NEWNET)
        shell("ip link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_machine(self, link_mbit=None):
        """Its link is capped at `link_mbit` each way."""
        self._machines.append(Machine(len(self._machines), link_mbit))
        return self._machines[-1]

    def close(self):
        for machine in self._machines:
            machine.close()
        call_libc("setns", self._outside.fileno(), CLONE_NEWNET)
        self._outside.close()
