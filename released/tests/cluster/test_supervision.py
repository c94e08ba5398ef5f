"""What `up` does with its processes, its folder and its terminal."""

import os
import pty
import re
import signal
import socket
import subprocess
from contextlib import ExitStack, suppress

import pytest
from cluster import TIMEOUT_S, TINY, assert_published, assert_undisturbed, eventually, processes_in, tickgrid
from harness import golden
from harness.local import TICKGRID
from hotspot import steady_fire
from local_etcd import OwnersClient
from test_endings import SLOW_CHECKPOINTS
from test_libraries import compile_library


def test_nothing_outlives_up_even_if_it_is_killed(up):
    cluster = up(TINY, 2, stay=True)
    cluster.await_tick(0)
    for role in ("worker", "etcd"):
        os.kill(cluster.processes(role)[0]["pid"], signal.SIGSTOP)
    cluster.up.kill()
    eventually("all to be gone", lambda: not cluster.survivors())


def test_everything_listens_on_loopback(up):
    cluster = up(TINY, 2, stay=True)
    cluster.await_tick(0)
    cluster.await_status("every store", lambda status: status["store_count"] == 3)
    eventually("every process", lambda: len(cluster.processes()) >= 11)
    pids = {str(process["pid"]) for process in cluster.processes()}
    sockets = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    ours = [line.split()[3] for line in sockets if pids & set(re.findall(r"pid=(\d+)", line))]
    assert len(pids) == 11 and len(ours) >= 11
    assert all(address.startswith("127.") for address in ours), ours


@pytest.mark.sanitized
def test_a_resumed_run_needs_none_of_its_old_ports_and_prints_only_what_is_new(up, reference):
    first = up(TINY, 2, tick_ms=0, ticks=50, stay=True)
    first.await_state("finished")
    addresses = [process[key].split(":") for process in first.processes() for key in ("address", "metrics")]
    first.stop()
    assert first.up.returncode == 0
    with ExitStack() as taken:
        for host, port in addresses:
            with suppress(OSError):
                taken.enter_context(socket.create_server((host, int(port))))
        assert_undisturbed(up(TINY, 3, tick_ms=0).finish(), reference(TINY)[50:])


def test_editing_the_scenario_cannot_split_a_run(up, tmp_path):
    scenario = steady_fire(ticks=1_000_000).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=20)
    cluster.await_tick(0)
    original = scenario.rename(tmp_path / "original.toml")
    scenario.write_text("nonsense")
    os.kill(cluster.processes("worker")[0]["pid"], signal.SIGKILL)
    last = cluster.await_status("a rollback", lambda status: status["generation"] > 1)["tick"] + 20
    assert_published(cluster.stream(last), golden.reference(original, "--ticks", last + 1))


def test_a_process_that_cannot_start_is_tried_ever_less_often(up, tmp_path):
    attempts = tmp_path / "attempts"
    broken = tmp_path / "etcd"
    broken.write_text(f'#!/bin/sh\ncase "$1" in *-0) date +%s.%N >>{attempts} ;; esac\nexit 1\n')
    broken.chmod(0o755)
    cluster = up(TINY, 1, environment={"TICKGRID_ETCD": str(broken)})
    eventually("a complaint", lambda: "etcd 0 exited with status 1" in cluster.complaints())
    times = eventually("six attempts", lambda: len(lines := attempts.read_text().split()) >= 6 and lines)
    assert float(times[5]) - float(times[4]) >= 0.5


def test_missing_etcd(tmp_path):
    result = tickgrid("up", TINY, "--workers", 1, "--dir", tmp_path / "run", env={"TICKGRID_ETCD": "/absent"})
    assert result.returncode == 2 and "TICKGRID_ETCD" in result.stderr
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("printed", ["etcd Version: 3.40.1", "etcd Version: 4.0.0", "something else"])
def test_an_etcd_whose_log_we_cannot_read_is_refused(tmp_path, printed):
    etcd = tmp_path / "etcd"
    etcd.write_text(f"#!/bin/sh\necho {printed}\n")
    etcd.chmod(0o755)
    result = tickgrid("up", TINY, "--workers", 1, "--dir", tmp_path / "run", env={"TICKGRID_ETCD": str(etcd)})
    assert result.returncode == 2 and printed in result.stderr and "only for etcd 3.4" in result.stderr
    assert not (tmp_path / "run").exists()


