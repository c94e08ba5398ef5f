"""What a launch of `up` may change, and that the same command resumes."""

import json
import shutil
import signal

import test_amend
from cluster import ROOT, TIMEOUT_S, eventually, is_held, tickgrid
from machines import machine_name
from snapshots import succeed
from test_amend import PLANNED, assert_follows
from test_inheritance import late_file
from test_new_weather import log_of
from test_resumed_what_if import COLUMNS
from test_upgrades import build_fixture

options, scenario, other_model = test_amend.options, test_amend.scenario, build_fixture(True)


def test_a_finished_run_keeps_its_final_until_it_is_extended(up, scenario, tmp_path):
    up(scenario, 1, tick_ms=0, ticks=10, snapshots=tmp_path / "first").finish()
    ends = set(tmp_path.glob("first/final*"))
    assert len(ends) == 2
    for more in {}, dict(snapshots=tmp_path / "second"):
        up(scenario, 1, tick_ms=0, ticks=10, **more).finish()
        assert set(tmp_path.glob("first/final*")) == ends
    assert (tmp_path / "second/final").exists()
    up(scenario, 1, tick_ms=0, ticks=15).finish()
    assert not list(tmp_path.glob("*/final*"))


def test_a_refused_launch_leaves_final(up, scenario, options, tmp_path):
    up(scenario, 1, tick_ms=20, snapshots=tmp_path / "shared").finish_after(3)
    refused = up(scenario, 1, **options)
    assert refused.up.wait(TIMEOUT_S) == 2 and "did not begin with" in refused.complaints()
    assert (tmp_path / "shared/final").exists()


def test_a_refused_launch_closes_no_folder(machines, scenario, tmp_path):
    folder = tmp_path / "theirs"
    folder.mkdir()
    folder.chmod(0o755)
    assert "--insecure" in tickgrid("up", scenario, "--dir", folder, "--listen", "0.0.0.0:1").stderr
    assert folder.stat().st_mode & 0o777 == 0o755
    (folder / "witness").touch()
    cluster = machines(scenario, 3)
    assert "holds data" in tickgrid("node", cluster.cluster, "--name", machine_name(0), "--data", folder).stderr
    assert folder.stat().st_mode & 0o777 == 0o755


def test_an_amendment_that_a_crash_has_interrupted_needs_no_superseded_folder(up, scenario, options, tmp_path):
    cluster = up(scenario, 1, environment={"TICKGRID_STRIKE": "amend_committed:kill"}, **options)
    cluster.await_tick(30)
    succeed("amend", "--dir", cluster.run_dir, "--drop", 1)
    assert cluster.up.wait(TIMEOUT_S) == -signal.SIGKILL
    eventually("its folder to be free", lambda: not is_held(cluster.run_dir / "lock"))
    shutil.rmtree(cluster.run_dir / "superseded")
    assert_follows(up(scenario, 1, **options), scenario, [PLANNED[0]], tmp_path)


def test_an_amended_snapshot_that_was_forced_on_another_build_is_resumed(up, scenario, other_model, tmp_path):
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0)
    cluster.finish_after(20)
    succeed("amend", "--stores", cluster.run_dir, "--add", late_file(tmp_path, 15), "--out", tmp_path / "amended")
    command = dict(name="new", tick_ms=20, program=other_model.path, from_=tmp_path / "amended", force_upgrade=True)
    last = up(scenario, 1, **command).finish_after(25)
    assert up(scenario, 1, **command).finish_after(last[-1]["tick"] + 1)


def test_a_what_if_whose_table_was_logged_without_an_edition_is_resumed(up, tmp_path, own_cache):
    """Its first launch logs what the release before edition 2 made of --weather."""
    shutil.unpack_archive(ROOT / "tests/frozen/station-of-edition-1.tar.xz", tmp_path)
    snapshot = tmp_path / "snapshot"
    tick = json.loads((snapshot / "snapshot.json").read_text())["tick"] + 1
    rows = "".join(f"{hour},9,90,6,7,8,60,90\n" for hour in (0, 100))
    (tmp_path / "new.csv").write_text(COLUMNS + rows)
    news = json.loads(succeed("weather", "--from", snapshot, "--print", tmp_path / "new.csv"))
    assert news.pop("edition") == 2
    command = dict(tick_ms=0, from_=snapshot, force_upgrade=True)
    up(snapshot / "scenario-copy", 1, ticks=tick + 1, inputs=log_of(tmp_path, (tick, news)), **command).finish()
    assert up(snapshot / "scenario-copy", 1, ticks=tick + 2, weather=tmp_path / "new.csv", **command).finish()
