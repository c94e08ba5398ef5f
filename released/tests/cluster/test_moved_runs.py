"""What a run keeps when it goes on from its final snapshot, or with another importer."""

import gzip
import json
import shutil
import tomllib
from pathlib import Path

import pytest
from cluster import TIMEOUT_S, tickgrid, with_ticks
from fires import Landscape
from harness.gateway import Gateway
from harness.local import TICKGRID
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from snapshots import ENDLESS, new_fire, succeed
from test_slurm_disk import submit
from test_upgrades import Build


def test_a_moved_run_keeps_its_pause_and_the_answers_to_its_keys(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    run = up(scenario, 1, name="run-0", tick_ms=20, snapshots=tmp_path / "shared-0")
    run.await_tick(2)
    past = run.gateway.add_input(new_fire(0), "past")
    refuse = lambda: run.gateway.request("POST", "/v1/inputs", '{"spot": 1}', {"Idempotency-Key": "bad"})
    refusal = refuse()
    run.await_tick(past)
    rest = run.gateway.post("/v1/pause").json()["tick"]
    run.await_tick(rest, "saved_tick")
    future = run.gateway.add_input(new_fire(1), "future")
    for move in 1, 2:
        succeed("stop", "--keep-pause", "--dir", run.run_dir)
        run.finish()
        folders = dict(from_=tmp_path / f"shared-{move - 1}/final", snapshots=tmp_path / f"shared-{move}")
        run = up(scenario, 1, name=f"run-{move}", tick_ms=20, keep_pause=True, **folders)
        assert run.gateway.add_input(new_fire(0), "past") == past
        assert run.gateway.add_input(new_fire(1), "future") == future
        other = run.gateway.request("POST", "/v1/inputs", json.dumps(new_fire(2)), {"Idempotency-Key": "past"})
        assert other.status == 409
        again = refuse()
        assert again.status == refusal.status and b"keeps that answer" in again.body
        status = run.await_status("the rest", lambda now: now["state"] == "halted" and now["tick"] is not None)
        assert (status["intent"], status["tick"]) == ("pause", rest)
    run.gateway.post("/v1/resume")
    run.await_tick(future + 5)
    assert len(run.gateway.get("/v1/inputs").body.splitlines()) == 2


def test_a_slurm_job_on_other_nodes_keeps_the_raised_ticks(up, tmp_path):
    job = tmp_path / "job"
    job.mkdir()
    scenario = steady_fire(10, radius=20).write(tmp_path)
    up(scenario, 1, tick_ms=0, snapshots=job / "snapshots").finish()
    names = [machine_name(number) for number in range(3)]
    for ticks in 10, 30:
        succeed(
            "init",
            with_ticks(scenario, ticks, scenario) if ticks > 10 else scenario,
            "--dir",
            job,
            "--machines",
            ",".join(names),
        )
    stand_ins = {"sinfo": f"printf 'node %s\\n' {' '.join(names)}"}
    moved = submit(job, stand_ins, TICKGRID=TICKGRID, TICKGRID_DISK="/disks")
    assert moved.returncode == 0 and (job / "earlier-run").exists(), moved.stderr
    assert len(succeed("reference", job / "scenario-copy").splitlines()) == 30


def test_a_slurm_job_on_other_nodes_keeps_its_settings_and_what_its_clients_hold(up, machines, tmp_path):
    def submit_on(*numbers):
        own, every = (" ".join(map(machine_name, some)) for some in (numbers, range(9)))
        sinfo = f"printf 'node %s\\n' $([[ $* == *--nodes* ]] && echo {own} || echo {every})"
        (job / "slurm-nodes").unlink(missing_ok=True)
        result = submit(job, {"sinfo": sinfo}, ["--balance", "on"], TICKGRID=TICKGRID, TICKGRID_DISK="/disks")
        assert result.returncode == 0, result.stderr

    job = tmp_path / "job"
    job.mkdir()
    scenario, settings = steady_fire(ENDLESS, radius=20).write(tmp_path), job / "cluster.toml"
    shutil.copy(scenario, job / "fire.toml")
    submit_on(0, 1, 2)
    held = {name: (job / "credentials" / name).read_text() for name in ["authority.pem", "read.token"]}
    edited = settings.read_text().replace("balance = true", "balance = false").replace("= 8700", f"= {BASE_PORT}")
    settings.write_text(edited.replace("no_workers = []", f'no_workers = ["{machine_name(0)}"]'))
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=job / "snapshots").finish()
    final = (job / "snapshots/final").readlink()
    for first in 3, 6:
        submit_on(first, first + 1, 2)
        assert "balance = false" in settings.read_text()
        assert f'no_workers = ["{machine_name(first)}"]' in settings.read_text()
        assert all((job / "credentials" / name).read_text().startswith(text) for name, text in held.items())
        assert list(job.glob(f"credentials/*-{machine_name(first)}.key"))
        (job / "snapshots/final").symlink_to(final)

    cluster = machines(scenario, 8)
    cluster.cluster = job
    (tmp_path / "held.pem").write_text(held["authority.pem"])
    url = f"https://{machine_name(6)}:{BASE_PORT}"
    cluster.gateway = Gateway(url, str(tmp_path / "held.pem"), held["read.token"].strip(), TIMEOUT_S)
    cluster.start(6, 7, 2)
    cluster.await_tick(10)