def test_an_etcd_that_cannot_serve_a_large_log_is_refused(tmp_path):
    etcd = tmp_path / "etcd"
    etcd.write_text("#!/bin/sh\necho etcd Version: 3.4.20\n")
    etcd.chmod(0o755)
    result = tickgrid("up", TINY, "--workers", 1, "--dir", tmp_path / "run", env={"TICKGRID_ETCD": str(etcd)})
    assert result.returncode == 2 and "3.4.21 or later" in result.stderr


def test_a_full_etcd_is_not_taken_for_a_lost_quorum(up, tmp_path):
    cluster = up(steady_fire(1_000_000, radius=20).write(tmp_path), 1, tick_ms=20)
    cluster.await_tick(0)
    member = OwnersClient(cluster.processes("etcd")[0])
    member.timeout_s = TIMEOUT_S
    member.post("/v3/maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE"})
    halted = cluster.await_status("the cause", lambda status: "etcdctl alarm disarm" in status["reason"])
    assert "database space exceeded" in halted["reason"]
    member.post("/v3/maintenance/alarm", {"action": "DEACTIVATE", "alarm": "NOSPACE"})
    cluster.await_tick(halted["runnable_tick"] + 1)


def test_logs_are_bounded(up):
    cluster = up(TINY, 1, stay=True)
    cluster.await_tick(0)
    log = cluster.run_dir / "logs" / "store-0.log"
    with open(log, "ab") as file:
        file.write(b"old\n" * (3 << 20))
    eventually("the log to be cut", lambda: log.stat().st_size < 1 << 20)
    assert b"old\n" in log.with_suffix(".log.1").read_bytes()


def test_ctrl_c_at_a_terminal_saves_and_stops(tmp_path):
    scenario = steady_fire(ticks=1_000_000).write(tmp_path)
    words = ["up", scenario, "--workers=2", "--dir", tmp_path / "run", "--listen=127.0.0.1:0", "--checkpoint-every=0"]
    terminal, its_end = pty.openpty()
    environment = os.environ | {"TERM": "xterm", "NO_COLOR": "1", "TICKGRID_TEST": str(tmp_path)}
    streams = {name: its_end for name in ("stdin", "stdout", "stderr")}
    process = subprocess.Popen(["setsid", "--ctty", TICKGRID, *map(str, words)], env=environment, **streams)
    os.close(its_end)
    screen = b""
    try:
        while not re.search(rb"running.*\n.* tick \d\d of 999999", screen):
            screen += os.read(terminal, 4096)
        os.write(terminal, b"\x03")
        with suppress(OSError):
            while True:
                screen += os.read(terminal, 4096)
        assert process.wait(TIMEOUT_S) == 128 + signal.SIGINT
    finally:
        process.kill()
        os.close(terminal)
    assert not processes_in(tmp_path)
    for shown in (b"the map is at http://127.0.0.1:", b"tick time", b"balance", b"epoch", b"resumes after tick"):
        assert shown in screen
    assert b"started again" not in screen


def test_ctrl_c_waits_for_a_slow_save(up, tmp_path):
    slow = compile_library(tmp_path / "slow.so", SLOW_CHECKPOINTS.replace("sleep(7)", "sleep(3)"))
    scenario = steady_fire(1_000_000, radius=20).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0, environment={"LD_PRELOAD": str(slow)})
    cluster.await_tick(0)
    cluster.await_state("running")
    cluster.up.send_signal(signal.SIGINT)
    assert cluster.up.wait(TIMEOUT_S) == 128 + signal.SIGINT
    # It does not try if the signal finds the run halted for a moment.
    assert ("saving before" in cluster.complaints()) == ("resumes after tick" in cluster.complaints())


def test_a_store_that_is_told_to_end_does_not_pass_for_one_that_has_drained(up):
    """Slurm signals every process, so this exit can come just after a `node` has asked its store to drain."""
    cluster = up(TINY, 1, stay=True)
    cluster.await_status("every store", lambda status: status["store_count"] == 3)
    os.kill(cluster.processes("store")[0]["pid"], signal.SIGTERM)
    said = eventually("its exit", lambda: re.search(r"store 0 exited with status (\d+)", cluster.complaints()))
    assert said[1] != "0"
