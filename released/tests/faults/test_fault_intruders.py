"""Things that must change nothing: wrong clocks, strangers, and garbage."""

import contextlib
import json
import random
import resource
import socket
import struct
import subprocess
import tempfile
import time
import tomllib

import pytest

from faultlab import wire
from faultlab.machine import LIMIT_S, crash_together, wait_until, read_proc
from faultlab.network import HUB_ADDRESS, Namespace
from faultlab.program import HOTSPOT, TICKGRID, json_lines
from faultlab.recorder import Gateway
from faultlab.trial import PORT, TOGETHER, WITH_ONE_REPLICA, in_each_mode, is_outside_the_protocol, under_load
from faultlab.unreliable import Unreliable

STRANGER = 999999


@pytest.mark.parametrize("jump_s", [-7200, 7200, -40 * 86400, 40 * 86400])
def test_clock_jumps_change_nothing(tmp_path, jump_s):
    """Two machines' dates jump, and links to them are then made anew."""
    with under_load(tmp_path, layout=TOGETHER) as trial:
        offset, jumping = Unreliable(tmp_path, "CLOCK_OFFSET_S"), trial.machines[1:3]
        for machine in jumping:
            with trial.fault(f"{machine} gets a clock of its own", may_roll_back=WITH_ONE_REPLICA):
                machine.restart(**offset.environment)
                trial.wait_for_etcd()
        with trial.fault(f"their clocks jump by {jump_s} s"):
            offset.set(jump_s)
            time.sleep(4)
        with trial.fault("the leader is killed"):
            trial.leader().kill("coordinator")
        with trial.fault("a worker is killed", may_roll_back=WITH_ONE_REPLICA):
            jumping[0].kill("worker")
        latest_log = max(jumping[0].disk.glob("logs/worker-*.log"), key=lambda log: log.stat().st_mtime)
        logged_hour = json_lines(latest_log.read_text())[-1]["time"][:13]
        hours = {time.strftime("%Y-%m-%dT%H", time.gmtime(time.time() + jump_s - ago_s)) for ago_s in (0, 600)}
        assert logged_hour in hours, "the clock did not jump"


def another_build(folder):
    """The program, with one bit of its GNU build id changed."""
    content = bytearray(TICKGRID.read_bytes())
    content[content.index(struct.pack("<I", 3) + b"GNU\0") + 8] ^= 1
    (folder / "another-build").write_bytes(content)
    (folder / "another-build").chmod(0o755)
    return folder / "another-build"


@contextlib.contextmanager
def stranger(trial, role, program=TICKGRID, scenario=HOTSPOT, name=None):
    """A process that has the cluster's credentials. Yields its log."""
    name = name or tomllib.loads((trial.cluster / "cluster.toml").read_text())["name"]
    coordinators = ",".join(f"{machine.address}:{PORT + 2}" for machine in trial.having("coordinator"))
    command = [program, role, scenario, f"--id={STRANGER}", f"--cluster={name}", f"--listen={HUB_ADDRESS}:0"]
    command += [f"--credentials={trial.credentials}", f"--coordinators={coordinators}", "--machine=stranger"]
    command += [f"--data={tempfile.mkdtemp(dir=trial.folder)}"] if role == "store" else []
    log = trial.folder / "stranger.log"
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            yield log
        finally:
            process.kill()


def test_strangers_are_refused(tmp_path):
    def has_joined(status):
        return STRANGER in [worker["id"] for worker in status["workers"]]

    other_scenario = tmp_path / "other.toml"
    other_scenario.write_text(HOTSPOT.read_text().replace("ember_rate = 9000", "ember_rate = 9001"))
    with under_load(tmp_path, layout=TOGETHER) as trial:
        for difference in ({"scenario": other_scenario}, {"program": another_build(tmp_path)}, {"name": "other"}):
            for role in ("worker", "store"):
                with trial.fault(f"a {role} with {difference}"), stranger(trial, role, **difference) as log:
                    wait_until("it is refused", lambda: "link_refused" in log.read_text(), log.read_text)
                    assert not has_joined(trial.goes_on())
        with trial.fault("a worker with no difference does join", may_roll_back=WITH_ONE_REPLICA):
            with stranger(trial, "worker"):
                trial.wait_for("it has joined", has_joined)


@is_outside_the_protocol
def test_tokens_are_demanded(tmp_path):
    with under_load(tmp_path, layout=TOGETHER) as trial:
        read_token = (trial.credentials / "read.token").read_text().strip()
        body = json.dumps({"spot": {"rounds": 1, "keys": [[0, 5000, 5000, 9, 0]]}})
        for token in (None, "wrong", read_token):
            gateway = Gateway(trial.gateways[0].url, trial.credentials / "authority.pem", token)
            assert gateway.request("GET", "/v1/status")[0] == (200 if token == read_token else 401)
            for path in ("inputs", "pause", "stop", "workers/0/drain"):
                assert gateway.request("POST", f"/v1/{path}", body)[0] in (401, 403)
        for bad in ("", "{", "[]", '{"spot": {"rounds": 0, "keys": []}}', body.replace("5000", "-1"), "[" * 60000):
            code, headers, _ = trial.gateways[0].request("POST", "/v1/inputs", bad)
            assert 400 <= code < 500 and headers["Content-Type"] == "application/problem+json"


