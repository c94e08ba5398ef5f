"""The benchmark runs, and notices a wrong answer."""

import json
import subprocess
import sys

from cluster import TIMEOUT_S, ROOT, TINY
from harness.golden import golden_file


def measure(folder, *options):
    out = folder / "figures.json"
    command = [sys.executable, ROOT / "bench/measure.py", TINY, "--out", out, "--patience", TIMEOUT_S, *options]
    status = subprocess.run([str(word) for word in command]).returncode
    return status, json.loads(out.read_text())["figures"]


def test_a_run_with_load_inputs_and_a_fault(tmp_path):
    load = ["--forecasters", "--input-every", 0.5, "--kill", "worker@60", "--checkpoint-every", 1]
    status, figures = measure(tmp_path, "--workers", 2, "--tick-ms", 40, *load)
    assert status == 0
    assert figures["totals"]["checked"] == 200
    assert figures["rollbacks"] >= 1
    assert figures["queries"]["answered_per_s"] > 0
    assert figures["usage"].keys() == {"worker", "coordinator", "store", "gateway", "etcd"}


def test_faults_by_rule_while_two_gateways_are_followed(tmp_path):
    faults = ["freeze:etcd_leader@40+0.5", "freeze:gateway@60", "kill:leader@100"]
    options = ["--gateways", 2, "--forecasters", *(f"--fault={fault}" for fault in faults)]
    status, figures = measure(tmp_path, "--workers", 2, "--tick-ms", 40, *options)
    assert (status, figures["totals"]["checked"]) == (0, 200)
    # A fault waits while its rule finds nobody, as during an election, so the next may overtake it.
    etcd, gateway, leader = sorted(figures["faults"], key=lambda fault: fault["what"])
    for fault, role, tick in [(etcd, "etcd", 40), (gateway, "gateway", 60), (leader, "coordinator", 100)]:
        assert fault["victims"][0].split("-")[0] == role and fault["tick"] >= tick


def test_a_wrong_total_fails_it(up, tmp_path):
    wrong = tmp_path / "wrong.jsonl"
    wrong.write_text(golden_file(TINY).read_text().replace('"cells":9978,', '"cells":9979,'))
    cluster = up(TINY, 1, tick_ms=20, stay=True)
    status, figures = measure(tmp_path, "--attach", cluster.gateway.url, "--tick-ms", 20, "--golden", wrong)
    assert (status, figures["totals"]["wrong"]) == (1, [199])
