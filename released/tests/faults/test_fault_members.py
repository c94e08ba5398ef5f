"""Members of etcd whose starts fail or whose links break, and five of them under faults drawn from a seed."""

import contextlib
import json
import random
import shutil
import signal
import threading
import time
import urllib.request

import pytest

from faultlab.machine import crash_together, cut, wait_until
from faultlab.mixture import SEEDS
from faultlab.network import send
from faultlab.recorder import NO_ANSWER
from faultlab.trial import PORT, is_outside_the_protocol, under_load

pytestmark = is_outside_the_protocol

FIVE_MEMBERS = [
    ("etcd", "gateway", "store", "worker"),
    ("etcd", "coordinator", "store", "worker"),
    ("etcd", "coordinator", "store"),
    ("etcd", "store"),
    ("etcd", "store"),
]


@contextlib.contextmanager
def failing_starts(machine, number):
    """Its etcd gets this signal whenever it is seen."""
    over = threading.Event()

    def strike():
        while not over.wait(0.01):
            send(machine.pids("etcd"), number)

    striker = threading.Thread(target=strike)
    striker.start()
    try:
        yield
    finally:
        over.set()
        striker.join()
        send(machine.pids("etcd"), signal.SIGCONT)


def await_all_voters(trial):
    trial.wait_for_etcd()
    trial.wait_for("no voter is missing", lambda status: not status["missing_etcd_members"])


def rejoins(*machines):
    """How often each has. One that is late for the founding rejoins too."""
    return [machine.disk.with_name(f"{machine}.log").read_text().count("rejoins as a learner") for machine in machines]


def replace_etcd_folder(machine, disk):
    shutil.rmtree(machine.disk / "etcd")
    if disk:
        shutil.copytree(f"{disk}/etcd", machine.disk / "etcd")


def leads(trial, machine):
    secure = urllib.request.HTTPSHandler(context=trial.member_tls())
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), secure)
    url = f"https://{machine.address}:{PORT + 4}/v3/maintenance/status"
    with contextlib.suppress(*NO_ANSWER), direct.open(url, b"{}", timeout=2) as answer:
        status = json.load(answer)
        return status.get("leader") == status["header"]["member_id"]


def test_a_member_that_is_restarted_behind_a_broken_link_keeps_its_vote(tmp_path):
    with under_load(tmp_path) as trial:
        await_all_voters(trial)
        members = trial.having("etcd")
        leader = wait_until("a member leads", lambda: next((each for each in members if leads(trial, each)), None))
        sound = next(each for each in members if each is not leader)
        before = rejoins(sound)
        with trial.fault(f"{sound} cannot reach {leader}, and is killed thrice"), cut([sound], [leader]):
            for _ in range(3):
                killed = sound.pid("etcd")
                send([killed], signal.SIGKILL)
                wait_until("it is started again", lambda: set(sound.pids("etcd")) - {killed})
        await_all_voters(trial)
        assert rejoins(sound) == before


@pytest.mark.parametrize("seed", SEEDS[:2])
def test_five_members_with_failed_starts_and_bad_disks(tmp_path, seed):
    """Two machines lag, and after a power cut up to two disks are old or empty, and one member's starts fail."""
    chance = random.Random(f"{seed} members")
    with under_load(tmp_path, layout=FIVE_MEMBERS) as trial:
        await_all_voters(trial)
        lagging = chance.sample(trial.machines[2:], chance.randint(1, 2))
        *spoiled, failing = chance.sample(trial.machines, chance.randint(2, 3))
        are_old = [chance.random() < 0.7 for _ in spoiled]
        number, late = chance.choice((signal.SIGKILL, signal.SIGQUIT, signal.SIGSTOP)), chance.choice(trial.machines)
        what = f"{lagging} lag, {spoiled} are old ({are_old}) or empty, {failing} gets {number.name}, {late} is late"
        before = rejoins(*trial.all_but(*spoiled))
        with trial.fault(what, may_roll_back=True):
            with trial.isolated(*lagging):
                disks = [machine.copy_disk("old") if is_old else None for machine, is_old in zip(spoiled, are_old)]
                trial.goes_on()
                crash_together(trial.machines)
            for machine in trial.machines:
                machine.power_off()
            # A saved chunk may have only two copies, so only one of the stores is spoiled.
            spoiled[0].replace_disk(disks[0])
            for machine, disk in zip(spoiled[1:], disks[1:]):
                replace_etcd_folder(machine, disk)
            with failing_starts(failing, number):
                for machine in trial.all_but(late):
                    machine.start()
                time.sleep(4)
                late.start()
                time.sleep(chance.choice((2, 8)))
            await_all_voters(trial)
        assert rejoins(*trial.all_but(*spoiled)) == before
