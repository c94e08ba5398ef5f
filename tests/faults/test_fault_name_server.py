"""Neither etcd nor its supervisor needs the name server for a name that has once resolved."""

import time
from contextlib import contextmanager

from faultlab import network
from faultlab.machine import crash_together
from faultlab.program import HOTSPOT
from faultlab.trial import Trial, skip_without_rights
from test_fault_names import LAYOUT, lose_names_and_connections

ROUTE_TO_NOWHERE = "route add default via 198.18.0.200\nneigh add 198.18.0.200 lladdr 02:00:00:00:00:77 dev eth0\n"
ONE_LOOKUP_S = 10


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


def test_an_insecure_run_goes_on_when_connections_are_reset_while_no_name_resolves(tmp_path):
    with named_machines(tmp_path, "--insecure") as trial:
        lose_names_and_connections(trial)
        trial.goes_on()


def test_etcd_is_soon_started_again_while_the_name_server_is_silent(tmp_path):
    with named_machines(tmp_path) as trial:
        machine = trial.machines[0]
        with machine.network.entered():
            network.run("ip", "-batch", "-", script=ROUTE_TO_NOWHERE)
        machine.hosts_file.write_text("127.0.0.1 localhost\n")
        time.sleep(3)  # for the supervisor's next look at the others
        dead = set(machine.pids("etcd"))
        machine.kill("etcd")
        deadline = time.monotonic() + ONE_LOOKUP_S
        while not set(machine.pids("etcd")) - dead:
            assert time.monotonic() < deadline, "the supervisor waits for the name server"
            time.sleep(0.1)
