"""`up --json` with a reader that does not read."""

import fcntl
import os
import signal
import subprocess
from contextlib import suppress

from cluster import PATIENCE_S, TINY, eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import TICKGRID, TIED_TO_US, kill_with_children, private_address


def test_a_signal_ends_the_wait_for_the_reader_and_up_says_what_is_missing(tmp_path):
    run, listen = tmp_path / "run", private_address()

    def is_finished():
        with suppress(*UNREACHABLE):
            reply = Gateway(f"http://{listen}").request("GET", "/v1/status")
            return reply.status == 200 and reply.json()["state"] == "finished"

    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    options = ["--workers=1", "--tick-ms=0", "--ticks=100", "--json", "--dir", run, "--listen", listen]
    up = subprocess.Popen([*TIED_TO_US, TICKGRID, "up", TINY, *options], stdout=writer, stderr=subprocess.PIPE)
    try:
        eventually("the run to finish", is_finished)
        up.terminate()
        assert b"the reader has not taken all" in up.communicate(timeout=PATIENCE_S)[1]
        assert up.returncode == 128 + signal.SIGTERM
    finally:
        kill_with_children(up, run)
        os.close(reader)
        os.close(writer)
