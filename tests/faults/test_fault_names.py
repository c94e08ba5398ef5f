"""Machines that go by host names, which stop resolving."""

import subprocess
import time

from faultlab.trial import under_load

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
