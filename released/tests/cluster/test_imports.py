"""Imported data is never stale, and damage to it is repaired or reported."""

import os
import shutil
import signal
import zipfile

import numpy as np
import pytest
from cluster import assert_complete, tickgrid
from fires import Landscape
from harness import golden
from osgeo import gdal

pytestmark = pytest.mark.usefixtures("own_cache")


@pytest.fixture
def land(tmp_path):
    return Landscape(tmp_path)


def overwrite(path, contents):
    """In place, so that processes which have mapped the file see it."""
    with path.open("r+b") as file:
        file.write(contents)


def test_a_page_that_rots_during_the_run_halts_it_with_a_reason_until_it_is_restored(up, land):
    scenario = land.scenario(land.layers(), ticks=100_000, ignitions=[])
    cluster = up(scenario, 2, tick_ms=20)
    cluster.await_tick(0)
    pages = cluster.run_dir / "scenario-copy" / "imported.pages"
    sound = pages.read_bytes()
    overwrite(pages, bytes(byte ^ 1 for byte in sound))
    lit = cluster.gateway.request("POST", "/v1/inputs", '{"kind": "ignite", "x": 120, "y": 195}').json()["tick"]

    status = cluster.await_status("a halt for a page", lambda now: "imported page" in now["reason"])
    assert status["state"] == "halted" and "worker" in status["reason"] and "damaged" in status["reason"]
    overwrite(pages, sound)
    records = cluster.stream(lit + 20)
    (land.folder / "inputs.jsonl").write_bytes(cluster.gateway.get("/v1/inputs").body)
    expected = golden.reference(scenario, "--ticks", len(records), "--inputs", land.folder / "inputs.jsonl")
    assert_complete(records, expected)
    assert records[-1]["totals"]["burnt_cells"] > 0


def test_a_worker_keeps_its_pages_through_a_rollback(up, land):
    scenario = land.scenario(land.layers(), ticks=100_000)
    cluster = up(scenario, 2, tick_ms=20)
    cluster.await_tick(20)
    # From now on the coordinators cannot send any page. The whole landscape is near enough to have been fetched.
    pages = cluster.run_dir / "scenario-copy" / "imported.pages"
    overwrite(pages, bytes(byte ^ 1 for byte in pages.read_bytes()))
    emptiest = min(cluster.gateway.status()["workers"], key=lambda worker: worker["cells"])
    os.kill(next(each["pid"] for each in cluster.processes("worker") if each["id"] == emptiest["id"]), signal.SIGSTOP)

    status = cluster.await_status("a rollback", lambda now: len(now["workers"]) == 1 and now["state"] == "running")
    records = cluster.stream(status["tick"] + 20)
    assert records[-1]["generation"] > 1
    assert_complete(records, golden.reference(scenario, "--ticks", len(records)))


def flip_a_bit(path):
    contents = bytearray(path.read_bytes())
    contents[-1] ^= 1
    overwrite(path, contents)


def assert_noticed(land, landscape, change):
    """The cache is used until the change, and afterwards the fire is that of a fresh import."""
    scenario = land.scenario(landscape, ticks=30)
    before = golden.reference(scenario)
    assert tickgrid("reference", scenario, env=os.environ | {"TICKGRID_PYTHON": "/none"}).returncode == 0
    change()
    after = golden.reference(scenario)
    shutil.rmtree(land.folder / "cache")
    assert after == golden.reference(scenario) != before


def mosaic(land, name, *rasters):
    gdal.BuildVRT(str(land.folder / name), [str(land.folder / raster) for raster in rasters]).FlushCache()
    return name


def all_grass(land):
    return np.full_like(land.values["fuel"], 1)


def test_a_raster_under_two_mosaics_changes(land):
    (land.folder / "parts").mkdir()
    part = land.write("parts/west.tif", land.values["fuel"])
    state = mosaic(land, "state.vrt", mosaic(land, "county.vrt", part))
    assert_noticed(land, {"fuel": state}, lambda: land.write(part, all_grass(land)))