def talk(address, tls, payload, then=b""):
    """Sends the payload, and returns the first line of the answer, if one comes."""
    with contextlib.suppress(OSError), socket.create_connection(address, timeout=1 if then else LIMIT_S) as plain:
        with tls.wrap_socket(plain) if tls else plain as connection:
            connection.sendall(payload + then)
            connection.settimeout(0.05 if then else LIMIT_S)
            return connection.makefile("rb").readline(512)
    return b""


def garbage(chance):
    noise = chance.randbytes(chance.choice((1, 7, 600, 70000)))
    framed = wire.framed(len(noise), 0, noise)
    huge = wire.framed(2**32 - 1, 2**32 - 1, noise)
    return chance.choice((noise, framed, huge, b"GET /" + noise + b" HTTP/1.1\r\n\r\n", b"tickgrid 1 " + noise))


def lasting_pids(*machines):
    """Without the forks in which a coordinator tries an input, which come and go."""
    found = set()
    for pid in (pid for machine in machines for pid in machine.network.pids()):
        parent = read_proc(pid, "stat").rpartition(")")[2].split()[1:2]
        if parent and read_proc(pid, "cmdline") not in ("", read_proc(parent[0], "cmdline")):
            found.add(pid)
    assert len(found) > sum(len(machine.roles) for machine in machines), "a process died"
    return found


@in_each_mode
def test_garbage_at_every_port(tmp_path, mode):
    """In the clear, within TLS as a member, and after a good hello, which a listener gives away by answering."""
    with under_load(tmp_path, mode, TOGETHER) as trial, contextlib.ExitStack() as silent:
        tls = trial.member_tls()
        tls.check_hostname = False
        chance, pids = random.Random(4), lasting_pids(*trial.machines)
        version = talk((trial.leader().address, PORT + 2), tls, b"tickgrid 99999 0 0 0 control a:1\n")
        assert version.startswith(b"tickgrid ")
        hello = wire.hello_like(version, f"control {HUB_ADDRESS}:9")
        offsets = {"gateway": (0, 1), "coordinator": (2,), "store": (3,), "etcd": (4, 5)}
        for machine in trial.machines:
            offsets["worker"] = range(10, 10 + machine.workers)
            with trial.fault(f"{machine} gets garbage"):
                for address in [(machine.address, PORT + offset) for role in machine.roles for offset in offsets[role]]:
                    silent.enter_context(socket.create_connection(address))
                    for wrapping, opening in [(None, b""), (tls, b""), (tls, hello)] * 12:
                        talk(address, wrapping, opening, garbage(chance))
                    for size in (1, 7, 600):  # unlike version 1, the listener's own is read to the end
                        noise = bytes(random.Random(size).choices(b"0123456789abcdef :/-", k=size))
                        talk(address, tls, b" ".join(version.split()[:2]) + b" ", noise + b"\n")
                        talk(address, tls, b" ".join(version.split()[:2]) + b" ", random.Random(size).randbytes(size))
        assert pids <= lasting_pids(*trial.machines), "a process died"


def test_a_flood_of_connections_locks_out_no_other_address(tmp_path):
    """A stranger opens more silent connections than a port keeps. A newcomer from elsewhere then has a single try."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    with under_load(tmp_path, layout=TOGETHER) as trial:
        stranger, machine, tls = Namespace(50), trial.machines[0], trial.member_tls()
        tls.check_hostname = False
        token = trial.gateways[0].headers["Authorization"]
        http = f"GET /v1/status HTTP/1.1\r\nHost: {machine.address}\r\nAuthorization: {token}\r\n\r\n", b"HTTP/1.1 200"
        link = "tickgrid 99999 0 0 0 control a:1\n", b"tickgrid "
        pids = lasting_pids(machine)
        for offset, (question, answer) in {0: http, 3: link, 10: link}.items():
            address = machine.address, PORT + offset
            with trial.fault(f"{address} is flooded"), contextlib.ExitStack() as flood:
                with stranger.entered():
                    for _ in range(5000):
                        flood.enter_context(socket.create_connection(address, LIMIT_S))
                with tls.wrap_socket(socket.create_connection(address, LIMIT_S)) as newcomer:
                    newcomer.sendall(question.encode())
                    assert newcomer.recv(512).startswith(answer)
                trial.goes_on()
        assert pids <= lasting_pids(machine), "a process died"


@is_outside_the_protocol
def test_machines_with_each_others_disks_change_nothing(tmp_path):
    def files(machine):
        return {path: path.read_bytes() for path in machine.disk.glob("store/*")}

    def swap_disks():
        first.disk.rename(tmp_path / "between")
        second.disk.rename(first.disk)
        (tmp_path / "between").rename(second.disk)

    with under_load(tmp_path) as trial:
        first, second, *_ = trial.having("store")
        with trial.fault("two stores are started on each other's disks, and then on their own"):
            crash_together([first, second])
            swap_disks()
            for machine in (first, second):
                before = files(machine)
                machine.start()
                assert machine.node.wait(LIMIT_S) == 2
                assert before and files(machine) == before
            swap_disks()
            first.start()
            second.start()
