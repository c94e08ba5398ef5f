"""A replaced machine that cannot see that its name has passed to another."""

import time

import pytest
from test_fault_namesakes import boot, replaced_machine


@pytest.mark.xfail(strict=False, reason="the leader takes the later of two workers with one id, reachable or not")
def test_a_replaced_machine_with_its_name_in_its_own_hosts_file_does_no_harm(tmp_path):
    with replaced_machine(tmp_path) as (trial, old, new):
        old.hosts_file = tmp_path / "own-hosts"
        old.hosts_file.write_text(new.hosts_file.read_text().replace(f"{new.address} ", "127.0.1.1 "))
        boot(old)
        time.sleep(3)
        assert trial.status()["state"] == "running"
