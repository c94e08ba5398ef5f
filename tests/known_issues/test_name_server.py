"""What still needs the name server, when machines go by host names."""

import time
from contextlib import contextmanager

import pytest

from faultlab import network
from faultlab.machine import crash_together
from faultlab.program import HOTSPOT
from faultlab.trial import Trial, skip_without_rights
from test_fault_names import LAYOUT, lose_names_and_connections

ROUTE_TO_NOWHERE = "route add default via 198.18.0.200\nneigh add 198.18.0.200 lladdr 02:00:00:00:00:77 dev eth0\n"


@contextmanager
def named_machines(folder, *options):
    skip_without_rights()
    with network.hub():
        trial = Trial(folder, HOTSPOT, LAYOUT)
        trial.name_machines()
        try:
            trial.start("slices", 50, ["--checkpoint-every=1", *options])
            trial.is_whole_again()
            yield trial
        finally:
            crash_together(trial.machines)


@pytest.mark.xfail(strict=False, reason="only under TLS does etcd dial through its node")
def test_an_insecure_run_goes_on_when_connections_are_reset_while_no_name_resolves(tmp_path):
    with named_machines(tmp_path, "--insecure") as trial:
        lose_names_and_connections(trial)
        tick = trial.wait_for("the gateway answers")["tick"]
        time.sleep(8)
        status = trial.wait_for("the gateway answers")
        assert status["saved_tick"] > tick + 15, status["reason"]


@pytest.mark.xfail(strict=False, reason="the supervisor waits out a lookup for each member that it asks")
def test_etcd_is_soon_started_again_while_the_name_server_is_silent(tmp_path):
    with named_machines(tmp_path) as trial:
        machine = trial.machines[0]
        with machine.network.entered():
            network.run("ip", "-batch", "-", script=ROUTE_TO_NOWHERE)
        machine.hosts_file.write_text("127.0.0.1 localhost\n")
        time.sleep(3)  # for the supervisor's next look at the others
        machine.kill("etcd")
        time.sleep(5)
        assert machine.pids("etcd")
