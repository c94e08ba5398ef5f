"""A run that has lost every copy of an archive of its log."""

import re
import signal

from cluster import eventually, tickgrid
from harness import golden
from harness.local import send_signal
from hotspot import steady_fire
from snapshots import assert_true_snapshot, take_snapshot


def test_it_can_still_be_snapshotted(up, tmp_path):
    def report():
        return tickgrid("verify", "--dir", cluster.run_dir).stdout

    scenario = steady_fire(ticks=1_000_000, radius=5).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=0)
    eventually("an archive", lambda: list(cluster.run_dir.glob("stores/*/archive*")))
    archived = int(eventually("its entry", lambda: re.search(r"archives of the log, through tick (\d+)", report()))[1])
    cluster.await_tick(archived + 10)
    cluster.await_all_stores()
    cluster.gateway.post("/v1/pause")
    rest = cluster.await_status("its rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"])
    eventually("its last copies", lambda: "archives of" in (now := report()) and "/archive-" not in now)
    stores = [store["pid"] for store in cluster.processes("store")]
    send_signal(stores, signal.SIGSTOP)
    for archive in cluster.run_dir.glob("stores/*/archive*"):
        archive.unlink()
    # Stores and gateways remember what they have lately read.
    old = cluster.processes("gateway")[0]["pid"]
    send_signal([old, *stores], signal.SIGKILL)
    eventually("another gateway", lambda: {process["pid"] for process in cluster.processes("gateway")} - {old})
    cluster.await_tick(0)

    assert take_snapshot(tmp_path / "out", "--dir", cluster.run_dir)["tick"] == rest["tick"]
    ticks = [record["tick"] for record in golden.read(tmp_path / "out/records.jsonl")]
    assert ticks == list(range(rest["tick"] + 1 - len(ticks), rest["tick"] + 1))
    assert archived not in ticks
    assert_true_snapshot(tmp_path / "out", scenario)
