"""A supervisor whose machine has run out of something."""

import resource
import subprocess

import pytest
from cluster import PATIENCE_S, TINY, tickgrid
from harness.local import TICKGRID
from hotspot import steady_fire
from machines import machine_name


def test_a_scale_that_cannot_be_done_is_refused_and_the_run_goes_on(up, tmp_path):
    cluster = up(steady_fire(ticks=1_000_000).write(tmp_path), 1, tick_ms=20)
    cluster.await_tick(0)
    resource.prlimit(cluster.up.pid, resource.RLIMIT_NOFILE, (160, 160))
    result = tickgrid("scale", "--dir", cluster.run_dir, "--workers", 60)
    assert result.returncode == 1 and "cannot scale to 60 workers" in result.stderr
    cluster.scale(2)
    cluster.await_workers(2)


def test_a_node_on_a_full_disk_exits_so_that_systemd_tries_again(machines, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    cluster, disk = machines(TINY, 3), tmp_path / "disk"
    disk.mkdir()
    script = 'mount -t tmpfs -o size=4k,mode=700 small "$0" && echo full > "$0/filler" && exec "$@"'
    node = [TICKGRID, "node", cluster.cluster, "--name", machine_name(0), "--data", disk / "data"]
    command = ["unshare", "--mount", "sh", "-c", script, disk, *node]
    result = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert "No space left" in result.stderr and result.returncode == 1
