"""An ensemble's members in parts, on Dask, and for models of one's own."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import tickgrid as client
from cluster import TIMEOUT_S, TINY, tickgrid
from harness import golden
from harness.local import ROOT, TICKGRID
from odds import files_in, grass_fire, rasters_in, refusal, rows_of, snapshot_of, write_towns
from snapshots import succeed, write_inputs

POND = Path(TICKGRID).with_name("pond_model")


def run_parts(words, folder, *parts):
    for part in parts:
        succeed(*words, "--part", part, "--out", folder / part.replace("/", "-of-"))
    return [folder / part.replace("/", "-of-") for part in parts]


@pytest.mark.parametrize("command", ["ensemble", "forecast"])
def test_parts_give_the_same_bytes_however_the_members_are_divided(up, tmp_path, command):
    scenario = grass_fire(tmp_path)
    start = [scenario] if command == "ensemble" else ["--from", snapshot_of(up, scenario, 20), "--hours=0.7"]
    words = [command, *start, "--members=7", "--smoke", "--places", write_towns(tmp_path)]
    succeed(*words, "--threads=3", "--out", tmp_path / "whole")
    for parts in ["0/1"], ["2/3", "0/3", "1/3"], ["3/4", "0/2", "1/4"]:
        merge = [
            "merge",
            *run_parts([*words, f"--threads={len(parts)}"], tmp_path, *parts),
            "--out",
            tmp_path / "merged",
        ]
        cores = sorted(os.sched_getaffinity(0))[: len(parts)]
        assert tickgrid(*merge, preexec_fn=lambda: os.sched_setaffinity(0, cores)).returncode == 0
        assert files_in(tmp_path / "merged") == files_in(tmp_path / "whole")
    assert {"places.csv", "members.csv", "pm25_p50.tif", "perimeter.geojson"} < files_in(tmp_path / "whole").keys()


def test_a_part_that_is_missing_doubled_foreign_or_damaged_is_refused(tmp_path):
    words = ["ensemble", grass_fire(tmp_path, 10), "--members=6"]
    first, second, third, half = run_parts(words, tmp_path, "0/3", "1/3", "2/3", "0/2")

    def merging(*parts):
        return refusal("merge", *parts, "--out", tmp_path / "out")

    assert "add the folders of --part 1/3" in merging(first, third)
    assert "count twice" in merging(first, second, third, shutil.copytree(second, tmp_path / "copy"))
    assert "count twice" in merging(first, second, third, half)
    assert "part.json: is missing" in merging(first, second, third, tmp_path)
    spot = write_inputs(tmp_path / "spot", [dict(tick=3, input=dict(kind="ignite", x=9, y=9))])
    for other, why in [
        (["--seed=2"], '--seed is "2", not "1"'),
        (["--ticks=9"], "last tick"),
        (["--inputs", spot], "inputs"),
        (["--wind-degrees=5"], "--wind-degrees"),
        (["--places", write_towns(tmp_path)], "places"),
    ]:
        [foreign] = run_parts([*words, *other], tmp_path / "other", "2/3")
        assert "another ensemble" in (said := merging(first, second, foreign)) and why in said

    member = min(third.glob("member-*"))
    sound = member.read_bytes()
    for spoilt in (
        sound[:-1] + bytes([sound[-1] ^ 1]),
        sound[:-4],
        b"",
        (foreign / member.name).read_bytes(),
        min(first.glob("member-*")).read_bytes(),
    ):
        member.write_bytes(spoilt)
        assert f"(part 2/3) is unfinished, as its {member.name}" in merging(first, second, third)
    (first / "part.json").write_text((first / "part.json").read_text().replace('"part":0', '"part":1'))
    assert "is damaged" in merging(first, second, third)
    assert not (tmp_path / "out").exists()

    assert "1 were there already" in succeed(*words, "--part=2/3", "--out", third) and member.read_bytes() == sound
    succeed("merge", *run_parts(words, tmp_path, "0/3"), second, third, "--out", tmp_path / "out")
    for part in "3/3", "1", "-1/2", "0/0", "0/7":
        assert "--part" in refusal(*words, f"--part={part}", "--out", tmp_path / "none")


def test_dask_gives_the_same_bytes_though_a_worker_is_lost(up, tmp_path, monkeypatch):
    from distributed import LocalCluster

    snapshot, towns = snapshot_of(up, grass_fire(tmp_path), 20), write_towns(tmp_path)
    words = ["--hours=1", "--members=8", "--places", towns, "--out"]
    succeed("forecast", "--from", snapshot, *words, tmp_path / "whole")
    # The first part to end takes its worker with it, before Dask hears of it, and loses its members.
    (program := tmp_path / "doomed").write_text(
        f'#!/bin/sh\n{TICKGRID} "$@" || exit\nfor word; do case $word in --out=*) out=${{word#*=}};; esac; done\n'
        f'if mkdir {tmp_path}/lost 2>/dev/null; then rm "$out"/member-*; kill -{signal.SIGKILL.value} $PPID; fi\n'
    )
    program.chmod(0o755)
    monkeypatch.setenv("TICKGRID", str(program))
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "python"))
    where = dict(host="127.0.0.1", dashboard_address=None, scheduler_port=0, local_directory=str(tmp_path))
    with LocalCluster(n_workers=2, threads_per_worker=1, **where) as dask:
        command = [sys.executable, "-B", ROOT / "examples/dask_members.py", dask.scheduler_address, snapshot]
        printed = subprocess.check_output([*command, *words, tmp_path / "odds"], text=True, timeout=TIMEOUT_S)
    assert "Aside" in printed and (tmp_path / "lost").exists()
    assert files_in(tmp_path / "odds") == files_in(tmp_path / "whole")


def test_a_model_with_no_place_gets_each_members_totals(tmp_path):
    words = ["ensemble", TINY, "--ticks=40", "--members=3", "--vary=ember_rate=1000:9000"]
    succeed("merge", *run_parts(words, tmp_path, "0/2", "1/2"), "--out", tmp_path / "out")
    assert "no wind and moisture" in refusal(*words, "--wind-percent=5", "--out", tmp_path / "out")
    rows = rows_of(tmp_path / "out/members.csv")
    assert sorted(row["ember_rate"] for row in rows) == ["2333", "5000", "7667"]
    for row in rows:
        text = TINY.read_text().replace("seed = 7", f"seed = {row['seed']}").replace("6000", row["ember_rate"])
        (tmp_path / "member.toml").write_text(text)
        last = golden.reference(tmp_path / "member.toml", "--ticks=40")[-1]
        assert {key: str(value) for key, value in last["totals"].items()}.items() | {
            ("digest", last["digest"])
        } < row.items()


def test_a_model_with_no_arrivals_gets_odds_and_percentiles_of_its_fields(tmp_path):
    def pond(seed=1, rain_m=0.5):
        text = f'model = "pond"\nseed = {seed}\nticks = 9\n[pond]\nrain.m = {rain_m}\nsides = [33]\n'
        (tmp_path / "pond.toml").write_text(text)
        return tmp_path / "pond.toml"

    mill = dict(properties=dict(name="Mill", radius_m=0), geometry=dict(type="Point", coordinates=[450_465, 3_739_535]))
    vary = {"rain.m": (0.1, 0.6)}
    odds = client.ensemble(pond(), members=10, vary=vary, places=mill, out=tmp_path / "odds", program=POND)
    runs = []
    for row in rows_of(odds.folder / "members.csv"):
        subprocess.run(
            [POND, "export", "--scenario", pond(row["seed"], row["rain.m"]), "--out", tmp_path / "one"], check=True
        )
        runs.append(rasters_in(tmp_path / "one")["depth_m"])
    depths = {f"depth_m_p{n}": np.sort(runs, 0)[n // 10 - 1].astype("f4") for n in (10, 50, 90)}
    share = np.mean(np.array(runs) >= 1, 0)
    np.testing.assert_equal(rasters_in(odds.folder), depths | dict(probability=share.astype("f4")))
    assert 0 < odds.places.odds.item() == share[15, 15] < 1 and odds.places.arrival_p10_s.isnull()

    for vary, why in [
        ("sides[0]=30:40", "changes the grid"),
        ("rain.mm=1:2", "rain.mm"),
        ("rain.m=5:50", "rain.m"),
        ("rain.m.x=1:2", "no place for"),
        ("rain.m=2:1", "KEY=LEAST:MOST"),
    ]:
        with pytest.raises(client.Refused, match=why):
            client.ensemble(pond(), members=4, vary=vary, out=tmp_path / "refused", program=POND)
