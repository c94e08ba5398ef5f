"""A build includes the shared libraries that its model uses, and leaves out the machine's C library."""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cluster import TIMEOUT_S, assert_complete, assert_published, eventually
from harness import golden
from harness.local import TICKGRID
from hotspot import steady_fire
from machines import machine_name
from test_upgrades import ENDLESS, assert_refused

PROGRAM = str(Path(TICKGRID).with_name("library_model"))
SAME_ID = "-Wl,--build-id=0x0123456789abcdef"


def run(*words, program=PROGRAM):
    return subprocess.run([program, *map(str, words)], capture_output=True, text=True, timeout=TIMEOUT_S)


def build_id():
    return re.search(r"build ([\w-]+)", run("--version").stdout)[1]


def compile_library(path, source, *options):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path, *options], input=source, text=True, check=True)
    return path


def physics(path, degrees, *options, name="warm"):
    """Only the library's data depends on `degrees`. Its machine code does not."""
    source = f"static unsigned degrees = {degrees}; unsigned {name}(unsigned heat) {{ return heat + degrees; }}"
    return compile_library(path, source, *options)


def write_scenario(folder, ticks=60, plugin="", open_in_tick=-1):
    settings = f'[heat]\nplugin = "{plugin}"\nopen_in_tick = {open_in_tick}\n'
    (folder / "heat.toml").write_text(f'model = "heat"\nseed = 1\nticks = {ticks}\n{settings}')
    return folder / "heat.toml"


def copy_as_another_release(name, folder):
    """The system's library, with the same code under another build id."""
    path = subprocess.check_output(["cc", f"-print-file-name={name}"], text=True).strip()
    old = bytes.fromhex(re.search(r"Build ID: (\w+)", run("-n", path, program="readelf").stdout)[1])
    (folder / "draft").write_bytes(Path(path).read_bytes().replace(old, old[::-1]))
    (folder / "draft").rename(folder / name)


@pytest.fixture
def libraries(tmp_path, monkeypatch):
    """A folder in which programs look for their libraries first."""
    (tmp_path / "lib").mkdir()
    monkeypatch.setenv("LD_LIBRARY_PATH", str(tmp_path / "lib"))
    return tmp_path / "lib"


@pytest.mark.parametrize(
    "way", ["linked", "without_build_id", "indirect", "opened", "preloaded", "apart", "closed", "same_id"]
)
def test_a_run_does_not_resume_with_a_changed_library(up, tmp_path, libraries, monkeypatch, way):
    def install(degrees):
        if way == "indirect":
            physics(libraries / "libinner.so", degrees, name="inner")
            source = "unsigned inner(unsigned); unsigned warm(unsigned heat) { return inner(heat); }"
            compile_library(libraries / "libphysics.so", source, f"-L{libraries}", "-linner")
        elif way in ("apart", "closed"):
            physics(libraries / f"{way}.so", degrees)
        elif way == "same_id":
            physics(libraries / "libphysics.so", degrees, SAME_ID)
        elif way in ("opened", "preloaded"):
            physics(libraries / "other.so", degrees)
        else:
            physics(libraries / "libphysics.so", degrees, *["-Wl,--build-id=none"] * (way == "without_build_id"))

    install(2)
    if way == "preloaded":
        monkeypatch.setenv("LD_PRELOAD", str(libraries / "other.so"))
    scenario = write_scenario(
        tmp_path, plugin={"opened": "other.so", "apart": "apart.so", "closed": "closed.so"}.get(way, "")
    )
    assert up(scenario, 1, tick_ms=0, ticks=20, program=PROGRAM).finish()[0]["totals"] == {"heat": 2}
    install(5)
    assert_refused(up(scenario, 1, tick_ms=0, program=PROGRAM), 0)

    install(2)
    cluster = up(scenario, 1, tick_ms=0, stay=True, program=PROGRAM)
    assert [build["basis"] for build in cluster.await_state("finished")["builds"]] == ["first"]
    assert_complete(cluster.stream(59), golden.reference(scenario, program=PROGRAM))


def test_a_machine_with_another_library_is_refused(machines, tmp_path, libraries, monkeypatch):
    monkeypatch.setattr("cluster.TICKGRID", PROGRAM)
    cluster = machines(write_scenario(tmp_path, ENDLESS), 3, tick_ms=20)
    cluster.start(0, 1, 2, program=PROGRAM)
    cluster.await_tick(0)
    cluster.await_workers(3)
    library = physics(libraries / "libphysics.so", 5)
    cluster.start(3, program=PROGRAM)

    def logged():
        return "".join(log.read_text() for log in cluster.data(3).glob("logs/worker-*.log"))

    eventually("the refusal", lambda: "another build" in logged())
    assert str(library) in logged() and len(cluster.gateway.status()["workers"]) == 3


def test_a_process_that_restarts_with_a_replaced_library_says_so(up, tmp_path, libraries):
    library = physics(libraries / "libphysics.so", 2)
    cluster = up(write_scenario(tmp_path, ENDLESS), 1, tick_ms=20, program=PROGRAM)
    before = cluster.await_tick(5)["tick"]
    old = library.rename(tmp_path / "old.so")
    physics(library, 5)
    os.kill(cluster.processes("worker")[0]["pid"], signal.SIGKILL)
    eventually("the reason", lambda: "a library of the model has been replaced" in cluster.complaints())
    old.replace(library)
    cluster.await_status("the run to go on", lambda now: now["generation"] > 1 and (now["tick"] or 0) > before + 20)


