"""Machines that go by host names, which stop resolving or pass to another machine."""

import subprocess
import time
from pathlib import Path

from faultlab.machine import Machine, cut, wait_until
from faultlab.trial import is_outside_the_protocol, under_load

LAYOUT = [
    ("etcd", "coordinator", "store", "worker"),
    ("etcd", "coordinator", "store", "worker"),
    ("etcd", "store"),
    ("gateway",),
]
ETCD_REMEMBERS_HOSTS_S = 5


def lose_names_and_connections(trial):
    (trial.folder / "hosts").write_text("127.0.0.1 localhost\n")
    time.sleep(ETCD_REMEMBERS_HOSTS_S)
    for machine in trial.having("etcd"):
        with machine.network.entered():
            for other in trial.all_but(machine):
                subprocess.run(["ss", "--kill", "dst", other.address], capture_output=True)


def test_the_run_goes_on_when_connections_are_reset_while_no_name_resolves(tmp_path):
    with under_load(tmp_path, layout=LAYOUT, names=True) as trial:
        hosts_file = tmp_path / "hosts"
        names = hosts_file.read_text()
        with trial.fault("no name resolves, and each of etcd's machines resets every connection"):
            lose_names_and_connections(trial)
        hosts_file.write_text(names)


def give_its_name_to_another(trial, old):
    """The old machine still takes the name for its own, as one does that has it in its /etc/hosts."""
    new = Machine(len(trial.machines), old.roles, trial.folder)
    new.host, new.hosts_file = old.host, old.hosts_file
    names = new.hosts_file.read_text()
    old.hosts_file = trial.folder / "old-hosts"
    old.hosts_file.write_text(names)
    new.hosts_file.write_text(names.replace(f"{old.address} ", f"{new.address} "))
    trial.machines.append(new)
    return new


def assert_starts_without_rejoining(machine):
    log = Path(f"{machine.disk}.log")
    log.unlink(missing_ok=True)
    machine.start()
    wait_until("its supervisor has decided", lambda: "tickgrid: etcd" in log.read_text())
    time.sleep(5)
    assert "rejoins as a learner" not in log.read_text()


@is_outside_the_protocol
def test_a_replaced_machine_that_boots_again_leaves_its_replacement_in_etcd(tmp_path):
    with under_load(tmp_path, names=True) as trial:
        leader = trial.etcd_leader()
        old, third = (member for member in trial.having("etcd") if member is not leader)
        with trial.fault(f"{old} is replaced, and boots again"):
            old.power_off()
            new = give_its_name_to_another(trial, old)
            new.start()
            wait_until("it votes", lambda: "votes again" in Path(f"{new.disk}.log").read_text())
            assert_starts_without_rejoining(old)
            with third.down():
                trial.goes_on()


@is_outside_the_protocol
def test_a_replaced_machine_stays_out_of_etcd_though_the_leader_has_its_old_address(tmp_path):
    with under_load(tmp_path, names=True) as trial:
        first_leader = trial.etcd_leader()
        old, stale = (member for member in trial.having("etcd") if member is not first_leader)
        old.power_off()
        new = give_its_name_to_another(trial, old)
        new.start()
        wait_until("it votes", lambda: "votes again" in Path(f"{new.disk}.log").read_text())
        stale.hosts_file = old.hosts_file
        stale.restart()

        def leads():
            if (leader := trial.etcd_leader()) is not stale:
                if status := trial.ask_etcd(stale, "maintenance/status"):
                    trial.ask_etcd(leader, "maintenance/transfer-leadership", targetID=status["header"]["member_id"])
            return leader is stale

        wait_until(f"{stale} leads etcd", leads)
        assert_starts_without_rejoining(old)
        old.power_off()
        with cut([first_leader], [new]):  # so nobody hears the replacement's supervisor
            assert_starts_without_rejoining(old)
