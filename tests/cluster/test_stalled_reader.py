"""`up --json` with a reader that does not read."""

import fcntl
import os
import signal
import subprocess
from contextlib import suppress

import pytest
from cluster import TIMEOUT_S, TINY, eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import TICKGRID, TIED_TO_US, kill_with_children, private_address


def is_finished(address):
    with suppress(*UNREACHABLE):
        reply = Gateway(f"http://{address}").request("GET", "/v1/status")
        return reply.status == 200 and reply.json()["state"] == "finished"


@pytest.mark.parametrize("cause", [signal.SIGTERM, signal.SIGPIPE])
def test_a_signal_ends_the_wait_for_the_reader_and_up_says_what_is_missing(tmp_path, cause):
    run, listen = tmp_path / "run", private_address()
    reader, writer = map(open, os.pipe(), ("rb", "wb"))
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    options = ["--workers=1", "--tick-ms=0", "--ticks=100", "--json", "--dir", run, "--listen", listen]
    up = subprocess.Popen([*TIED_TO_US, TICKGRID, "up", TINY, *options], stdout=writer, stderr=subprocess.PIPE)
    try:
        eventually("the run to finish", lambda: is_finished(listen))
        if cause == signal.SIGPIPE:
            reader.close()
        else:
            up.send_signal(cause)
        assert b"the reader has not taken all" in up.communicate(timeout=TIMEOUT_S)[1]
        assert up.returncode == 128 + cause
    finally:
        kill_with_children(up, run)
        reader.close()
        writer.close()
