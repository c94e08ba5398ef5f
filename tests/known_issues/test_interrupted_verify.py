import os
import subprocess

import pytest
from cluster import PATIENCE_S, TINY, eventually
from harness.local import TICKGRID


@pytest.mark.xfail(strict=False, reason="an interrupted verify leaves its copy of etcd's data in TMPDIR")
def test_an_interrupted_verify_leaves_no_temporary_files(start, tmp_path):
    cluster = start(TINY.read_text(), 1, tick_ms=0, ticks=20)
    cluster.finish()
    scratch = tmp_path / "t"
    scratch.mkdir()
    with subprocess.Popen(
        [TICKGRID, "verify", "--dir", cluster.run_dir], env={**os.environ, "TMPDIR": scratch}
    ) as verify:
        eventually("its copy", lambda: any(scratch.iterdir()) or verify.poll() is not None)
        verify.terminate()
        verify.wait(PATIENCE_S)
    assert not any(scratch.iterdir())
