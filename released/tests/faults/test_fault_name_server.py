"""Neither etcd nor its supervisor needs the name server for a name that has once resolved."""

import time
from contextlib import contextmanager

from faultlab import margins, network
from faultlab.machine import crash_together
from faultlab.program import HOTSPOT
from faultlab.trial import Trial, is_outside_the_protocol, skip_without_rights
from test_fault_names import LAYOUT, lose_names_and_connections

pytestmark = is_outside_the_protocol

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


def assert_within(seconds, what, condition):
    """The limits are below the 10 s of one lookup. The last look begins once the time is up."""
    deadline_s = time.monotonic() + seconds
    while True:
        is_last_look = time.monotonic() >= deadline_s
        if condition():
            margins.note(what, time.monotonic() - deadline_s + seconds, seconds)
            return
        assert not is_last_look, f"waited {seconds} s in vain for {what}"
        time.sleep(0.1)


def test_an_insecure_run_goes_on_when_connections_are_reset_while_no_name_resolves(tmp_path):
    with named_machines(tmp_path, "--insecure") as trial:
        lose_names_and_connections(trial)
        tick = trial.wait_for("the gateway answers")["tick"]
        assert_within(8, "the run to be saved", lambda: (trial.wait_for("an answer")["saved_tick"] or 0) > tick + 15)


def test_etcd_is_soon_started_again_while_the_name_server_is_silent(tmp_path):
    with named_machines(tmp_path) as trial:
        machine = trial.machines[0]
        with machine.network.entered():
            network.run("ip", "-batch", "-", script=ROUTE_TO_NOWHERE)
        machine.hosts_file.write_text("127.0.0.1 localhost\n")
        time.sleep(3)  # for the supervisor's next look at the others
        dead = set(machine.pids("etcd"))
        machine.kill("etcd")
        assert_within(5, "etcd to be started again", lambda: set(machine.pids("etcd")) - dead)
