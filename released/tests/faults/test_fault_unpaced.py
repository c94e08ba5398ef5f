"""Unpaced runs with three or more workers to a machine, so that some links stay inside a machine."""

import contextlib
import random
import signal
import socket
import ssl
import subprocess
import time

import pytest

from faultlab import wire
from faultlab.machine import LIMIT_S, wait_until
from faultlab.network import send
from faultlab.program import HEAVY, tickgrid
from faultlab.trial import PORT, WITH_ONE_REPLICA, in_each_mode, under_load
from test_fault_intruders import talk

TWO_WITH_WORKERS = [
    ("etcd", "gateway", "store"),
    ("etcd", "coordinator", "store", "worker"),
    ("etcd", "coordinator", "gateway", "store"),
    ("worker",),
]


@contextlib.contextmanager
def unpaced(folder, mode="slices"):
    with under_load(folder, mode, TWO_WITH_WORKERS, HEAVY, tick_ms=0, workers=3) as trial:
        yield trial


@in_each_mode
def test_one_end_of_a_link_inside_a_machine_fails(tmp_path, mode):
    with unpaced(tmp_path, mode) as trial:
        first, second, *_ = trial.having("worker")
        with trial.fault("a worker of each machine is killed", may_roll_back=True):
            first.kill("worker")
            second.kill("worker")
        with trial.fault("a worker is paused until it is taken for dead, and wakes", may_roll_back=WITH_ONE_REPLICA):
            sleeper = second.pid("worker")
            send([sleeper], signal.SIGSTOP)
            trial.goes_on()
            send([sleeper], signal.SIGCONT)
        with trial.fault("each worker of a machine stalls in turn"):
            for pid in first.pids("worker"):
                send([pid], signal.SIGSTOP)
                time.sleep(0.3)
                send([pid], signal.SIGCONT)
                time.sleep(0.3)
        for machine in (first, second):
            last_port = PORT + 9 + machine.workers
            with trial.fault(f"{machine} resets its links to itself, twice"):
                for _ in range(2):
                    own_links = f"iifname lo tcp dport {PORT + 10}-{last_port} tcp flags & rst == 0"
                    machine.network.filter([f"{own_links} reject with tcp reset"])
                    with machine.network.entered():  # an idle link has no packet to reject
                        command = f"ss --kill dst {machine.address} dport ge {PORT + 10} dport le {last_port}"
                        subprocess.run(command.split(), capture_output=True)
                    time.sleep(0.2)
                    machine.network.filter([])
                    time.sleep(0.5)


def test_workers_that_share_machines_leave_and_join(tmp_path):
    with unpaced(tmp_path) as trial:
        first, second, *_ = trial.having("worker")
        workers_each = first.workers
        with trial.fault("one worker of a machine is drained"):
            leaving = 1000  # the first worker of machine 1
            tickgrid("drain", "--cluster", trial.cluster, leaving)
            trial.wait_for("it has left", lambda status: leaving not in [each["id"] for each in status["workers"]])
            first.workers -= 1
        with trial.fault("a machine joins, as another is told to leave"):
            trial.add_machine(workers_each)
            second.node.send_signal(signal.SIGTERM)
            assert second.node.wait(LIMIT_S) == 0
            second.workers = 0
        with trial.fault("everything is killed at once", may_roll_back=True):
            trial.restart_everything()
            first.workers = second.workers = workers_each


def test_a_hostile_member_breaks_only_its_own_link(tmp_path):
    """A member on the workers' own machine adds words to its hello, or follows a good hello with garbage."""
    chance = random.Random(6)
    with unpaced(tmp_path) as trial:
        machine, tls = trial.having("worker")[1], trial.member_tls()
        tls.check_hostname = False
        pids, question = machine.pids("worker"), b"tickgrid 99999 0 0 0 tick a:1\n"
        version = wait_until("a worker says hello", lambda: talk((machine.address, PORT + 10), tls, question))
        hello = wire.hello_like(version, f"tick {machine.address}:9")

        def connect():
            with machine.network.entered():
                port = PORT + 10 + chance.randrange(machine.workers)
                plain = socket.create_connection((machine.address, port), LIMIT_S)
            return tls.wrap_socket(plain)

        def await_hang_up(link):
            """Fails with a time-out if the worker keeps the link."""
            with contextlib.suppress(ConnectionError, ssl.SSLError):
                while link.recv(512):
                    pass

        with trial.fault("hellos with words after the address"):
            words = ["/", "//", "-1/-1/-1", "self/1/0", "../../dev/zero", "1/2/3/4", "9" * 99 + "/0/0", "a b c"]
            for word in words + [f"{pids[0]}/{descriptor}/0" for descriptor in range(40)]:
                with connect() as link:
                    link.sendall(wire.hello_like(version, f"tick {machine.address}:9 {word}"))
                    await_hang_up(link)
        with trial.fault("links full of garbage"):
            with connect() as link:  # a hello that is refused is answered too, and the garbage would then go unread
                link.sendall(hello)
                link.settimeout(2)
                with pytest.raises(TimeoutError):
                    await_hang_up(link)
            for written in (1, 7, 8, 23, 24, 5000, 2**18, 2**18 + 1, 2**20):
                for sizes in ((0, 0), (100, 0), (1, 2**18), (2**28, 2**28), (2**32 - 1, 2**32 - 1)):
                    with connect() as link:
                        link.sendall(hello)
                        assert link.recv(512).startswith(b"tickgrid "), "a good hello was not answered"
                        with contextlib.suppress(OSError):
                            link.sendall(wire.framed(*sizes, chance.randbytes(2**20))[:written])
                        time.sleep(0.03)
        assert pids == machine.pids("worker"), "a worker died"
