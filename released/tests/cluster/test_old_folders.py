"""`snapshot` converts the folders of formats that nothing else opens. tests/frozen/README.md says how they were made."""

import shutil
from pathlib import Path

import pytest
from cluster import assert_undisturbed, tickgrid
from fires import exported
from harness import golden
from harness.local import ROOT
from snapshots import assert_true_snapshot, succeed, take_snapshot
from test_frozen_runs import assert_same_rasters, is_hotspot, thaw

ARCHIVES = sorted(ROOT.glob("tests/frozen/old/format-*/*.tar.xz"))


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda one: f"{one.parent.name}-{one.name.split('.')[0]}")
def test_an_old_folder_gives_a_snapshot(up, tmp_path, archive):
    folder, snapshot = tmp_path / "old", tmp_path / "snapshot"
    told = thaw(archive, folder)
    scenario = next(folder.glob("*/scenario-copy"))
    where = (
        ["--stores", *folder.glob("data-*"), "--scenario", scenario]
        if "nodes" in archive.name
        else ["--dir", folder / "run"]
    )
    tick = take_snapshot(snapshot, *where)["tick"]
    assert tick >= told["saved_tick"] and (snapshot / "inputs.jsonl").read_text() == told["inputs"]
    records = golden.read(snapshot / "records.jsonl")
    assert [record["tick"] for record in records] == list(range(tick + 1))
    assert all(record["digest"] == old["digest"] for record, old in zip(records, told["records"]))

    if is_hotspot(archive):
        assert_true_snapshot(snapshot, scenario)
        expected = golden.reference(scenario, "--ticks", tick + 11, "--inputs", folder / "inputs.jsonl")
        assert_undisturbed(up(scenario, 2, tick_ms=0, from_=snapshot, ticks=tick + 11).finish(), expected[tick + 1 :])
    else:
        succeed("verify", "--from", snapshot)
        assert "differently" in tickgrid("reference", "--from", snapshot).stderr
        assert_same_rasters(exported(tmp_path, "--from", snapshot, "--force"), folder / "export")


def test_copies_of_one_member_are_no_majority(tmp_path: Path) -> None:
    thaw(next(one for one in ARCHIVES if "nodes" in one.name), tmp_path)
    folders = [tmp_path / "data-0", shutil.copytree(tmp_path / "data-0", tmp_path / "copy")]
    scenario = tmp_path / "cluster/scenario-copy"
    result = tickgrid("snapshot", "--stores", *folders, "--scenario", scenario, "--out", tmp_path / "snapshot")
    assert result.returncode != 0 and "may be behind" in result.stderr


def test_up_says_how_to_open_an_old_folder(tmp_path):
    thaw(next(one for one in ARCHIVES if one.name.startswith("hotspot-up")), tmp_path)
    result = tickgrid("up", tmp_path / "run/scenario-copy", "--dir", tmp_path / "run", "--listen", "127.0.0.1:0")
    assert result.returncode == 2 and "tickgrid snapshot" in result.stderr