def test_a_raster_changes_but_keeps_its_size_and_its_modification_time(land):
    fuel = land.folder / land.write("fuel.tif", land.values["fuel"])
    grass = (land.folder / land.write("grass.tif", all_grass(land))).read_bytes()
    was = fuel.stat()
    assert len(grass) == was.st_size

    def change():
        overwrite(fuel, grass)
        os.utime(fuel, ns=(was.st_atime_ns, was.st_mtime_ns))

    assert_noticed(land, {"fuel": fuel.name}, change)


def test_a_sidecar_appears_beside_a_raster_under_a_mosaic(land):
    """It declares a fuel to be no data, which the mosaic then leaves out."""
    part = land.write("part.tif", land.values["fuel"])
    vrt = land.folder / mosaic(land, "county.vrt", part)
    masked = vrt.read_text().replace("SimpleSource>", "ComplexSource>")
    vrt.write_text(masked.replace("</ComplexSource>", "<UseMaskBand>true</UseMaskBand></ComplexSource>"))
    band = f"<PAMRasterBand band='1'><NoDataValue>{land.values['fuel'][65, 40]}</NoDataValue></PAMRasterBand>"
    sidecar = land.folder / "part.tif.aux.xml"
    assert_noticed(land, {"fuel": vrt.name}, lambda: sidecar.write_text(f"<PAMDataset>{band}</PAMDataset>"))


def test_a_raster_in_an_archive_changes(land):
    def pack(values):
        with zipfile.ZipFile(land.folder / "download.zip", "w") as archive:
            archive.write(land.folder / land.write("unpacked.tif", values), "fuel.tif")

    pack(land.values["fuel"])
    assert_noticed(land, {"fuel": "/vsizip/download.zip/fuel.tif"}, lambda: pack(all_grass(land)))


def test_the_importers_notes_are_shown_again_when_its_output_comes_from_the_cache(land):
    scenario = land.scenario({"fuel": land.write("fuel.tif", land.values["fuel"])}, ticks=1)
    imported = tickgrid("reference", scenario)
    assert "so the land is level" in imported.stderr
    cached = tickgrid("reference", scenario, env=os.environ | {"TICKGRID_PYTHON": "/none"})
    assert cached.returncode == 0 and cached.stderr == imported.stderr
    assert tickgrid("check", scenario).stderr.count("so the land is level") == 1


@pytest.mark.parametrize("suffix", ["pages", "index", "sources", "notes"])
def test_a_damaged_cache_is_imported_again(land, suffix):
    scenario = land.scenario(land.layers(), ticks=30)
    expected = golden.reference(scenario)
    [cached] = land.folder.glob(f"cache/tickgrid/*.{suffix}")
    sound = cached.read_bytes()
    flip_a_bit(cached)
    assert golden.reference(scenario) == expected
    assert cached.read_bytes() == sound


def test_a_damaged_copy_never_replaces_a_sound_one_and_is_itself_replaced(up, land):
    scenario = land.scenario(land.layers(), ticks=30)
    first = up(scenario, 1, tick_ms=0, ticks=10)
    records = first.finish()
    copy = first.run_dir / "scenario-copy"
    sound = (copy / "imported.pages").read_bytes()
    damaged = shutil.copytree(copy, land.folder / "damaged-copy")
    flip_a_bit(damaged / "imported.pages")
    records += up(damaged, 1, tick_ms=0, ticks=20).finish()
    assert (copy / "imported.pages").read_bytes() == sound

    (copy / "imported.pages").unlink()
    verdict = tickgrid("verify", "--dir", first.run_dir)
    assert verdict.returncode == 1 and "imported.pages is missing" in verdict.stdout
    (copy / "imported.pages").write_bytes(sound)

    flip_a_bit(copy / "imported.pages")
    verdict = tickgrid("verify", "--dir", first.run_dir)
    assert verdict.returncode == 1 and "imported.pages is damaged" in verdict.stdout
    refused = up(copy, 1, tick_ms=0)
    assert refused.up.wait() == 2 and "imported.pages is damaged" in refused.complaints()
    records += up(scenario, 1, tick_ms=0).finish()
    assert (copy / "imported.pages").read_bytes() == sound
    assert_complete(records, golden.reference(scenario))
