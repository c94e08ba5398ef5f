"""After SIGTERM to every process, machines give up too soon if etcd's disks are slow.

journal/bug-slow-etcd-outlasts-patience.md says why.
"""

from contextlib import ExitStack

import pytest
import test_endings
from hotspot import steady_fire
from machines import Machines
from test_etcd_slow_disk import SYNCS


@pytest.mark.xfail(strict=False, reason="a machine waits 10 s for a leader, and 5 s for the others' save")
def test_heads_stay_for_the_save_though_each_sync_takes_a_quarter_of_a_second(tmp_path, monkeypatch):
    slow_etcd = tmp_path / "etcd"
    slow_etcd.write_text(f"#!/bin/sh\n{SYNCS.format(250_000)}\n")
    slow_etcd.chmod(0o755)
    monkeypatch.setenv("TICKGRID_ETCD", str(slow_etcd))
    with ExitStack() as stack:

        def machines(scenario, count, **options):
            cluster = Machines(scenario, count, tmp_path, **options)
            stack.callback(cluster.forget_disks)
            stack.callback(cluster.crash)
            return cluster

        endless = steady_fire(ticks=1_000_000).write(tmp_path)
        test_endings.test_heads_stay_for_the_save_when_every_process_gets_sigterm(machines, endless)
