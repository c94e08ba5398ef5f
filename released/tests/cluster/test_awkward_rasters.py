"""Correct files in less usual forms give the right ground, or are refused."""

import json
import os
import runpy
import struct
import subprocess
import sys
import tomllib

import numpy as np
import pytest
from cluster import TIMEOUT_S, tickgrid
from fires import CALM, Landscape, exported, write_scenario
from harness import golden
from harness.local import ROOT
from osgeo import gdal
from test_imports import all_grass, assert_noticed
from test_landscapes import last_record, refusal
from test_libraries import compile_library

pytestmark = pytest.mark.usefixtures("own_cache")

IMPORTER = ROOT / "models/wildfire/import_landscape.py"
GROUND = np.dtype([("fuel", "u1"), ("slope", "u1"), ("aspect", "<u2"), ("cover", "u1"), ("height", "u1")])
BAD_SECTOR = """
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static int failures = %d;
static int fails(int descriptor, long from, long count) {
  struct stat file;
  if (fstat(descriptor, &file) || file.st_ino != %dUL || from > %d || from + count <= %d || failures-- <= 0) return 0;
  return errno = EIO;
}
ssize_t read(int descriptor, void* to, size_t count) {
  if (fails(descriptor, lseek(descriptor, 0, SEEK_CUR), count)) return -1;
  return ((ssize_t (*)(int, void*, size_t))dlsym(RTLD_NEXT, "read"))(descriptor, to, count);
}
size_t fread(void* to, size_t size, size_t count, FILE* file) {
  if (fails(fileno(file), ftell(file), size * count)) return 0;
  return ((size_t (*)(void*, size_t, size_t, FILE*))dlsym(RTLD_NEXT, "fread"))(to, size, count, file);
}
"""


def is_refused_with_a_bad_sector(land, failures, padding_bytes=0, driver="ENVI"):
    """So many reads of the middle of the fuel's pixels fail."""
    raster = land.folder / {"EHdr": "fuel.bil", "HFA": "fuel.img"}.get(driver, "fuel.dat")
    gdal.Translate(str(raster), str(land.folder / land.layers()["fuel"]), format=driver)
    middle = raster.stat().st_size // 2
    os.truncate(raster, raster.stat().st_size + padding_bytes)
    command = ["sh", "-c", '"$@" 3>/dev/null', "sh", sys.executable, IMPORTER, f"fuel={raster}"]
    subprocess.run(command, check=True, timeout=TIMEOUT_S)
    source = "#define _GNU_SOURCE" + BAD_SECTOR % (failures, raster.stat().st_ino, middle, middle)
    fault = {"LD_PRELOAD": str(compile_library(land.folder / "bad-sector.so", source))}
    return subprocess.run(command, env=os.environ | fault, timeout=TIMEOUT_S).returncode == 2


@pytest.fixture
def land(tmp_path):
    return Landscape(tmp_path)


def edit(land, name):
    return gdal.Open(str(land.folder / name), gdal.GA_Update)


