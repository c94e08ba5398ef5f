"""A snapshot of a tick that another build computed is checked, whatever this build has done with the run since."""

import re

from cluster import TINY, tickgrid
from test_upgrades import build_fixture

same_model, other_model = build_fixture(False), build_fixture(True)


def run_with_a_kept_tick(up):
    cluster = up(TINY, 2, tick_ms=10, ticks=100, keep_every=20)
    cluster.finish()
    kept = re.findall(r"kept tick (\d+)", tickgrid("verify", "--dir", cluster.run_dir).stdout)
    return cluster.run_dir, min(map(int, kept))


def test_a_forced_upgrade_covers_no_earlier_tick(up, tmp_path, other_model):
    folder, kept = run_with_a_kept_tick(up)
    up(TINY, 2, tick_ms=0, ticks=110, keep_every=20).finish()
    up(TINY, 2, tick_ms=0, ticks=120, keep_every=20, program=other_model.path, force_upgrade=True).finish()
    assert other_model("snapshot", "--dir", folder, "--tick", kept, "--out", tmp_path / "past").returncode == 0
    result = other_model("reference", "--from", tmp_path / "past")
    assert result.returncode == 2 and f"computes tick {kept} differently" in result.stderr


def test_a_replay_from_another_builds_checkpoint_verifies_nothing(up, tmp_path, same_model):
    folder, kept = run_with_a_kept_tick(up)
    up(TINY, 2, tick_ms=0, ticks=110, keep_every=20).finish()
    assert same_model("snapshot", "--dir", folder, "--tick", kept + 1, "--out", tmp_path / "past").returncode == 0
    result = same_model("reference", "--from", tmp_path / "past")
    assert result.returncode == 0 and "computes it again, to compare" in result.stderr


def test_no_replay_from_the_stores_crosses_a_forced_upgrade(up, tmp_path, other_model):
    up(TINY, 2, tick_ms=0, ticks=110).finish()
    cluster = up(TINY, 2, tick_ms=0, ticks=120, program=other_model.path, force_upgrade=True)
    cluster.finish()
    # The stores may exit before they have deleted tick 109, from which a replay would cross nothing.
    orders = {path: int(path.name.split("-")[1]) for path in cluster.run_dir.glob("stores/*/checkpoint-*.chunk")}
    for path, order in orders.items():
        if order < max(orders.values()):
            path.unlink()
    result = other_model("snapshot", "--stores", cluster.run_dir, "--tick", 118, "--out", tmp_path / "past")
    assert result.returncode == 2 and "build" in result.stderr, result.stdout + result.stderr
