"""A supervisor whose machine has run out of something."""

import os
import resource
import socket
import subprocess

import pytest
from cluster import TIMEOUT_S, TINY, tickgrid
from harness.gateway import Gateway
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


def test_up_outlives_a_scrape_of_etcd_for_which_it_has_no_descriptor(up):
    cluster = up(TINY, 1, tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    host, _, port = cluster.processes("etcd")[0]["metrics"].rpartition(":")
    limits = resource.prlimit(cluster.up.pid, resource.RLIMIT_NOFILE)
    with socket.create_connection((host, int(port)), TIMEOUT_S) as scrape:
        # Connections are accepted in order, so the first has its descriptor once the second has been answered.
        assert Gateway(f"http://{host}:{port}", timeout_s=TIMEOUT_S).request("GET", "/").status == 404
        resource.prlimit(cluster.up.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        scrape.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        assert scrape.recv(12) == b"HTTP/1.1 503"
    resource.prlimit(cluster.up.pid, resource.RLIMIT_NOFILE, limits)


def test_strangers_at_all_of_its_ports_leave_up_descriptors_of_its_own(up, sockets, tmp_path):
    limit, program = 1024, tmp_path / "limited"
    program.write_text(f'#!/bin/sh\nexec prlimit --nofile={limit} "{TICKGRID}" "$@"\n')
    program.chmod(0o700)
    cluster = up(TINY, 1, program=program, tick_ms=0, ticks=5, stay=True)
    cluster.await_state("finished")
    listening = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    addresses = [line.split()[3].rpartition(":") for line in listening if f"pid={cluster.up.pid}," in line]
    for stranger in range(limit // 4):
        for host, _, port in addresses:
            source = f"127.0.1.{1 + stranger % 250}", 0
            sockets.enter_context(socket.create_connection((host, int(port)), TIMEOUT_S, source))
    assert len(os.listdir(f"/proc/{cluster.up.pid}/fd")) < 0.9 * limit


def test_a_node_on_a_full_disk_exits_so_that_systemd_tries_again(machines, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    cluster, disk = machines(TINY, 3), tmp_path / "disk"
    disk.mkdir()
    script = 'mount -t tmpfs -o size=4k,mode=700 small "$0" && echo full > "$0/filler" && exec "$@"'
    node = [TICKGRID, "node", cluster.cluster, "--name", machine_name(0), "--data", disk / "data"]
    command = ["unshare", "--mount", "sh", "-c", script, disk, *node]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert "No space left" in result.stderr and result.returncode == 1
