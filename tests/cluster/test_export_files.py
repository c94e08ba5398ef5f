"""An export's folder holds every field, and nothing of an older tick."""

import json
import re
import struct
import subprocess
import sys
from contextlib import suppress

import numpy as np
import tickgrid as client
from cluster import TIMEOUT_S, tickgrid
from fires import CALM, write_scenario
from harness.local import ROOT
from osgeo import gdal


def test_exporting_again_leaves_no_overviews_or_statistics_of_the_older_tick(tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=3000)
    scenario = write_scenario(tmp_path, 60, landscape=landscape, weather=CALM, ignitions=[dict(x=50, y=50)], tick_s=60)
    out = tmp_path / "out"
    assert tickgrid("export", "--scenario", scenario, "--ticks", 5, "--out", out).returncode == 0
    (out / "fire.qml").touch()
    files = set(out.iterdir())
    raster = gdal.Open(str(out / "fire.tif"))
    raster.BuildOverviews("NEAREST", [2])
    raster.GetRasterBand(1).ComputeStatistics(False)
    del raster
    assert len(set(out.iterdir()) - files) == 2
    assert tickgrid("export", "--scenario", scenario, "--out", out).returncode == 0
    assert set(out.iterdir()) == files


def test_a_field_that_has_no_layer_is_exported(tmp_path):
    place = dict(crs="EPSG:32611", west_m=450_000, north_m=3_740_000, cell_m=30, width=4, height=4)
    model = dict(place=place, fields=[dict(name="depth", type="uint32", unit="m")], layers=[], tick_s=None)
    records = [json.dumps(model).encode(), np.array([1, 2, 77], "<u4").tobytes(), b""]
    command = ["sh", "-c", '"$@" 3<&0', "sh", sys.executable, ROOT / "src/data/rasters/write_rasters.py", "0", "1"]
    framed = b"".join(struct.pack("<I", len(record)) + record for record in records)
    subprocess.run(command, input=framed, cwd=tmp_path, check=True, timeout=TIMEOUT_S)
    assert gdal.Open(str(tmp_path / "depth.tif")).ReadAsArray()[2, 1] == 77


def test_an_export_that_is_killed_leaves_no_file_of_the_older_tick_beside_a_new_one(tmp_path):
    place = dict(crs="EPSG:32611", west_m=450_000, north_m=3_740_000, cell_m=30, width=4, height=4)
    fields = [dict(name=name, type="uint32", unit="") for name in "ab"]
    model = json.dumps(dict(place=place, fields=fields, layers=[], tick_s=None)).encode()
    dies = "import os; move = os.replace; os.replace = lambda *paths: (move(*paths), os._exit(9))\n"
    for value, prelude, status in (1, "", 0), (2, dies, 9):
        program = prelude + (ROOT / "src/data/rasters/write_rasters.py").read_text()
        records = [model, np.array([0, 0, value, value], "<u4").tobytes(), b""]
        framed = b"".join(struct.pack("<I", len(record)) + record for record in records)
        command = ["sh", "-c", '"$@" 3<&0', "sh", sys.executable, "-c", program, str(value), "1"]
        assert subprocess.run(command, input=framed, cwd=tmp_path, timeout=TIMEOUT_S).returncode == status
    assert {gdal.Open(str(path)).ReadAsArray()[0, 0] for path in tmp_path.glob("*.tif")} == {2}


def test_a_perimeter_that_cannot_be_written_whole_replaces_nothing(tmp_path):
    place = dict(crs="EPSG:32611", west_m=450_000, north_m=3_740_000, cell_m=30, width=64, height=64)
    layer = dict(field="fire", title="Fire", outlined=True, stops=[dict(value=1)])
    model = dict(place=place, fields=[dict(name="fire", type="uint32", unit="")], layers=[layer], tick_s=None)
    islands = [(x, y, 1) for x in range(0, 64, 2) for y in range(0, 64, 2)]
    records = [json.dumps(model).encode(), np.array(islands, "<u4").tobytes(), b""]
    # The raster fits in 32 KiB, and the perimeter does not.
    command = [
        "sh",
        "-c",
        'ulimit -f 64; "$@" 3<&0',
        "sh",
        sys.executable,
        ROOT / "src/data/rasters/write_rasters.py",
        "0",
        "1",
    ]
    framed = b"".join(struct.pack("<I", len(record)) + record for record in records)
    (tmp_path / "perimeter.geojson").write_text("{}")
    done = subprocess.run(command, input=framed, cwd=tmp_path, capture_output=True, timeout=TIMEOUT_S)
    assert done.returncode == 2 and b"cannot write the files" in done.stderr
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"perimeter.geojson": "{}"}


