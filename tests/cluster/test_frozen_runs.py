"""Run folders that a release left open, whole, with this build. tests/frozen/README.md says how they were made."""

import fcntl
import json
import re
import shutil
import subprocess

import numpy as np
import pytest
from cluster import TIMEOUT_S, TINY, assert_published, tickgrid
from fires import exported
from harness import golden
from harness.local import ROOT
from osgeo import gdal
from local_etcd import last_entry

# The rest of a record is timings, which only the gateway that saw the tick has.
STORED = ["tick", "totals", "digest", "cells", "messages", "epoch", "generation", "moved_bytes"]
FURTHER_TICKS = 20


def frozen(pattern, formats="*"):
    archives = sorted((ROOT / "tests/frozen").glob(f"format-{formats}/{pattern}.tar.xz"))
    assert archives
    return pytest.mark.parametrize("archive", archives, ids=lambda one: f"{one.parent.name}-{one.name.split('.')[0]}")


def thaw(archive, folder):
    """Returns what the run's clients were told."""
    folder.mkdir(exist_ok=True)
    subprocess.run(["tar", "-xpf", archive, "--no-same-owner", "-C", folder], check=True)
    told = json.loads((folder / "told.json").read_text())
    (folder / "inputs.jsonl").write_text(told["inputs"])
    return told


def assert_sound(*where):
    result = tickgrid("verify", *where)
    assert (result.returncode, result.stdout.splitlines()[-1:]) == (0, ["sound"]), result.stdout + result.stderr


def assert_same_rasters(export, folder):
    expected = {path.stem: gdal.Open(str(path)) for path in folder.glob("*.tif")}
    assert expected and any(raster.ReadAsArray().any() for raster in expected.values())
    for field, raster in expected.items():
        assert export[field].GetGeoTransform() == raster.GetGeoTransform()
        np.testing.assert_array_equal(export[field].ReadAsArray(), raster.ReadAsArray(), field)


def is_hotspot(archive):
    """Its results are the same in every release. It has no place on the Earth, so it cannot be exported."""
    return archive.name.startswith("hotspot")


def has_unsaved_ticks(archive):
    return "killed" in archive.name or "nodes-terminated" in archive.name


def needs_force(archive):
    return has_unsaved_ticks(archive) or not is_hotspot(archive)


def assert_keeps_its_smoke(totals):
    """The account balances in every tick, and none drops much of it."""
    assert totals[0]["smoke_airborne_ug"] > 0
    for before, now in zip(totals, totals[1:]):
        held, lost = before["smoke_airborne_ug"], now["smoke_settled_ug"] + now["smoke_dropped_ug"]
        assert now["smoke_airborne_ug"] == held + now["smoke_emitted_ug"] - lost and lost < held / 4


