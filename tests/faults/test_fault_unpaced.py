"""Unpaced runs with three workers to a machine, which pass their frames through chutes of shared memory."""

import contextlib
import fcntl
import mmap
import os
import random
import signal
import socket
import struct
import subprocess
import time

from faultlab.machine import LIMIT_S, read_proc, wait_until
from faultlab.network import send
from faultlab.program import HEAVY, tickgrid
from faultlab.trial import PORT, in_each_mode, under_load
from test_fault_intruders import talk

TWO_WITH_WORKERS = [
    ("etcd", "gateway", "store"),
    ("etcd", "coordinator", "store", "worker"),
    ("etcd", "coordinator", "gateway", "store"),
    ("worker",),
]
RING_BYTES = 256 + 2**18  # as a worker's own, seen in /proc. Its token is at 0, "taken" at 8, "written" at 64
TOKEN = 0x1234567890ABCDEF


def has_chutes(machine):
    return any("tickgrid-chute" in read_proc(pid, "maps") for pid in machine.pids("worker"))


@contextlib.contextmanager
def unpaced(folder, mode="slices"):
    with under_load(folder, mode, TWO_WITH_WORKERS, HEAVY, tick_ms=0, workers=3) as trial:
        wait_until("some worker has a chute", lambda: any(map(has_chutes, trial.machines)))
        yield trial


@in_each_mode
def test_one_end_of_a_chute_fails(tmp_path, mode):
    with unpaced(tmp_path, mode) as trial:
        first, second = trial.having("worker")
        with trial.fault("a worker of each machine is killed", may_roll_back=True):
            first.kill("worker")
            second.kill("worker")
        with trial.fault("a worker is paused until it is taken for dead, and wakes", may_roll_back=True):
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
            with trial.fault(f"{machine} resets its links to itself, twice"):
                for _ in range(2):
                    own_links = f"iifname lo tcp dport {PORT + 10}-{PORT + 12} tcp flags & rst == 0"
                    machine.network.filter([f"{own_links} reject with tcp reset"])
                    with machine.network.entered():  # a link beside a busy chute may have no packet to reject
                        command = f"ss --kill dst {machine.address} dport ge {PORT + 10} dport le {PORT + 12}"
                        subprocess.run(command.split(), capture_output=True)
                    time.sleep(0.2)
                    machine.network.filter([])
                    time.sleep(0.5)


def test_workers_with_chutes_leave_and_join(tmp_path):
    with unpaced(tmp_path) as trial:
        first, second = trial.having("worker")
        with trial.fault("one worker of three is drained"):
            leaving = 1000  # the first worker of machine 1
            tickgrid("drain", "--cluster", trial.cluster, leaving)
            trial.wait_for("it has left", lambda status: leaving not in [each["id"] for each in status["workers"]])
            first.workers -= 1
        with trial.fault("a machine joins, as another is told to leave"):
            trial.add_machine(workers=3)
            second.node.send_signal(signal.SIGTERM)
            assert second.node.wait(LIMIT_S) == 0
            second.workers = 0
        with trial.fault("everything is killed at once", may_roll_back=True):
            trial.restart_everything()
            first.workers = second.workers = 3


def forged_ring(size=RING_BYTES, sealed=True):
    descriptor = os.memfd_create("tickgrid-chute", os.MFD_ALLOW_SEALING)
    os.write(descriptor, struct.pack("<Q", TOKEN).ljust(size, b"\0")[:size])
    if sealed:
        fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL)
    return descriptor


def test_hostile_chutes_break_only_their_own_link(tmp_path):
    """A member on the workers' own machine offers what is no chute, or one that it then fills with garbage."""
    chance = random.Random(6)
    with unpaced(tmp_path) as trial:
        machine, tls = trial.having("worker")[1], trial.member_tls()
        tls.check_hostname = False
        pids, question = machine.pids("worker"), b"tickgrid 99999 0 0 0 tick a:1\n"
        version = wait_until("a worker says hello", lambda: talk((machine.address, PORT + 10), tls, question))
        hello = " ".join(version.decode().split()[:5]) + f" tick {machine.address}:9"

        @contextlib.contextmanager
        def offering(word):
            with machine.network.entered():
                plain = socket.create_connection((machine.address, PORT + 10 + chance.randrange(3)), LIMIT_S)
            with tls.wrap_socket(plain) as link:
                link.sendall(f"{hello} {word}\n".encode())
                with contextlib.suppress(OSError):
                    link.recv(512)
                yield
                with contextlib.suppress(OSError):
                    link.sendall(bytes(8))  # a knock
                time.sleep(0.03)

        def offer_of(descriptor):
            return f"{os.getpid()}/{descriptor}/{TOKEN}"

        with trial.fault("words that name no chute"):
            os.mkfifo(tmp_path / "fifo")
            (tmp_path / "file").write_bytes(content := struct.pack("<Q", TOKEN).ljust(RING_BYTES, b"\0"))
            others = [os.open(path, os.O_RDONLY | os.O_NONBLOCK) for path in (tmp_path / "fifo", tmp_path / "file")]
            others += [os.open(path, os.O_RDONLY) for path in ("/dev/zero", tmp_path)]
            others += [forged_ring(size) for size in (0, 8, 256, RING_BYTES - 4096, RING_BYTES + 4096)]
            words = ["/", "//", "-1/-1/-1", "self/1/0", "../../dev/zero", "1/2/3/4", "9" * 99 + "/0/0", "a b c"]
            words += [f"{pids[0]}/{descriptor}/0" for descriptor in range(40)]
            for word in words + [offer_of(descriptor) for descriptor in others]:
                with offering(word):
                    pass
            assert (tmp_path / "file").read_bytes() == content
        with trial.fault("a ring that is not sealed, and shrinks"):
            others.append(forged_ring(sealed=False))
            with offering(offer_of(others[-1])):
                os.ftruncate(others[-1], 0)
        with trial.fault("rings full of garbage"):
            taken = 0
            for written in (1, 7, 8, 5000, 2**18, 2**18 + 1, 2**32, 2**63, 2**64 - 1):
                for sizes in ((0, 0), (100, 0), (1, 2**18), (2**28, 2**28), (2**32 - 1, 2**32 - 1)):
                    others.append(forged_ring())
                    with mmap.mmap(others[-1], RING_BYTES) as ring:
                        with offering(offer_of(others[-1])):
                            was_taken = any(ring[8:64])
                            ring[256:] = struct.pack("<II", *sizes) + chance.randbytes(2**18 - 8)
                            ring[64:72] = struct.pack("<Q", written)
                        taken += was_taken or any(ring[8:64])
            print(f"{taken} forged rings were taken up")
            assert taken, "no forged ring was taken up, so their form must have changed"
        for descriptor in others:
            os.close(descriptor)
        assert pids == machine.pids("worker"), "a worker died"
