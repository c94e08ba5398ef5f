"""A run that has lost every copy of an archive of its log."""

import signal
import subprocess

from cluster import eventually
from harness.local import TICKGRID, send_signal
from showing import disc, known, within


@known("assert has_succeeded", "K142: a snapshot needs the records of every tick")
def test_it_can_still_be_snapshotted(start, tmp_path):
    def archives():
        return list(cluster.run_dir.glob("stores/*/archive*"))

    cluster = start(disc(tmp_path, (0, 5)), 1, tick_ms=0)
    eventually("an archive", lambda: len(archives()) > 1)
    cluster.gateway.post("/v1/pause")
    cluster.await_status("its rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"])
    for archive in archives():
        archive.unlink(missing_ok=True)
    # A gateway remembers the recent records.
    old = cluster.processes("gateway")[0]["pid"]
    send_signal([old], signal.SIGKILL)
    eventually("another gateway", lambda: {process["pid"] for process in cluster.processes("gateway")} - {old})
    cluster.await_tick(0)
    with subprocess.Popen([TICKGRID, "snapshot", "--dir", cluster.run_dir, "--out", tmp_path / "out"]) as command:
        within(15, lambda: command.poll() is not None)
        has_succeeded = command.poll() == 0
        command.kill()
    assert has_succeeded
