"""What a run has accepted stays accepted, though a later build would refuse it in a new run."""

import ctypes
import json
import math
import re
import shutil
from pathlib import Path

import pytest
from cluster import eventually, tickgrid, with_ticks
from fires import CALM, Landscape, write_scenario
from harness.local import frozen
from hotspot import steady_fire
from snapshots import ENDLESS, succeed, write_inputs
from test_upgrades import other_model, same_model, stop

__all__ = ["other_model", "same_model"]  # fixtures

PLAIN = dict(
    cell_m=30,
    tick_s=1,
    landscape=dict(generate="uniform", fuel=102, side_m=6000),
    ignitions=[dict(x=100, y=100, radius_m=90)],
)


def patch(build, old, new):
    program = Path(build.path)
    assert old in program.read_bytes()
    program.write_bytes(program.read_bytes().replace(old, new))


@pytest.fixture
def lax_copy(tmp_path):
    """The scenario-copy of a build that took two wind speeds."""
    scenario = write_scenario(tmp_path, 20, weather=dict(wind_mph=9) | CALM, **PLAIN)
    assert "keep one" in tickgrid("reference", scenario).stderr
    copy, text = tmp_path / "scenario-copy", scenario.read_bytes()
    copy.mkdir()
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    (copy / "scenario.toml").write_bytes(text)
    (copy / "fingerprint").write_text(f"{xxh3(text, len(text)):016x}\n")
    return copy


def test_its_snapshot_gives_an_ensemble(up, tmp_path, lax_copy):
    overdue = {
        "tick": 15,
        "input": {"kind": "forecast", "text": f"hours_since_start,{','.join(CALM)}\n300,1,0,4,5,6,30,60\n"},
    }
    inputs = write_inputs(tmp_path / "inputs.jsonl", [overdue])
    up(lax_copy, 1, tick_ms=0, ticks=10, inputs=inputs, snapshots=tmp_path / "shared").finish()
    ensemble = ["ensemble", "--from", tmp_path / "shared/final", "--members", 2, "--out"]
    assert "wrote tick 19 of 2 members" in succeed(*ensemble, tmp_path / "odds")
    assert "wrote tick 29 of 2 members" in succeed(*ensemble, tmp_path / "later", lax_copy, "--ticks", 30)
    # The same input is refused as a new one.
    write_inputs(inputs, [overdue | {"tick": 16}])
    assert "over 10 days" in tickgrid(*ensemble, tmp_path / "refused", "--inputs", inputs).stderr


def test_its_copy_can_be_given_more_ticks(up, lax_copy):
    first = up(lax_copy, 1, tick_ms=0)
    assert first.finish()[-1]["tick"] == 19
    own = first.run_dir / "scenario-copy"
    assert [record["tick"] for record in up(own, 1, tick_ms=0, ticks=30).finish()] == list(range(20, 30))
    assert len(succeed("reference", own).splitlines()) == 30


def test_more_ticks_of_a_copy_are_vetted(up, tmp_path):
    rows = [f"hour,{','.join(CALM)}", "0,0,0,4,5,6,30,60", "1,0,0,4,5,6,30,60", "2,40,0,2,2,2,30,60"]
    (tmp_path / "weather.csv").write_text("\n".join(rows))
    settings = PLAIN | dict(cell_m=2, tick_s=10, ignitions=[dict(x=100, y=100)])
    first = up(write_scenario(tmp_path, 3, weather="weather.csv", **settings), 1, tick_ms=0)
    first.finish()
    refused = tickgrid("up", first.run_dir / "scenario-copy", "--dir", first.run_dir, "--ticks", 1000)
    assert refused.returncode == 2 and "--ticks: wildfire.tick_s" in refused.stderr, refused.stderr


