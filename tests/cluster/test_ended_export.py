"""An export that has paused the run is interrupted, or killed."""

import os
import signal
import subprocess
import threading
from contextlib import contextmanager, suppress
from http.server import ThreadingHTTPServer

import pytest
from cluster import TIMEOUT_S, TICKGRID, eventually, processes_in
from fires import CALM, write_scenario
from test_brief_outages import HeldRun

SOONER_THAN_A_REQUEST_S = 60


@contextmanager
def exporting(folder, *source):
    """Nothing outlives this, since it might call on a port that another test has taken."""
    command, marked = [TICKGRID, "export", *source, "--out", folder / "out"], {"TICKGRID_TEST": str(folder / "out")}
    options = dict(env=os.environ | marked, stderr=subprocess.PIPE, text=True, start_new_session=True)
    with subprocess.Popen(command, **options) as export:
        try:
            yield export
        finally:
            export.kill()
            for pid in processes_in(folder / "out"):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)


def large_fire(folder):
    scar = {"perimeter": [[[100, 100], [2300, 100], [2300, 2300], [100, 2300]]]}
    landscape = dict(generate="uniform", fuel=2, side_m=24_000)
    return write_scenario(folder, 100_000, landscape=landscape, weather=CALM, ignitions=[scar], cell_m=10, tick_s=5)


class StuckRun(HeldRun):
    """It answers no request that begins with one of `stuck_on` until it is `freed`, once it has been asked to pause."""

    def is_stuck(self):
        if self.server.orders and self.path.startswith(self.server.stuck_on) and not self.server.freed.is_set():
            self.server.waited_for.set()
            return self.server.freed.wait(TIMEOUT_S)
        return False

    def do_GET(self):
        if not self.is_stuck():
            super().do_GET()

    def do_POST(self):
        self.server.orders.append(self.path)
        if not self.is_stuck():
            self.server.obeyed.append(self.path)
            self.answer(200, {"tick": 7})


@contextmanager
def stuck_export(folder, *stuck_on):
    with ThreadingHTTPServer(("127.0.0.1", 0), StuckRun) as gateway:
        gateway.orders, gateway.obeyed, gateway.stuck_on = [], [], stuck_on
        gateway.waited_for, gateway.freed = threading.Event(), threading.Event()
        threading.Thread(target=gateway.serve_forever, args=[0.02], daemon=True).start()
        try:
            with exporting(folder, "--url", f"http://127.0.0.1:{gateway.server_port}") as export:
                assert gateway.waited_for.wait(TIMEOUT_S)
                yield gateway, export
        finally:
            gateway.freed.set()
            gateway.shutdown()


def has_lifted_its_pause(gateway):
    return gateway.orders[0].replace("pause", "resume") in gateway.obeyed


@pytest.mark.parametrize("stuck_on", ["/v1/pause", "/v1/cells"])
def test_ctrl_c_ends_the_wait_and_lifts_the_pause(tmp_path, stuck_on):
    with stuck_export(tmp_path, stuck_on) as (gateway, export):
        export.send_signal(signal.SIGINT)
        said = export.communicate(timeout=SOONER_THAN_A_REQUEST_S)[1]
        assert export.returncode == 1 and "interrupted" in said, said
        eventually("the pause to be lifted", lambda: has_lifted_its_pause(gateway))


def test_ctrl_c_does_not_wait_for_a_pause_that_can_be_lifted_only_later(tmp_path):
    with stuck_export(tmp_path, "/v1/cells", "/v1/resume") as (gateway, export):
        export.send_signal(signal.SIGINT)
        assert "still paused" in export.communicate(timeout=SOONER_THAN_A_REQUEST_S)[1]
        gateway.freed.set()
        eventually("the pause to be lifted", lambda: has_lifted_its_pause(gateway))


def test_a_killed_export_lifts_its_own_pause(tmp_path):
    with stuck_export(tmp_path, "/v1/cells") as (gateway, export):
        os.killpg(export.pid, signal.SIGKILL)
        eventually("the pause to be lifted", lambda: has_lifted_its_pause(gateway))


def test_a_pause_that_was_never_confirmed_is_lifted_again_in_case_it_came_late(tmp_path):
    with stuck_export(tmp_path, "/v1/pause") as (gateway, export):
        export.kill()
        eventually("two orders to lift it", lambda: len(gateway.obeyed) == 2)


def test_a_run_goes_on_after_its_export_is_killed(up, tmp_path):
    cluster = up(large_fire(tmp_path), 1, tick_ms=200)
    cluster.await_tick(0)
    with exporting(tmp_path, "--dir", cluster.run_dir) as export:
        eventually("its pause", lambda: cluster.gateway.status()["intent"] == "pause" or export.poll() is not None)
        export.kill()
        cluster.await_status("the run to go on", lambda status: status["intent"] == "run")
