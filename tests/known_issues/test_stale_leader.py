"""A replaced machine boots again while Raft's leader still knows its name by the old address."""

from pathlib import Path

import pytest
from faultlab.machine import wait_until
from faultlab.trial import under_load
from test_fault_names import assert_starts_without_rejoining, give_its_name_to_another


@pytest.mark.xfail(strict=False, reason="the leader's machine alone is asked where the name leads")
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
                with leader.paused("etcd"):
                    leader = trial.etcd_leader()
            return leader is stale

        wait_until(f"{stale} leads etcd", leads)
        assert_starts_without_rejoining(old)
