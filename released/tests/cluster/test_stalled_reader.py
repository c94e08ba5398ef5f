"""`up --json` with a reader that does not read."""

import fcntl
import os
import signal
import subprocess
from contextlib import suppress

import pytest
from cluster import TIMEOUT_S, TINY, eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import TICKGRID, TIED_TO_US, kill_with_children, listed_processes, private_address


def is_finished(address):
    with suppress(*UNREACHABLE):
        reply = Gateway(f"http://{address}").request("GET", "/v1/status")
        return reply.status == 200 and reply.json()["state"] == "finished"


@pytest.mark.parametrize(
    "cause, lacks_a_store", [(signal.SIGTERM, False), (signal.SIGPIPE, False), (signal.SIGPIPE, True)]
)
def test_a_signal_ends_the_wait_for_the_reader_and_up_says_what_is_missing(tmp_path, cause, lacks_a_store):
    run, listen = tmp_path / "run", private_address()
    reader, writer = map(open, os.pipe(), ("rb", "wb"))
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    pace = f"--tick-ms={80 if lacks_a_store else 0}"
    options = ["--workers=1", pace, "--ticks=100", "--json", "--dir", run, "--listen", listen]
    up = subprocess.Popen([*TIED_TO_US, TICKGRID, "up", TINY, *options], stdout=writer, stderr=subprocess.PIPE)
    try:
        if lacks_a_store:
            eventually("three witnesses", lambda: len(list(run.glob("stores/*/witness"))) == 3)
            os.kill(listed_processes(run, "store")[0]["pid"], signal.SIGSTOP)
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
