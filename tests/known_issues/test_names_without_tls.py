"""Without TLS, etcd dials its peers itself, and remembers no address."""

import time

import pytest

from faultlab import network
from faultlab.machine import crash_together
from faultlab.program import HOTSPOT
from faultlab.trial import Trial, skip_without_rights
from test_fault_names import LAYOUT, lose_names_and_connections


@pytest.mark.xfail(strict=False, reason="only under TLS does etcd dial through its node")
def test_an_insecure_run_goes_on_when_connections_are_reset_while_no_name_resolves(tmp_path):
    skip_without_rights()
    with network.hub():
        trial = Trial(tmp_path, HOTSPOT, LAYOUT)
        trial.name_machines()
        try:
            trial.start("slices", 50, ["--insecure", "--checkpoint-every=1"])
            trial.is_whole_again()
            lose_names_and_connections(trial)
            tick = trial.wait_for("the gateway answers")["tick"]
            time.sleep(8)
            status = trial.wait_for("the gateway answers")
            assert status["saved_tick"] > tick + 15, status["reason"]
        finally:
            crash_together(trial.machines)
