"""Follows docs/forecasting.md, word for word but for the gateway's address and the number of workers."""

import os
import re
import subprocess
import sys
from pathlib import Path

from cluster import TIMEOUT_S
from harness.local import ROOT, TICKGRID
from odds import files_in, places_in


def test_the_day(up, tmp_path):
    page = (ROOT / "docs/forecasting.md").read_text()
    first, *steps = re.findall(r"(?m)^    (.+)$|^```python\n((?s:.*?))^```", page)
    scenario, tick_ms = re.fullmatch(r"tickgrid up (\S+) --dir fire --tick-ms (\d+)", first[0]).groups()
    cluster = up(ROOT / scenario, 1, tick_ms=tick_ms)
    cluster.await_tick(0)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "fire").symlink_to(cluster.run_dir)
    settings = os.environ | {
        "PATH": f"{Path(TICKGRID).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(ROOT / "python"),
    }
    for shell, python in steps:
        command = [sys.executable, "-B"] if python else ["bash", "-o", "pipefail"]
        text = (shell or python).replace("http://127.0.0.1:8700", cluster.gateway.url)
        subprocess.run([*command, "-c", text], cwd=tmp_path, env=settings, check=True, timeout=TIMEOUT_S)
    cluster.finish()

    noon, what_if, odds = (places_in(tmp_path / name) for name in ("noon", "what-if", "odds"))
    assert (noon["Millbrook"]["odds"], what_if["Millbrook"]["odds"], odds["Millbrook"]["odds"]) == ("1", "0", "1")
    newer = places_in(tmp_path / "new-weather")["North Camp"]
    assert (noon["North Camp"]["odds"], newer["odds"]) == ("0", "1") and 0 < float(odds["Ridge Road"]["odds"]) < 1
    assert odds["North Camp"]["arrival_p10"] < newer["arrival_p50"] < odds["North Camp"]["arrival_p90"]
    assert "[[40,340],[120,350]]" in next(cluster.run_dir.glob("superseded/*/inputs.jsonl")).read_text()
    [line] = (tmp_path / "noon/forecast_inputs.jsonl").read_text().splitlines()
    assert line == '{"tick":0,"input":{"kind":"firebreak","line":[[40,335],[120,345]]}}'
    assert (
        files_in(tmp_path / "all").keys()
        == files_in(tmp_path / "from-python").keys()
        == files_in(tmp_path / "odds").keys()
    )
    assert (tmp_path / "odds.nc").exists()