NO_LOCKS = "import fcntl, os; fcntl.flock = lambda *_: os.close(-1)\n"
HALTING = "import os; move = os.replace; os.replace = lambda *paths: (move(*paths), os.write(1, b'.'), os.read(0, 1))\n"


def writer(out, value, prelude="", patience_s=TIMEOUT_S, locks=NO_LOCKS):
    """Writes the value to a.tif and b.tif, as a rule on a file system that has no locks."""
    place = dict(crs="EPSG:32611", west_m=450_000, north_m=3_740_000, cell_m=30, width=4, height=4)
    model = dict(place=place, fields=[dict(name=name, type="uint32", unit="") for name in "ab"], layers=[])
    records = [json.dumps(model | dict(tick_s=None)).encode(), np.array([0, 0, value, value], "<u4").tobytes(), b""]
    out.mkdir(exist_ok=True)
    (out.parent / str(value)).write_bytes(b"".join(struct.pack("<I", len(record)) + record for record in records))
    program = (ROOT / "src/data/rasters/write_rasters.py").read_text()
    program = locks + prelude + re.sub(r"(?m)^(TURN_PATIENCE_S =).*", rf"\1 {patience_s}", program)
    command = ["sh", "-c", f'exec "$@" 3<../{value}', "sh", sys.executable, "-c", program, str(value), "1"]
    return subprocess.Popen(command, cwd=out, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def values_in(out):
    return {path.name: gdal.Open(str(path)).ReadAsArray()[0, 0] for path in out.iterdir()}


def test_two_exports_into_one_folder_leave_the_files_of_one(tmp_path):
    out = tmp_path / "out"
    with writer(out, 1, HALTING) as first:
        assert first.stdout.read(1) == b"."
        with writer(out, 2) as second:
            with suppress(subprocess.TimeoutExpired):
                second.wait(3)
            first.stdin.close()
            assert first.wait(TIMEOUT_S) == second.wait(TIMEOUT_S) == 0
    assert values_in(out) == {"a.tif": 2, "b.tif": 2}


def test_an_export_that_stands_still_loses_its_turn_and_then_changes_nothing(tmp_path):
    out = tmp_path / "out"
    with writer(out, 1, HALTING) as first:
        assert first.stdout.read(1) == b"."
        with writer(out, 2, patience_s=0) as second:
            assert second.wait(TIMEOUT_S) == 0
        first.stdin.close()
        assert first.wait(TIMEOUT_S) == 2
    assert values_in(out) == {"a.tif": 2, "b.tif": 2}


def test_an_export_removes_the_drafts_of_those_that_were_killed_and_no_others(tmp_path):
    out = tmp_path / "out"
    halting = "import os; os.fsync = lambda *_: (os.write(1, b'.'), os.read(0, 1))\n"
    with writer(out, 1, halting, locks="") as living:
        assert living.stdout.read(1) == b"."
        drafts = set(out.iterdir())
        with writer(out, 2, halting, locks="") as killed:
            assert killed.stdout.read(1) == b"."
            killed.kill()
        assert set(out.iterdir()) > drafts
        with writer(out, 3, locks="") as third:
            assert third.wait(TIMEOUT_S) == 0
        assert set(out.glob(".*")) == drafts
        living.stdin.close()
        assert living.wait(TIMEOUT_S) == 0
    assert values_in(out) == {"a.tif": 1, "b.tif": 1}


def test_the_smoke_is_labelled_with_the_time_that_it_shows(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=3000)
    scenario = write_scenario(tmp_path, 2, landscape=landscape, weather=CALM, ignitions=[dict(x=50, y=50)], tick_s=60)
    assert tickgrid("export", "--scenario", scenario, "--out", tmp_path / "out").returncode == 0
    times = {name: gdal.Open(str(tmp_path / f"out/{name}.tif")).GetMetadataItem("time_s") for name in ("fire", "pm25")}
    assert {name: float(time) for name, time in times.items()} == {"fire": 120, "pm25": 60}
    window = client.Run(up(scenario, 1, stay=True).gateway.url, patience_s=TIMEOUT_S).window(min_tick=1)
    assert (window.time_s, window.pm25.time_s) == (120, 60)


def test_a_raster_is_whole_and_synced_before_it_replaces_another(tmp_path):
    def write(*faults):
        tracer = ["strace", "-qq", "-o", trace, "-e", "trace=write,fsync,/^rename", *faults]
        writer = [sys.executable, "-B", ROOT / "src/data/rasters/write_rasters.py", "0", "1"]
        command = ["sh", "-c", '"$@" 3<&0', "sh", *tracer, *writer]
        return subprocess.run(command, input=framed, cwd=tmp_path, capture_output=True, timeout=TIMEOUT_S)

    place = dict(crs="EPSG:32611", west_m=450_000, north_m=3_740_000, cell_m=30, width=600, height=4)
    model = dict(place=place, fields=[dict(name="depth", type="uint32", unit="m")], layers=[], tick_s=None)
    records = [json.dumps(model).encode(), np.array([1, 2, 77], "<u4").tobytes(), b""]
    framed = b"".join(struct.pack("<I", len(record)) + record for record in records)
    trace = tmp_path / "trace"
    assert write().returncode == 0
    calls = [line.split("(")[0] for line in trace.read_text().splitlines()]
    assert "write" not in calls[calls.index("fsync") :] and calls[-1] == "fsync"
    for failing in range(1, calls.count("write") + 1):
        write("-e", f"inject=write:error=EIO:when={failing}")
        assert gdal.Open(str(tmp_path / "depth.tif")).ReadAsArray()[2, 1] == 77


def test_an_export_and_an_ensemble_refuse_each_others_folder(tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=3000)
    scenario = write_scenario(tmp_path, 3, landscape=landscape, weather=CALM, ignitions=[dict(x=50, y=50)], tick_s=60)
    commands = [("export", "--scenario", scenario), ("ensemble", scenario, "--members", 2)]
    for first, second in commands, commands[::-1]:
        out = tmp_path / first[0]
        for _ in range(2):
            assert tickgrid(*first, "--out", out).returncode == 0
        files = {path: path.read_bytes() for path in out.iterdir()}
        refused = tickgrid(*second, "--out", out)
        assert refused.returncode != 0 and "give another --out" in refused.stderr
        assert {path: path.read_bytes() for path in out.iterdir()} == files


def test_an_ensemble_that_is_killed_leaves_no_table_of_earlier_members(tmp_path):
    place = dict(crs="EPSG:32611", west_m=450_000, north_m=3_740_000, cell_m=30, width=4, height=4)
    model = dict(place=place, fields=[dict(name="a", type="uint32", unit="")], layers=[], tick_s=None)
    records = [json.dumps(model | dict(tables={"members.csv": "new"})).encode(), b""]
    framed = b"".join(struct.pack("<I", len(record)) + record for record in records)
    dies = "import os; move = os.replace; os.replace = lambda *paths: (move(*paths), os._exit(9))\n"
    program = dies + (ROOT / "src/data/rasters/write_rasters.py").read_text()
    (tmp_path / "members.csv").write_text("old")
    command = ["sh", "-c", '"$@" 3<&0', "sh", sys.executable, "-c", program, "0", "1"]
    assert subprocess.run(command, input=framed, cwd=tmp_path, timeout=TIMEOUT_S).returncode == 9
    assert {path.read_text() for path in tmp_path.glob("*.csv")} <= {"new"}