def imported_ground(land, layers, **environment):
    """The plots, from the importer alone."""
    output = land.folder / "records"
    words = [sys.executable, IMPORTER, *map("=".join, layers.items())]
    command = ["sh", "-c", f'"$@" 3>{output}', "sh", *words]
    subprocess.run(command, cwd=land.folder, env=os.environ | environment, check=True, timeout=TIMEOUT_S)
    records = []
    with output.open("rb") as file:
        while length := file.read(4):
            records.append(file.read(*struct.unpack("<I", length)))
    facts = json.loads(records[1])
    pages = np.frombuffer(b"".join(records[3:]), GROUND).reshape(-(-facts["rows"] // 64), -1, 64, 64)
    return pages.swapaxes(1, 2).reshape(len(pages) * 64, -1)[: facts["rows"], : facts["columns"]]


ROADS = {
    "straight": lambda rows, columns: columns - 40,
    "falling": lambda rows, columns: columns - rows,
    "rising": lambda rows, columns: columns + rows - 79,
    "steep": lambda rows, columns: columns - 25 - rows // 3,
}


@pytest.mark.parametrize("road", ROADS)
@pytest.mark.parametrize(
    "crs, geotransform",
    [("EPSG:4326", (-119.5, 1 / 3600, 0, 43.7, 0, -1 / 3600)), ("EPSG:2230", (6_500_000, 100, 0, 2_200_000, 0, -100))],
)
def test_a_road_on_another_grid_has_the_gaps_that_it_had_and_no_others(land, crs, geotransform, road):
    def burns_beyond(fuel):
        edit(land, land.write("fuel.tif", fuel, crs=crs)).SetGeoTransform(geotransform)
        point = {"type": "Point", "coordinates": gdal.ApplyGeoTransform(geotransform, 10.5, 40.5)}
        (land.folder / "lit.geojson").write_text(json.dumps(point | {"crs": {"properties": {"name": crs}}}))
        settings = dict(landscape="fuel.tif", ignitions="lit.geojson", weather=CALM, tick_s=3600)
        without = dict(embers={"per_hectare": 0}, smoke={"g_per_kg": 0, "diffusivity_m2_s": 0})
        fire = exported(land.folder, "--scenario", write_scenario(land.folder, 200, **settings | without))["fire"]
        burnt = gdal.Translate("", str(land.folder / "fuel.tif"), format="MEM", scaleParams=[[0, 255, 0, 0]])
        gdal.Warp(burnt, fire)
        assert (burnt.ReadAsArray()[from_road < -1] > 0).mean() > 0.95
        return burnt.ReadAsArray()[from_road > 1].any()

    from_road = ROADS[road](*np.indices((80, 80)))
    fuel = np.where(from_road == 0, 91, 102)
    assert not burns_beyond(fuel)
    fuel[40] = 102
    assert burns_beyond(fuel)


def hillside_m(plot_m):
    """It rises by 20 degrees towards the east, and covers the landscape."""
    return np.tile(100 + np.tan(np.radians(20)) * np.arange(plot_m / 2, 4500, plot_m), (4500 // plot_m, 1))


def test_every_form_of_one_hillside_has_its_slope(land):
    land.write("scaled.tif", np.rint(hillside_m(30) * 100 - 1e5))
    raster = edit(land, "scaled.tif")
    raster.GetRasterBand(1).SetScale(0.01)
    raster.GetRasterBand(1).SetOffset(1000)
    raster.GetRasterBand(1).SetUnitType("m")
    del raster
    holed = hillside_m(90)
    holed[20, 20] = -9999
    forms = [
        land.write("survey-feet.tif", hillside_m(30) * 3937 / 1200, crs="EPSG:32611+6360"),
        land.write("coarser_m.tif", hillside_m(45), plot_m=45),
        land.write("coarse_m.tif", hillside_m(300), plot_m=300),
        land.write("finer_m.tif", hillside_m(4), plot_m=4),
        land.write("holed_m.tif", holed, plot_m=90),
        "scaled.tif",
    ]
    for name in forms:
        ground = imported_ground(land, {"fuel": land.write("fuel.tif", all_grass(land)), "elevation": name})
        assert (set(ground["slope"].flat), set(ground["aspect"].flat)) == ({20}, {270}), name


def with_unit(land, name, values, unit):
    raster = edit(land, land.write(name, values))
    raster.GetRasterBand(1).SetUnitType(unit)
    return name


def test_a_stated_unit_is_believed_or_refused(land):
    tall = with_unit(land, "tall.tif", np.full_like(land.values["fuel"], 70), "Metres")
    assert set(imported_ground(land, land.layers() | {"canopy_height": tall})["height"].flat) == {70}
    fathoms = with_unit(land, "fathoms.tif", land.values["elevation"], "fathom")
    assert "set elevation_unit" in refusal(land.scenario({"fuel": "fuel.tif", "elevation": fathoms}))


@pytest.mark.parametrize("unit, in_a_metre", [("dm", 10), ("cm", 100)])
def test_mountains_in_a_small_unit_are_not_taken_for_nodata(land, unit, in_a_metre):
    elevation = land.write("high.tif", (hillside_m(30) + 1600) * in_a_metre)
    layers = {"fuel": land.write("fuel.tif", all_grass(land)), "elevation": elevation, "elevation_unit": unit}
    assert set(imported_ground(land, layers)["slope"].flat) == {20}


@pytest.mark.parametrize("vertical", ["5703", "6360"])
def test_the_unit_of_a_vertical_coordinate_system_is_not_given_to_the_trees(land, vertical):
    stack = land.write("stack.tif", np.array(list(land.values.values()), "i2"), crs=f"{land.CRS}+{vertical}")
    layers = {"file": stack, "slope_unit": "degrees"}
    assert "set canopy_height_unit" in refusal(land.scenario(layers))
    assert imported_ground(land, layers | {"canopy_height_unit": "dm"})["height"].max() == 27


@pytest.mark.parametrize("unit", ["", "meters x 10"])
def test_trees_whose_heights_have_a_scale_are_not_shrunk_twice(land, unit):
    raster = edit(land, with_unit(land, "scaled.tif", np.full_like(land.values["fuel"], 700), unit))
    raster.GetRasterBand(1).SetScale(0.1)
    del raster
    layers = land.layers() | {"canopy_height": "scaled.tif"}
    assert "set canopy_height_unit" in refusal(land.scenario(layers))
    assert set(imported_ground(land, layers | {"canopy_height_unit": "m"})["height"].flat) == {70}


def test_smooth_elevations_do_not_make_degrees_percent(land):
    smooth = land.write("smooth.tif", hillside_m(30))
    rough = land.write("rough.tif", np.random.default_rng(1).uniform(10, 65, land.values["fuel"].shape))
    layers = {"fuel": land.layers()["fuel"], "elevation": smooth, "slope": rough}
    assert "could be in either unit" in refusal(land.scenario(layers))


@pytest.mark.parametrize("factor", [0.5, 0.55, 0.6])
def test_elevations_that_are_too_flat_everywhere_do_not_make_degrees_percent(land, factor):
    layers = land.layers() | {"elevation": land.write("flat.tif", land.values["elevation"] * factor)}
    assert "could be in either unit" in refusal(land.scenario(layers))


def test_elevations_in_feet_do_not_make_percent_degrees(land):
    """A slope of 60% is one of 63 degrees if its heights are taken for metres."""
    percent = land.write("percent.tif", np.full_like(land.values["fuel"], 60))
    feet = land.write("tall.tif", hillside_m(30) * 0.6 / np.tan(np.radians(20)) / 0.3048 - 800)
    layers = {"fuel": land.layers()["fuel"], "elevation": feet, "slope": percent}
    assert "could be in either unit" in refusal(land.scenario(layers))


def test_an_import_is_the_same_on_any_processor(land):
    """Every aspect is within a rounding error of half a degree."""
    rows, columns = np.indices((256, 3 * 360))
    angles = np.radians(columns // 3 + 0.5)
    heights = 3 * ((columns % 3 - 1) * np.sin(angles) + (rows % 3 - 1) * np.cos(angles)) * (1 + rows // 3 / 7)
    layers = {"fuel": land.write("f.tif", np.full(rows.shape, 102)), "elevation": land.write("e_m.tif", heights)}
    features = np.core._multiarray_umath
    newer = " ".join(name for name in features.__cpu_dispatch__ if features.__cpu_features__[name])
    assert (imported_ground(land, layers) == imported_ground(land, layers, NPY_DISABLE_CPU_FEATURES=newer)).all()


def test_a_raster_that_is_turned_by_180_degrees_gives_the_same_fire(land):
    usual = last_record(land.scenario({"fuel": land.layers()["fuel"]}))
    turned = land.write("turned.tif", land.values["fuel"][::-1, ::-1])
    edit(land, turned).SetGeoTransform((land.WEST + 30 * 150, -30, 0, land.NORTH - 30 * 130, 0, 30))
    assert last_record(land.scenario({"fuel": turned})) == usual


def test_a_west_wind_drives_the_fire_east_in_a_mirrored_coordinate_system(land):
    name = land.write("krovak.tif", all_grass(land), crs="EPSG:5513")
    edit(land, name).SetGeoTransform((1_050_000, 30, 0, 740_000, 0, -30))
    lit = gdal.Warp("", str(land.folder / name), format="VRT", dstSRS="EPSG:4326")
    lon, lat = gdal.ApplyGeoTransform(lit.GetGeoTransform(), lit.RasterXSize / 2, lit.RasterYSize / 2)
    fire = exported(
        land.folder, "--scenario", land.scenario({"fuel": name, "fuel_codes": "us"}, point=[lon, lat], ticks=30)
    )["fire"]
    fire = gdal.Warp("", fire, format="MEM", dstSRS="EPSG:4326")
    rows, columns = np.nonzero(fire.ReadAsArray())
    east, north = np.subtract(gdal.ApplyGeoTransform(fire.GetGeoTransform(), columns.mean(), rows.mean()), (lon, lat))
    assert east > 2 * abs(north)


@pytest.mark.parametrize("key", ["fuel", "file"])
def test_what_an_alpha_band_hides_does_not_burn(land, key):
    shown = land.values["fuel"] == 102
    raster = edit(land, land.write("alpha.tif", np.array([all_grass(land), 255 * shown], "i2")))
    raster.GetRasterBand(2).SetColorInterpretation(gdal.GCI_AlphaBand)
    del raster
    assert (imported_ground(land, {key: "alpha.tif"})["fuel"] == shown).all()


def test_a_date_is_never_ignored_whatever_its_name(land):
    scenario = land.scenario({"fuel": land.layers()["fuel"]}, ticks=1)
    feature = json.loads((land.folder / "lit.geojson").read_text())
    dated = [{"hour": 3}, {"seen": "2024-08-01T14:00"}, {"seen": "1 Aug 2024"}, {"seen": 1722520800000}]
    for more in [*({"properties": one} for one in dated), {"when": {"instant": "2024-08-01"}}]:
        (land.folder / "lit.geojson").write_text(json.dumps(feature | more))
        assert 'rename that to "time"' in refusal(scenario), more
    undated = {"name": "Holy Jim 2", "acres": 1234.5678, "objectid": 17}
    (land.folder / "lit.geojson").write_text(json.dumps(feature | {"properties": undated}))
    last_record(scenario)


def test_the_advice_for_a_missing_coordinate_system_can_be_followed(land):
    advice = refusal(land.scenario(land.write("bare.tif", all_grass(land), crs=None))).rpartition("as in ")[2]
    last_record(land.scenario(tomllib.loads(advice)["landscape"] | {"crs": land.CRS}, ticks=1))


@pytest.mark.parametrize("source", ["GPKG:{}/fuel.gpkg:fuel", 'NETCDF:"{}/fuel.nc":Band1', "vrt://{}/fuel.img"])
def test_a_source_of_a_mosaic_that_is_no_plain_path_changes(land, source):
    def write(values):
        for name in ("fuel.gpkg", "fuel.nc", "fuel.img"):
            (land.folder / name).unlink(missing_ok=True)
            gdal.Translate(str(land.folder / name), str(land.folder / land.write("draft.tif", values.astype("i2"))))

    write(land.values["fuel"])
    gdal.BuildVRT(str(land.folder / "county.vrt"), [source.format(land.folder)]).FlushCache()
    scenario = land.scenario("county.vrt", ticks=30)
    before = golden.reference(scenario)
    write(all_grass(land))
    assert golden.reference(scenario) != before


def test_a_file_deep_in_a_raster_that_is_a_folder_changes(land):
    for name, values in {"fuel": land.values["fuel"], "grass": all_grass(land)}.items():
        draft = str(land.folder / land.write("draft.tif", values, crs=None))
        gdal.Translate(str(land.folder / f"{name}.zarr"), draft, format="Zarr", creationOptions=["ARRAY_NAME=codes"])
    chunk, grass = (land.folder / f"{name}.zarr/codes/0.0" for name in ("fuel", "grass"))
    assert_noticed(land, {"fuel": "fuel.zarr", "crs": land.CRS}, lambda: chunk.write_bytes(grass.read_bytes()))


@pytest.mark.parametrize("switch", ["ln -sfn v2 current", "mv v1 old; mv v2 v1"])
def test_a_folder_that_is_switched_during_an_import_leaves_nothing_stale(land, switch):
    for version, values in {"v1": land.values["fuel"], "v2": all_grass(land)}.items():
        (land.folder / version).mkdir()
        land.write(f"{version}/fuel.tif", values)
    (land.folder / "current").symlink_to("v1")
    python = land.folder / "python"
    python.write_text(f'#!/bin/sh\n{sys.executable} "$@" || exit\n{switch}\n')
    python.chmod(0o700)
    scenario = land.scenario("current/fuel.tif", ticks=30)
    before = tickgrid("reference", scenario, env=os.environ | {"TICKGRID_PYTHON": str(python)})
    assert before.returncode == 0 and golden.reference(scenario) != golden.parse_lines(before.stdout)


@pytest.mark.parametrize("name, part", [("fuel.tif", ""), ("fuel.zarr", "codes/0.0")])
def test_files_that_change_as_they_are_read_are_refused(land, capsys, monkeypatch, name, part):
    monkeypatch.syspath_prepend(IMPORTER.parent)
    tiff = str(land.folder / land.write("fuel.tif", all_grass(land), crs=None))
    gdal.Translate(str(land.folder / "fuel.zarr"), tiff, format="Zarr", creationOptions=["ARRAY_NAME=codes"])
    importer = runpy.run_path(str(IMPORTER))
    records = importer["records"]({"fuel": str(land.folder / name), "crs": land.CRS})
    next(records)
    os.utime(land.folder / name / part, (1, 1))
    with pytest.raises(SystemExit):
        list(records)
    assert "changed while they were being read" in capsys.readouterr().err


def test_notes_are_shown_again_when_the_cache_is_used(land):
    scenario = land.scenario({"fuel": land.layers()["fuel"]}, ticks=1)
    assert "the land is level" in tickgrid("reference", scenario).stderr
    assert "the land is level" in tickgrid("reference", scenario, env=os.environ | {"TICKGRID_PYTHON": "/none"}).stderr


def test_an_empty_xdg_cache_home_counts_as_unset(land):
    scenario = land.scenario({"fuel": land.layers()["fuel"]}, ticks=1)
    tickgrid("reference", scenario, cwd=land.folder, env=os.environ | {"XDG_CACHE_HOME": "", "HOME": str(land.folder)})
    assert list(land.folder.glob(".cache/tickgrid/*.index")) and not (land.folder / "tickgrid").exists()


def test_overviews_are_not_read(land):
    aspect = np.random.default_rng(1).choice([350, 10], (130 * 3, 150 * 3))
    layers = {key: land.layers()[key] for key in ("fuel", "slope")} | {"slope_unit": "degrees"}
    layers["aspect"] = land.write("fine.tif", aspect, plot_m=10)
    plain = imported_ground(land, layers)
    gdal.Open(str(land.folder / "fine.tif")).BuildOverviews("AVERAGE", [2, 3])
    assert (imported_ground(land, layers) == plain).all()


@pytest.mark.parametrize(
    "steps, is_refused",
    [
        (["gdalbuildvrt -tr 30 30 {out} {source}"], True),
        (["gdal_translate -tr 30 30 {source} {out}"], True),
        (["gdalwarp -tr 30 30 {source} {out}"], True),
        (["gdalbuildvrt {out} {source}", "gdalbuildvrt -tr 30 30 {out} {source}"], True),
        (["gdalbuildvrt -tr 30 30 {out} {source}", "gdalbuildvrt {out} {source}"], True),
        (["gdalwarp {source} {out}", "gdalbuildvrt -tr 30 30 {out} {source}"], True),
        (["gdalbuildvrt {out} {source}"], False),
        (["gdalbuildvrt -tr 12 12 {out} {source}"], False),
        (["gdalbuildvrt -oo OVERVIEW_LEVEL=NONE -tr 30 30 {out} {source}"], False),
        (["gdal_translate -oo OVERVIEW_LEVEL=NONE -tr 30 30 {source} {out}"], False),
        (["gdalwarp -ovr NONE -tr 30 30 {source} {out}"], False),
    ],
)
def test_a_vrt_is_not_read_from_the_overviews_of_its_sources(land, steps, is_refused):
    source = land.write("fine.tif", np.random.default_rng(1).choice([350, 10], (130 * 3, 150 * 3)), plot_m=10)
    gdal.Open(str(land.folder / source)).BuildOverviews("AVERAGE", [2, 3])
    for number, step in enumerate(steps):
        words = step.format(source=source, out=f"{number}.vrt").split()
        subprocess.run(words, cwd=land.folder, check=True, timeout=TIMEOUT_S)
        source = f"{number}.vrt"
    layers = {key: land.layers()[key] for key in ("fuel", "slope")} | {"slope_unit": "degrees", "aspect": source}
    if is_refused:
        done = tickgrid("reference", land.scenario(layers, ticks=1))
        assert done.returncode == 2 and "would be read from the overviews" in done.stderr, done.stderr
    else:
        aspects = imported_ground(land, layers)["aspect"]
        assert ((aspects < 20) | (aspects > 340)).all()


@pytest.mark.parametrize(
    "source, named",
    [
        ("fine.tif", "link.vrt"),
        ("T12:00.tif", "data/coarse.vrt"),
        ("fine.tif", "vrt://data/coarse.vrt"),
        ("fine.tif", "VRT://data/coarse.vrt"),
    ],
)
def test_the_sources_of_a_vrt_are_looked_for_where_gdal_finds_them(land, source, named):
    (land.folder / "data").mkdir()
    source = str(land.folder / land.write(f"data/{source}", np.zeros((130 * 3, 150 * 3)), plot_m=10))
    gdal.Open(source).BuildOverviews("AVERAGE", [3])
    gdal.BuildVRT(str(land.folder / "data/coarse.vrt"), [source], xRes=30, yRes=30)
    (land.folder / "link.vrt").symlink_to("data/coarse.vrt")
    layers = {key: land.layers()[key] for key in ("fuel", "slope")} | {"slope_unit": "degrees", "aspect": named}
    done = tickgrid("reference", land.scenario(layers, ticks=1))
    assert done.returncode == 2 and "would be read from the overviews" in done.stderr, done.stderr


@pytest.mark.parametrize("is_named", [True, False])
def test_giving_the_fuels_band_loses_no_other(land, is_named):
    names = ["US_ELEV", "US_SLPD", "US_ASP", "US_FBFM40", "US_CC", "US_CH"] if is_named else ()
    stack = {"file": land.write("stack.tif", list(land.values.values()), descriptions=names)}
    assert (imported_ground(land, stack | {"fuel_band": "4"}) == imported_ground(land, stack)).all()


def test_named_bands_are_not_taken_in_order_when_the_fuel_has_a_file_of_its_own(land):
    terrain = {key: values for key, values in reversed(land.values.items()) if key != "fuel"}
    stack = land.write("stack.tif", list(terrain.values()), descriptions=list(terrain))
    layers = land.layers()
    assert (imported_ground(land, {"file": stack, "fuel": layers["fuel"]}) == imported_ground(land, layers)).all()


@pytest.mark.parametrize("name", ["cut.dat", "mosaic.vrt", "cut.img", "cut.nc"])
def test_a_raster_that_was_cut_short_is_refused(land, name):
    path = land.folder / name.replace("mosaic.vrt", "cut.dat")
    driver = {".dat": "ENVI", ".img": "HFA", ".nc": "netCDF"}[path.suffix]
    gdal.Translate(str(path), str(land.folder / land.layers()["fuel"]), format=driver)
    gdal.BuildVRT(str(land.folder / "mosaic.vrt"), [str(path)])
    # GDAL would open ENVI's statistics with the raster's header.
    (land.folder / "cut.sta").write_bytes(bytes(100))
    scenario = land.scenario({"fuel": name}, ticks=1)
    assert tickgrid("reference", scenario).returncode == 0
    os.truncate(path, path.stat().st_size * 3 // 4)
    done = tickgrid("reference", scenario)
    assert done.returncode == 2 and "wildfire.landscape" in done.stderr and path.name in done.stderr, done.stderr


def test_an_erdas_raster_whose_file_of_pixels_was_cut_short_is_refused(land):
    fuel = str(land.folder / land.layers()["fuel"])
    gdal.Translate(str(land.folder / "cut.img"), fuel, format="HFA", creationOptions=["USE_SPILL=YES"])
    scenario, pixels = land.scenario({"fuel": "cut.img"}, ticks=1), land.folder / "cut.ige"
    assert tickgrid("reference", scenario).returncode == 0
    os.truncate(pixels, pixels.stat().st_size * 3 // 4)
    done = tickgrid("reference", scenario)
    assert done.returncode == 2 and "cut.ige is cut short" in done.stderr, done.stderr


def test_an_erdas_raster_may_keep_only_its_overviews_in_a_file_of_pixels(land):
    fuel = land.layers()["fuel"]
    gdal.Translate(str(land.folder / "sound.img"), str(land.folder / fuel), format="HFA")
    command = ["gdaladdo", "--config", "USE_SPILL", "YES", "sound.img", "2"]
    subprocess.run(command, cwd=land.folder, check=True, timeout=TIMEOUT_S)
    assert (land.folder / "sound.ige").exists()
    assert (imported_ground(land, {"fuel": "sound.img"}) == imported_ground(land, {"fuel": fuel})).all()


@pytest.mark.parametrize("failures", [1, 1000], ids=["once", "for good"])
def test_a_read_that_fails_is_not_taken_for_ground_that_does_not_burn(land, failures):
    assert is_refused_with_a_bad_sector(land, failures)


@pytest.mark.parametrize("driver", ["ENVI", "HFA", "GTiff", "EHdr"])
def test_a_bad_sector_in_a_huge_raster_is_noticed(land, driver):
    assert is_refused_with_a_bad_sector(land, failures=1000, padding_bytes=3 << 30, driver=driver)


def test_a_sidecar_is_not_taken_for_an_envi_raster_that_was_cut_short(land):
    layers = {"fuel": land.layers()["fuel"]}
    for name, driver in {"copy.asc": "AAIGrid", "copy.dat": "ENVI"}.items():
        gdal.Translate(str(land.folder / name), str(land.folder / layers["fuel"]), format=driver)
    assert (imported_ground(land, {"fuel": "copy.asc"}) == imported_ground(land, layers)).all()