def assert_goes_on(cluster, scenario, archive, told):
    basis = "forced" if needs_force(archive) else "verified"
    status = cluster.await_status("the upgrade", lambda now: len(now["builds"]) == 2 and now["tick"] is not None)
    assert status["builds"][1]["basis"] == basis and status["builds"][1]["first_tick"] > told["saved_tick"]
    assert status["saved_tick"] >= told["saved_tick"] and status["given_up_tick"] is None
    assert status["supersedes"] == [{"branched_from_tick": None} | one for one in told.get("supersedes", [])]
    if "paused" in archive.name:
        assert (status["intent"], status["tick"]) == ("pause", told["saved_tick"])
        cluster.gateway.post("/v1/resume")
    cluster.await_tick(status["tick"] + FURTHER_TICKS)
    last = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_status("the rest", lambda now: now["saved_tick"] == last and now["missing_copies"] == 0)

    # Its key is remembered, so this adds nothing.
    first = golden.parse_lines(told["inputs"])[0]
    assert cluster.gateway.add_input(first["input"], "key-0") == first["tick"]
    if sent := told.get("last_input"):
        assert cluster.gateway.add_input(sent["input"], sent["key"]) == sent["tick"]
    assert cluster.gateway.get("/v1/inputs").body.decode() == told["inputs"]
    records = cluster.stream(last)
    assert [record["tick"] for record in records] == list(range(last + 1))
    for record, old in zip(records, told["records"]):
        assert [record[key] for key in STORED] == [old[key] for key in STORED]
    if is_hotspot(archive):
        inputs = cluster.folder / "inputs.jsonl"
        assert_published(records, golden.reference(scenario, "--ticks", last + 1, "--inputs", inputs))
    else:
        burnt = [record["totals"]["burnt_cells"] for record in records[told["saved_tick"] :]]
        assert burnt == sorted(burnt) and 0 < burnt[len(burnt) // 2] < burnt[-1]
        assert_keeps_its_smoke([record["totals"] for record in records[told["saved_tick"] :]])


@pytest.fixture
def folder(tmp_path):
    """`up` clears away only a folder that it has made."""
    yield tmp_path / "cluster"
    shutil.rmtree(tmp_path / "cluster")


@frozen("*-up-*")
def test_a_folder_of_up_opens_and_goes_on(folder, up, tmp_path, archive):
    told = thaw(archive, folder)
    run, scenario = folder / "run", folder / "run/scenario-copy"
    assert_sound("--dir", run)
    if not is_hotspot(archive):
        assert_same_rasters(exported(tmp_path, "--dir", run, "--force"), folder / "export")

    if "killed" in archive.name:
        refused = up(scenario, 2)
        assert refused.up.wait(TIMEOUT_S) == 2 and "--force-upgrade" in refused.complaints()
    force = {"force_upgrade": True} if needs_force(archive) else {}
    assert_goes_on(up(scenario, 2, tick_ms=20, **force), scenario, archive, told)
    assert_sound("--dir", run)


@frozen("wildfire_new_weather-up-stopped", formats="14")
def test_a_rescue_from_stores_that_kept_no_hashes_of_bodies_asks_etcd(tmp_path, archive):
    thaw(archive, tmp_path)
    for source in "--dir", "--stores":
        assert tickgrid("snapshot", source, tmp_path / "run", "--out", tmp_path / source).returncode == 0
    assert (tmp_path / "--stores/manifest").read_bytes() == (tmp_path / "--dir/manifest").read_bytes()


@frozen("wildfire_amended-up-stopped", formats="14")
def test_a_rescue_from_stores_that_kept_no_refusals_asks_etcd_or_says_so(tmp_path, archive):
    thaw(archive, tmp_path)
    for source in "--dir", "--stores":
        assert tickgrid("snapshot", source, tmp_path / "run", "--out", tmp_path / source).returncode == 0
        assert b"an amendment has taken this input back" in (tmp_path / source / "manifest").read_bytes()
    shutil.rmtree(tmp_path / "run/etcd")
    rescue = tickgrid("snapshot", "--stores", tmp_path / "run", "--out", tmp_path / "rescued")
    assert rescue.returncode == 1 and "kept the refused keys and the pause in etcd alone" in rescue.stderr
    index = json.loads((tmp_path / "rescued/snapshot.json").read_text())
    assert index["has_every_input"] and not index["complete"]


@pytest.mark.parametrize("source", ["--dir", "--stores"])
def test_a_rescue_hands_on_no_tick_that_an_old_alarm_doubts(tmp_path, source):
    told = thaw(ROOT / "tests/frozen/alarmed-in-format-14.tar.xz", tmp_path)
    rescue = tickgrid("snapshot", source, tmp_path / "run", "--out", tmp_path / "rescued")
    assert rescue.returncode == 0, rescue.stderr
    assert (json.loads((tmp_path / "rescued/snapshot.json").read_text())["tick"] or 0) < told["first_in_doubt"]


@frozen("hotspot-up-killed", formats="10")
def test_the_word_for_a_refounded_log_is_stored_only_with_the_upgrade(folder, up, archive):
    """The old build could not read it."""
    told, scenario = thaw(archive, folder), folder / "run/scenario-copy"
    members = sorted((folder / "run/etcd").glob("[0-2]"), key=lambda member: last_entry(member)[0])
    for lost in members[:2]:
        shutil.rmtree(lost)
    for options in {"refound_etcd": True}, {}:
        refused = up(scenario, 2, **options)
        refused.vouch_for_log()
        assert refused.up.wait(TIMEOUT_S) == 2 and "--force-upgrade" in refused.complaints()

    forced = up(scenario, 2, tick_ms=20, force_upgrade=True)
    forced.vouch_for_log()
    saved = forced.await_tick(told["saved_tick"] + FURTHER_TICKS, "saved_tick")["saved_tick"]
    forced.crash()
    up(scenario, 2, tick_ms=20).await_tick(saved + 1)


@frozen("*", formats="1?")
def test_a_snapshot_exports_and_a_branch_goes_on_from_it(up, tmp_path, archive):
    told, snapshot = thaw(archive, tmp_path / "frozen"), tmp_path / "frozen/snapshot"
    assert_sound("--from", snapshot)
    if not is_hotspot(archive):
        assert_same_rasters(exported(tmp_path, "--from", snapshot, "--force"), tmp_path / "frozen/export")
    tick = json.loads((snapshot / "snapshot.json").read_text())["tick"]
    force = {} if is_hotspot(archive) else {"force_upgrade": True}
    branch = up(snapshot / "scenario-copy", 2, tick_ms=20, from_=snapshot, **force)
    builds = [(one["first_tick"], one["basis"]) for one in branch.await_tick(tick + FURTHER_TICKS)["builds"]]
    assert builds == [(0, "first"), (tick + 1, "forced" if force else "verified")]
    first = golden.parse_lines(told["inputs"])[0]
    assert branch.gateway.add_input(first["input"], "key-0") == first["tick"]
    assert branch.gateway.get("/v1/inputs").body.decode() == told["inputs"]
    shutil.rmtree(tmp_path / "frozen")


@frozen("wildfire_long_ticks-up-stopped", formats="11")
def test_smoke_on_a_coarser_grid_goes_on_where_its_release_would_have_it(up, tmp_path, archive):
    """The sum and the middle are those of that release's own tick 74. Its nodes were 32 cells apart."""
    thaw(archive, tmp_path / "frozen")
    snapshot = tmp_path / "frozen/snapshot"
    branch = up(snapshot / "scenario-copy", 2, tick_ms=0, ticks=75, from_=snapshot, force_upgrade=True, stay=True)
    branch.await_state("finished")
    pm25 = exported(tmp_path, "--dir", branch.run_dir)["pm25"].ReadAsArray()
    assert pm25.sum() == pytest.approx(36_952_946, rel=0.005)
    assert [np.average(along, weights=pm25) for along in np.indices(pm25.shape)] == pytest.approx([603.8, 597.7], abs=1)
    shutil.rmtree(tmp_path / "frozen")


@pytest.fixture
def own_addresses(archive):
    """A frozen cluster keeps its machines' addresses, so two runs of one test take turns."""
    with open(archive) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


@frozen("*-nodes-*")
def test_the_folders_of_three_machines_open_and_go_on(own_addresses, monkeypatch, machines, tmp_path, archive):
    """`machines` comes after `monkeypatch`, so that it still has the frozen names when it clears up."""
    names = json.loads(subprocess.check_output(["tar", "-xOf", archive, "./told.json"]))["machines"]
    monkeypatch.setattr("machines.machine_name", names.__getitem__)
    # Of what `init` writes here, the archive replaces all but the credentials.
    cluster = machines(TINY, 3)
    cluster.forget_disks()
    for made in set(cluster.cluster.iterdir()) - {cluster.credentials}:
        made.rename(tmp_path / made.name)
    told = thaw(archive, cluster.folder)
    settings = cluster.cluster / "cluster.toml"
    settings.write_text(settings.read_text().replace("\nticks =", "\n# ticks ="))
    disks = ["--cluster", cluster.cluster, "--data", *map(cluster.data, range(3))]

    cluster.start(0, 1, 2)
    cluster.await_status(
        "the halt",
        lambda now: now["pending_upgrade"] and (now["state"], now["reason_kind"]) == ("halted", "other_build"),
    )
    silence = re.compile("not checked|etcd does not answer")
    cluster.await_status("every member", lambda _: not silence.search(tickgrid("verify", *disks).stdout))
    assert_sound(*disks)
    cluster.order("upgrade", *["--force"] * needs_force(archive))
    if not is_hotspot(archive) and "paused" in archive.name:
        assert_same_rasters(exported(tmp_path, "--cluster", cluster.cluster), cluster.folder / "export")
    assert_goes_on(cluster, cluster.cluster / "scenario-copy", archive, told)
    assert_sound(*disks)
