"""The map page, in a real browser."""

import os
import subprocess
from pathlib import Path

from cluster import PATIENCE_S
from harness.local import ROOT, TICKGRID
from hotspot import steady_fire


def visit(cluster):
    modules = Path(TICKGRID).parents[1] / "web/node_modules"
    cluster.await_state("running")
    command = ["node", ROOT / "web/test/visit.cjs", cluster.gateway.url]
    subprocess.run(command, env={**os.environ, "NODE_PATH": str(modules)}, check=True, timeout=2 * PATIENCE_S)


def test_the_page_finds_and_shows_any_model(up, tmp_path):
    visit(up(steady_fire(ticks=1_000_000).write(tmp_path), 3))
