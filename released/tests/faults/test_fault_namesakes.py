"""A machine that has been replaced boots again beside the one that now has its name."""

import contextlib
from pathlib import Path

from faultlab import network
from faultlab.machine import Machine, crash_together, wait_until
from faultlab.program import HOTSPOT
from faultlab.trial import Trial, is_outside_the_protocol, skip_without_rights

pytestmark = is_outside_the_protocol

LAYOUT = [("etcd", "gateway", "store"), *[("etcd", "coordinator", "store")] * 2, ("worker",)]


@contextlib.contextmanager
def replaced_machine(folder, *options):
    """Yields the trial, the old machine, which is off, and the new one, which has the run's only worker."""
    skip_without_rights()
    with network.hub():
        trial = Trial(folder, HOTSPOT, LAYOUT)
        trial.name_machines()
        old, new = trial.machines[-1], Machine(len(LAYOUT), LAYOUT[-1], folder)
        try:
            trial.start("slices", 50, ["--checkpoint-every=0.2", *options])
            trial.goes_on()
            old.power_off()
            new.host, new.hosts_file = old.host, old.hosts_file
            new.hosts_file.write_text(new.hosts_file.read_text().replace(f"{old.address} ", f"{new.address} "))
            new.start()
            trial.goes_on()
            yield trial, old, new
        finally:
            crash_together([*trial.machines, new])


def boot(machine):
    """Returns the first thing that its node says."""
    log = Path(f"{machine.disk}.log")
    log.unlink()
    machine.start()
    return wait_until("its node has said something", log.read_text)


def test_a_replaced_machine_starts_no_role_until_it_has_its_name_back(tmp_path):
    with replaced_machine(tmp_path) as (trial, old, new):
        assert "another machine answers to the name" in boot(old)
        trial.goes_on()
        assert not old.pids("worker")
        new.power_off()
        old.hosts_file.write_text(old.hosts_file.read_text().replace(f"{new.address} ", f"{old.address} "))
        old.pid("worker")
        trial.goes_on()


def test_a_replaced_machine_of_an_insecure_cluster_waits_too(tmp_path):
    with replaced_machine(tmp_path, "--insecure") as (_, old, _):
        assert "another machine answers to the name" in boot(old)


def test_a_stale_name_that_leads_to_a_machine_of_another_name_holds_nobody_back(tmp_path):
    with replaced_machine(tmp_path) as (trial, _, new):
        new.power_off()
        new.hosts_file.write_text(
            new.hosts_file.read_text().replace(f"{new.address} ", f"{trial.machines[0].address} ")
        )
        assert " is machine 3 of " in boot(new)


def test_a_replaced_machine_with_its_name_in_its_own_hosts_file_does_no_harm(tmp_path):
    with replaced_machine(tmp_path) as (trial, old, new):
        old.hosts_file = tmp_path / "own-hosts"
        old.hosts_file.write_text(new.hosts_file.read_text().replace(f"{new.address} ", "127.0.1.1 "))
        boot(old)
        wait_until(
            "the old machine is refused",
            lambda: any("its name leads to another machine" in machine.logged("*") for machine in trial.machines),
        )
        for _ in range(3):
            trial.goes_on()
