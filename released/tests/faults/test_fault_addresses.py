"""Host names that lead only to IPv6 addresses, or nowhere."""

import contextlib
import ipaddress
import subprocess
from pathlib import Path

from faultlab import network
from faultlab.machine import Machine, crash_together, read_proc
from faultlab.program import HOTSPOT
from faultlab.trial import Trial, is_outside_the_protocol, skip_without_rights

pytestmark = is_outside_the_protocol

LAYOUT = [("etcd", "gateway", "store"), ("etcd", "coordinator", "store"), ("etcd", "coordinator", "store"), ("worker",)]


@contextlib.contextmanager
def named_machines(folder):
    skip_without_rights()
    with network.hub():
        trial = Trial(folder, HOTSPOT, LAYOUT)
        trial.name_machines()
        try:
            yield trial
        finally:
            crash_together(trial.machines)


def test_names_may_have_only_ipv6_addresses(tmp_path):
    with named_machines(tmp_path) as trial:
        for number, machine in enumerate(trial.machines, 1):
            with machine.network.entered():
                subprocess.run(["ip", "address", "add", f"fd78::{number}/64", "dev", "eth0", "nodad"], check=True)
            hosts = machine.hosts_file
            hosts.write_text(hosts.read_text().replace(f"{machine.address} ", f"fd78::{number} "))
        trial.start("slices", 50, ["--checkpoint-every=0.2"])
        trial.goes_on()


def test_a_machine_whose_name_nobody_knows_is_reached_at_its_address_of_the_day(tmp_path):
    with named_machines(tmp_path) as trial:
        trial.start("slices", 50, ["--checkpoint-every=0.2"])
        trial.goes_on()
        trial.having("worker")[0].power_off()
        hosts_file = tmp_path / "own-hosts"
        hosts_file.write_text((tmp_path / "hosts").read_text() + "127.0.1.1 guest.test\n")
        for number in (4, 5):
            guest = Machine(number, ("store", "worker"), tmp_path)
            guest.host, guest.hosts_file, guest.disk = "guest.test", hosts_file, tmp_path / "guest"
            trial.machines.append(guest)
            guest.start()
            assert f"--advertise={guest.address}" in read_proc(guest.pid("worker"), "cmdline")
            trial.goes_on()
            guest.power_off()


def test_such_a_machine_is_followed_to_a_new_address_while_it_runs(tmp_path: Path) -> None:
    with named_machines(tmp_path) as trial:
        trial.start("slices", 50, ["--checkpoint-every=0.2"])
        trial.goes_on()
        trial.having("worker")[0].power_off()
        guest = Machine(4, ("store", "worker"), tmp_path)
        guest.host, guest.hosts_file = "guest.test", tmp_path / "own-hosts"
        guest.hosts_file.write_text((tmp_path / "hosts").read_text() + "127.0.1.1 guest.test\n")
        trial.machines.append(guest)
        guest.start()
        trial.goes_on()
        with guest.network.entered():
            for change, address in ("delete", guest.address), ("add", ipaddress.ip_address(guest.address) + 1):
                subprocess.run(["ip", "address", change, f"{address}/24", "dev", "eth0"], check=True)
        trial.goes_on()