@pytest.mark.parametrize("fuel", ["fuel.tif", "/vsigzip/fuel.tif.gz"])
def test_a_run_keeps_what_another_importer_made_unless_its_files_have_changed(up, tmp_path, own_cache, fuel):
    def layers_of(land: Landscape) -> dict[str, str]:
        layers = land.layers()
        (land.folder / "fuel.tif.gz").write_bytes(gzip.compress((land.folder / "fuel.tif").read_bytes()))
        return {key: str(tmp_path / name) for key, name in layers.items()} | {"fuel": fuel}

    ignitions = str(tmp_path / "lit.geojson")
    land = Landscape(tmp_path)
    scenario = land.scenario(layers_of(land), ticks=10, ignitions=ignitions)
    # A build whose importer gives other bytes for the same files.
    earlier, program = Build(tmp_path / "earlier", False), tmp_path / "earlier"
    assert b"json.dumps(" in program.read_bytes()
    python = tmp_path / "site/sitecustomize.py"
    python.parent.mkdir()
    python.write_text("import json\njson.dumpz = lambda *given, **how: json.dumps(*given, **how) + ' '\n")
    wrapper = tmp_path / "site/python"
    wrapper.write_text(
        "#!/usr/bin/python3\nimport sys\n"
        f"exec(open({str(python)!r}).read())\n"
        "at = sys.argv.index('-c')\nprogram, sys.argv = sys.argv[at + 1], ['-c', *sys.argv[at + 2 :]]\nexec(program)\n"
    )
    wrapper.chmod(0o755)
    program.write_bytes(program.read_bytes().replace(b"json.dumps(", b"json.dumpz("))
    first = up(scenario, 1, tick_ms=0, ticks=5, program=earlier.path, environment={"TICKGRID_PYTHON": str(wrapper)})
    first.finish()
    # Its entry in the cache holds from any folder, since it names the same files by their absolute paths.
    trial = tmp_path / "site/trial.toml"
    trial.write_text(scenario.read_text().replace("fuel.tif", str(tmp_path / "fuel.tif")))
    up(trial, 1, "trial", ticks=1, program=earlier.path, environment={"TICKGRID_PYTHON": str(wrapper)}).finish()
    program.unlink()

    # The same text beside another raster, which is older than the snapshot.
    (tmp_path / "treated").mkdir()
    treated = Landscape(tmp_path / "treated")
    treated.values["fuel"][:5] = 98
    other = treated.scenario(layers_of(treated), ticks=10, ignitions=ignitions)
    assert other.read_text() == scenario.read_text()
    succeed("snapshot", "--dir", first.run_dir, "--out", tmp_path / "noon")
    assert "differs from" in tickgrid("reference", other, "--from", tmp_path / "noon", "--force-upgrade").stderr

    assert up(scenario, 1, tick_ms=0, force_upgrade=True).finish()[-1]["tick"] == 9
    shutil.rmtree(tmp_path / "cache")
    assert up(with_ticks(scenario, 15, scenario), 1, tick_ms=0).finish()[-1]["tick"] == 14
    land.values["fuel"][:5] = 98
    layers_of(land)
    refused = tickgrid("up", scenario, "--dir", first.run_dir, "--workers", 1)
    assert refused.returncode == 2 and "another scenario" in refused.stderr


def test_the_final_snapshot_has_no_pause_that_a_stop_has_cancelled(up, tmp_path):
    snapshots = tmp_path / "snapshots"
    cluster = up(
        steady_fire(1_000_000, radius=20).write(tmp_path), 1, tick_ms=10, snapshots=snapshots, snapshot_every=1
    )
    cluster.await_tick(3)
    tick = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_status("a snapshot at rest", lambda _: f"-tick-{tick}-" in (snapshots / "latest").resolve().name)
    paused = (snapshots / "latest").resolve()
    cluster.gateway.post("/v1/stop")
    cluster.finish()
    assert (snapshots / "final").resolve(strict=True) != paused


def test_a_moved_cluster_takes_the_settings_that_are_given_and_keeps_the_rest(tmp_path: Path) -> None:
    init = ["init", steady_fire(10, radius=20).write(tmp_path), "--dir"]
    succeed(*init, tmp_path / "old", "--machines=a,b,c", "--tick-ms=70", "--recovery=rollback", "--no-workers=a")
    given = ["--replicas=2", "--gateways=c", "--ticks=5", "--recovery=rebuild"]
    succeed(*init, tmp_path / "new", "--machines=b,c,d", *given, "--moved-from", tmp_path / "old")
    succeed(
        *init,
        tmp_path / "direct",
        "--machines=b,c,d",
        *given,
        "--tick-ms=70",
        "--no-workers=d",
        "--etcd=d,b,c",
        "--coordinators=b,c",
    )
    new, direct = (tomllib.loads((tmp_path / name / "cluster.toml").read_text()) for name in ("new", "direct"))
    assert new == direct | {"name": new["name"]}
