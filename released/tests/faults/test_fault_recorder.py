"""The recorder itself must not hang, or a trial that the system has passed would fail."""

import json
import subprocess
import sys
import time

from faultlab import recorder
from faultlab.trial import is_outside_the_protocol

pytestmark = is_outside_the_protocol

# Each wait of the main thread lingers where a signal rarely finds it: inside the event's lock.
UNLUCKY = """
import runpy, sys, threading, time
wait = threading.Event.wait
def wait_inside_the_lock(event, timeout=None):
    if timeout is None or threading.current_thread() is not threading.main_thread() or event.is_set():
        return wait(event, timeout)
    with event._cond:
        time.sleep(timeout)
threading.Event.wait = wait_inside_the_lock
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""


def test_the_recorder_closes_its_record_whenever_the_signal_comes(tmp_path):
    def await_entry(kind, after_s=0):
        deadline_s = time.monotonic() + 60
        while time.monotonic() < deadline_s:
            entries = map(json.loads, history.read_text().split("\n")[:-1])
            if any(entry["kind"] == kind and entry["asked_s"] > after_s for entry in entries):
                return
            time.sleep(0.1)
        raise TimeoutError(f"it has not recorded any {kind}")

    history = tmp_path / "history.jsonl"
    history.touch()
    arguments = ["http://127.0.0.1:1", "--history", history, "--model", "hotspot", "--window", "0", "0", "9", "9"]
    with subprocess.Popen([sys.executable, "-c", UNLUCKY, recorder.__file__, *arguments]) as clients:
        try:
            await_entry("status")
            time.sleep(0.5)
            clients.terminate()
            # Nobody answers, so it never gets beyond the first step of closing, which is to repeat an input.
            await_entry("input", after_s=time.monotonic() + 2)
        finally:
            clients.kill()
