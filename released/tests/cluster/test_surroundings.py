"""`up` goes on supervising, whatever becomes of its program's file or of its terminal."""

import os
import pty
import shutil
import signal
import subprocess
import termios
from contextlib import suppress
from pathlib import Path

from cluster import TIMEOUT_S, eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import TICKGRID, TIED_TO_US, kill_with_children, listed_processes, private_address
from hotspot import steady_fire


def test_a_process_is_started_again_from_the_program_that_is_running(up, tmp_path):
    program = Path(shutil.copy(TICKGRID, tmp_path / "tickgrid"))
    cluster = up(steady_fire(ticks=1_000_000).write(tmp_path), 1, program=program, tick_ms=20)
    before = cluster.await_tick(5)["tick"]
    program.unlink()
    os.kill(cluster.processes("worker")[0]["pid"], signal.SIGKILL)
    cluster.await_status("the run to go on", lambda now: now["generation"] > 1 and (now["tick"] or 0) > before + 20)
    assert Path(f"/proc/{cluster.processes('worker')[0]['pid']}/comm").read_text() == "tickgrid\n"


def test_a_terminal_that_takes_no_output_holds_nothing_up(tmp_path):
    scenario, run, listen = steady_fire(ticks=1_000_000).write(tmp_path), tmp_path / "run", private_address()

    def is_running():
        with suppress(*UNREACHABLE):
            reply = Gateway(f"http://{listen}").request("GET", "/v1/status")
            return reply.status == 200 and reply.json()["state"] == "running"

    def workers():
        return {worker["pid"] for worker in listed_processes(run, "worker")}

    keyboard, terminal = pty.openpty()
    termios.tcflow(terminal, termios.TCOOFF)
    command = [*TIED_TO_US, TICKGRID, "up", scenario, "--workers", "1", "--dir", run, "--listen", listen]
    up = subprocess.Popen(command, stdout=terminal, stderr=terminal, env=os.environ | {"TERM": "xterm"})
    try:
        eventually("the run to start", is_running)
        (first,) = workers()
        os.kill(first, signal.SIGKILL)
        eventually("another worker", lambda: workers() - {first})
        up.terminate()
        assert up.wait(TIMEOUT_S) == 128 + signal.SIGTERM
    finally:
        kill_with_children(up, run)
        os.close(keyboard)
        os.close(terminal)
