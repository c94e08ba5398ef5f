"""A machine cannot see that only its own /etc/hosts has its name."""

import pytest
from faultlab.machine import Machine, read_proc
from test_fault_addresses import named_machines


@pytest.mark.xfail(shows="assert guest.address in", strict=False, reason="it asks nobody else where its name leads")
def test_a_machine_whose_name_only_it_knows_goes_by_its_address(tmp_path):
    with named_machines(tmp_path) as trial:
        trial.start("slices", 50)
        guest = Machine(4, ("store", "worker"), tmp_path)
        guest.host, guest.hosts_file = "guest.test", tmp_path / "own-hosts"
        guest.hosts_file.write_text((tmp_path / "hosts").read_text() + f"{guest.address} {guest.host}\n")
        trial.machines.append(guest)
        guest.start()
        assert guest.address in read_proc(guest.pid("worker"), "cmdline")