def test_it_is_lengthened_though_the_new_importer_refuses_its_files(up, tmp_path, own_cache, same_model, monkeypatch):
    land = Landscape(tmp_path)
    scenario = land.scenario(land.layers(), ticks=10)
    first = up(scenario, 1, tick_ms=0)
    first.finish()
    patch(same_model, b"json.dumps(", b"json.dumpz(")
    python = tmp_path / "python"
    python.write_text("#!/bin/sh\necho 'fuel: is refused' >&2\nexit 2\n")
    python.chmod(0o755)
    monkeypatch.setenv("TICKGRID_PYTHON", str(python))
    assert "is refused" in same_model("reference", scenario).stderr

    # The same text beside other rasters is not the run's.
    shutil.copytree(tmp_path, tmp_path / "other", ignore=lambda _, names: {"cluster", "cache"} | {"tickgrid-False"})
    assert "is refused" in same_model("up", tmp_path / "other" / scenario.name, "--dir", first.run_dir).stderr
    longer = up(with_ticks(scenario, 15, scenario), 1, tick_ms=0, program=same_model.path)
    assert longer.finish()[-1]["tick"] == 14
    land.values["fuel"][:5] = 98
    land.layers()
    assert "is refused" in same_model("up", scenario, "--dir", first.run_dir).stderr


def observation(x):
    ring = [[x + 10 * math.cos(n / 500), 100 + 10 * math.sin(n / 500)] for n in range(3141)]
    return {"kind": "observed", "perimeter": [ring]}


def test_the_retry_of_a_large_input_keeps_its_answer(up, tmp_path, same_model):
    scenario = write_scenario(tmp_path, 100_000, weather=CALM, **PLAIN)
    cluster = up(scenario, 1, tick_ms=50, snapshots=tmp_path / "shared")
    cluster.await_tick(1)
    tick = cluster.gateway.add_input(observation(100), "old")
    # An earlier release, and a rescue from its stores, left the condensed input without its body's hash.
    condensed = json.loads(cluster.gateway.get("/v1/inputs").body)["input"]
    unhashed_tick = cluster.gateway.add_input(condensed, "unhashed")
    assert cluster.gateway.add_input(observation(100), "unhashed") == unhashed_tick
    stop(cluster)
    succeed("snapshot", "--stores", *cluster.run_dir.glob("stores/*"), "--out", tmp_path / "rescued")

    # This build reads the condensed input in the log, and refuses the body that it was made of.
    patch(same_model, b"perimeter", b"perimetez")
    later = dict(tick_ms=50, force_upgrade=True, program=same_model.path)
    starts = dict(branch=dict(from_=tmp_path / "shared/final"), rescue=dict(from_=tmp_path / "rescued"), cluster={})
    for name, start in starts.items():
        cluster = up(scenario, 1, name, **later, **start)
        cluster.await_status("the upgrade", lambda now: len(now["builds"]) == 2 and now["state"] == "running")
        assert cluster.gateway.add_input(observation(100), "old") == tick
        for x, key in (105, "old"), (100, "new"):
            body = json.dumps(observation(x))
            assert cluster.gateway.request("POST", "/v1/inputs", body, {"Idempotency-Key": key}).status == 400
        body = json.dumps(observation(100))
        reply = cluster.gateway.request("POST", "/v1/inputs", body, {"Idempotency-Key": "unhashed"})
        assert reply.status == 409 and f"is logged for tick {unhashed_tick}," in reply.json()["detail"]
        assert len(cluster.gateway.get("/v1/inputs").body.splitlines()) == 2
        stop(cluster)


def test_a_forced_upgrade_names_the_ticks_that_were_published_without_a_record(up, tmp_path, other_model):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0)
    cluster.await_tick(20)
    with frozen([process["pid"] for process in cluster.processes("coordinator")]):
        published = cluster.await_state("halted")["tick"]
        cluster.crash()
    cluster = up(scenario, 1, tick_ms=20, force_upgrade=True, program=other_model.path)
    named = eventually("the notice", lambda: re.search(r"ticks 0 to (\d+)", cluster.complaints()))
    assert int(named[1]) >= published
