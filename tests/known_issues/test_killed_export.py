"""A pause that outlives the export which asked for it, and every process that it had started."""

import os
import signal
import time

import pytest
from cluster import eventually, processes_in
from test_ended_export import exporting, large_fire


@pytest.mark.xfail(strict=False, reason="a holder's pause has no lease")
def test_a_run_goes_on_after_its_export_has_lost_its_machine(start, tmp_path):
    cluster = start(large_fire(tmp_path).read_text(), 1, tick_ms=200)
    cluster.await_tick(0)
    with exporting(tmp_path, "--dir", cluster.run_dir) as export:
        eventually("its pause", lambda: cluster.gateway.status()["intent"] == "pause" or export.poll() is not None)
        export.send_signal(signal.SIGSTOP)
        for pid in set(processes_in(tmp_path / "out")) - {export.pid}:
            os.kill(pid, signal.SIGKILL)
    time.sleep(3)
    assert cluster.gateway.status()["intent"] == "run"