def test_machines_with_different_c_libraries_share_a_run(machines, tmp_path, libraries):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=20)
    cluster.start(0)
    eventually("the first machine's roles", lambda: list(cluster.data(0).glob("logs/worker-*.log")))
    for name in ["libc.so.6", "libm.so.6"]:
        copy_as_another_release(name, libraries)
    cluster.start(1, 2)
    cluster.await_workers(3)
    assert str(libraries / "libc.so.6") in Path(f"/proc/{cluster.nodes[1].pid}/maps").read_text()
    assert_published(cluster.stream(20), golden.reference(scenario, "--ticks", 21))


def test_libm_is_part_of_the_build_once_a_library_of_the_model_needs_it(libraries):
    source = "double exp(double); unsigned warm(unsigned heat) { return heat + exp(heat % 3); }"
    compile_library(libraries / "libphysics.so", source, "-lm")
    before = build_id()
    copy_as_another_release("libc.so.6", libraries)
    assert build_id() == before
    copy_as_another_release("libm.so.6", libraries)
    assert build_id() != before and str(libraries / "libm.so.6") in run("--version").stdout


def test_a_preloaded_library_is_left_out_only_if_it_replaces_c_functions_alone(libraries, monkeypatch):
    before, source = build_id(), "int fsync(int descriptor) { return 0; }"
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(libraries / "tracer.so", source)))
    assert build_id() == before
    compile_library(libraries / "tracer.so", source + "double exp(double x) { return 1; }")
    assert build_id() != before


def test_a_library_that_is_opened_during_a_step_halts_the_run_before_that_tick(up, tmp_path):
    plugin = physics(tmp_path / "late.so", 5)
    scenario = write_scenario(tmp_path, plugin=plugin, open_in_tick=20)
    cluster = up(scenario, 1, tick_ms=0, program=PROGRAM)
    assert cluster.up.wait(TIMEOUT_S) == 1 and f"the library {plugin} was loaded" in cluster.complaints()
    assert all(record["tick"] < 20 for record in cluster.records())
    result = run("check", scenario)
    assert result.returncode == 1 and f"the library {plugin} was loaded" in result.stderr


def test_a_module_of_the_name_service_may_be_loaded_at_any_time(up, tmp_path, libraries):
    physics(libraries / "libhelper.so", 1, name="helper")
    source = "unsigned helper(unsigned); unsigned warm(unsigned heat) { return helper(heat); }"
    module = compile_library(libraries / "libnss_site.so.2", source, f"-L{libraries}", "-lhelper")
    scenario = write_scenario(tmp_path, plugin=module, open_in_tick=20)
    assert up(scenario, 1, tick_ms=0, program=PROGRAM).finish()[-1]["totals"] == {"heat": 60}


def test_stripping_a_library_leaves_the_build_as_it_is(libraries):
    library = physics(libraries / "libphysics.so", 2, "-g")
    before = build_id()
    subprocess.run(["strip", library], check=True)
    assert build_id() == before


@pytest.mark.parametrize("link", ["-Wl,--build-id", SAME_ID], ids=["new_id", "same_id"])
def test_a_library_that_is_overwritten_in_place_halts_the_run(machines, tmp_path, libraries, monkeypatch, link):
    # With no data and no relocations, the new code simply runs where the old did.
    source = "unsigned warm(unsigned heat) { return heat + %d; }"
    original = compile_library(libraries / "libphysics.so", source % 2, "-nostdlib", link)
    other = compile_library(tmp_path / "other.so", source % 5, "-nostdlib", link)
    monkeypatch.setattr("cluster.TICKGRID", PROGRAM)
    heads = ",".join(map(machine_name, range(3)))
    cluster = machines(write_scenario(tmp_path, ENDLESS), 4, tick_ms=10, no_workers=heads)
    cluster.start(0, 1, 2, program=PROGRAM)
    workers_copy = shutil.copy(original, tmp_path)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(tmp_path))
    cluster.start(3, program=PROGRAM)
    cluster.await_tick(10)
    with open(workers_copy, "r+b") as library:
        library.write(other.read_bytes())
    cluster.await_status("the alarm", lambda status: status["state"] == "halted" and "overwritten" in status["reason"])
    # Ticks that were stepped before the alarm may still be published. A run that went on would add a hundred wrong ones.
    time.sleep(1)
    halted = cluster.await_status("a status", lambda status: True)
    assert halted["state"] == "halted"
    time.sleep(1)
    later = cluster.await_status("a status", lambda status: True)
    assert (later["state"], later["tick"]) == ("halted", halted["tick"])
    assert all(record["totals"] == {"heat": 2 * (record["tick"] + 1)} for record in cluster.stream(halted["tick"]))


def test_a_saved_tick_is_exported_only_by_a_build_that_computed_or_reproduced_it(up, tmp_path, libraries):
    def export(*options):
        return run("export", "--dir", cluster.run_dir, "--out", tmp_path / "out", *options)

    scenario = write_scenario(tmp_path)
    cluster = up(scenario, 1, tick_ms=0, program=PROGRAM)
    cluster.finish()
    first = build_id()
    physics(libraries / "libphysics.so", 1)
    refusal = export()
    assert refusal.returncode == 2 and f"computed by build {first}" in refusal.stderr, refusal.stderr
    assert not (tmp_path / "out").exists()
    assert export("--force").returncode == 0 and (tmp_path / "out" / "heat.tif").exists()

    up(scenario, 1, tick_ms=0, program=PROGRAM).finish()
    assert export().returncode == 0
    physics(libraries / "libphysics.so", 5)
    up(scenario, 1, tick_ms=0, force_upgrade=True, program=PROGRAM).finish()
    assert export().returncode == 2
    (libraries / "libphysics.so").unlink()
    assert export().returncode == 0
