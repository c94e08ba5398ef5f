"""Past ticks of a run, and exports that come from its checkpoints."""

import os
import re
import shutil
import subprocess
import textwrap
from collections.abc import Callable
from pathlib import Path

import numpy as np
from cluster import Cluster, TIMEOUT_S, tickgrid
from fires import CALM, Landscape, exported, write_scenario
from harness.local import ROOT, TICKGRID
from hotspot import steady_fire
from snapshots import ENDLESS, assert_true_snapshot, new_fire, succeed, take_snapshot


def assert_same_export(one, other):
    assert one.keys() == other.keys() and one["fire"].ReadAsArray().any()
    for field in one.keys() - {"folder"}:
        np.testing.assert_array_equal(one[field].ReadAsArray(), other[field].ReadAsArray(), field)


def checkpoints_on_disk(cluster):
    return {path.name.split("-")[1] for path in cluster.run_dir.glob("stores/*/checkpoint-*")}


def test_kept_checkpoints_stay_within_their_budget_and_give_any_past_tick(up, tmp_path):
    scenario, budget = steady_fire(160, radius=40).write(tmp_path), 1_500_000
    options = dict(tick_ms=20, ticks=150, checkpoint_every=0, keep_every=5, keep_disk=budget, stay=True)
    cluster = up(scenario, 2, **options)
    kept = cluster.await_state("finished")["kept_checkpoints"]
    assert len(kept) >= 2 and sum(one["bytes"] for one in kept) <= budget and kept[0]["tick"] < 100
    cluster.await_status("the others to go", lambda _: len(checkpoints_on_disk(cluster)) <= len(kept) + 1)
    refused = tickgrid("snapshot", "--dir", cluster.run_dir, "--tick", 150, "--out", tmp_path / "never")
    assert refused.returncode == 2 and "150 ticks" in refused.stderr

    def assert_gives(name, tick, *source):
        assert take_snapshot(tmp_path / name, *source, cluster.run_dir, "--tick", tick)["tick"] == tick
        assert_true_snapshot(tmp_path / name, scenario)

    for tick in 0, kept[0]["tick"], kept[0]["tick"] + 2:
        assert_gives(f"live-{tick}", tick, "--dir")
    copied = next((tmp_path / f"live-{kept[0]['tick']}").glob("chunks/*"))
    assert list(cluster.run_dir.glob(f"stores/*/{copied.name}")), "a kept tick was replayed"
    cluster.stop()
    assert f"kept tick {kept[0]['tick']}:" in succeed("verify", "--dir", cluster.run_dir)
    assert_gives("stopped", kept[0]["tick"] + 3, "--dir")
    assert_gives("stores", kept[0]["tick"], "--stores")
    assert (tmp_path / "stores/chunks" / copied.name).exists()


def test_checkpoints_are_thinned_once_they_fill_their_budget(up, tmp_path):
    scenario, budget, seen = steady_fire(ENDLESS, radius=40).write(tmp_path), 350_000, {}
    cluster = up(scenario, 2, tick_ms=20, checkpoint_every=0, keep_every=5, keep_disk=budget)

    def is_thinned(status):
        sizes = {one["tick"]: one["bytes"] for one in status["kept_checkpoints"]}
        assert sum(sizes.values()) <= budget
        seen.update(sizes)
        return sum(seen.values()) > budget

    cluster.await_status("more checkpoints than fit", is_thinned)
    last = cluster.gateway.post("/v1/pause").json()["tick"]
    kept = cluster.await_tick(last, "saved_tick")["kept_checkpoints"]
    assert budget / 2 < sum(one["bytes"] for one in kept) <= budget
    cluster.await_status("the others to go", lambda _: len(checkpoints_on_disk(cluster)) <= len(kept) + 1)
    take_snapshot(tmp_path / "oldest", "--dir", cluster.run_dir, "--tick", kept[0]["tick"])
    assert_true_snapshot(tmp_path / "oldest", scenario)
    copied = next((tmp_path / "oldest").glob("chunks/*"))
    assert list(cluster.run_dir.glob(f"stores/*/{copied.name}")), "a kept tick was replayed"


def test_a_real_landscape_is_exported_from_the_past_and_from_the_stores_alone(up, tmp_path, own_cache):
    land = Landscape(tmp_path)
    scenario = land.scenario(land.layers(), ticks=40)
    cluster = up(scenario, 2, tick_ms=0, keep_every=10, stay=True)
    cluster.await_state("finished")
    expected = exported(tmp_path, "--scenario", scenario, "--ticks", 34)
    assert_same_export(exported(tmp_path, "--url", cluster.gateway.url, "--tick", 33), expected)
    cluster.stop()
    shutil.rmtree(cluster.run_dir / "scenario-copy")
    (cluster.run_dir / "stores/0/scenario-imported.pages").write_bytes(b"rot")
    take_snapshot(tmp_path / "snapshot", "--stores", cluster.run_dir, "--tick", 33)
    assert_same_export(exported(tmp_path, "--from", tmp_path / "snapshot"), expected)


def test_an_export_too_large_for_a_query_neither_pauses_the_run_nor_resumes_it(up, tmp_path):
    scar = {"perimeter": [[[100, 100], [2300, 100], [2300, 2300], [100, 2300]]]}
    landscape = dict(generate="uniform", fuel=2, side_m=24_000)
    scenario = write_scenario(
        tmp_path, 100_000, landscape=landscape, weather=CALM, ignitions=[scar], cell_m=10, tick_s=5
    )
    cluster = up(scenario, 1, tick_ms=200, checkpoint_every=0)
    cluster.await_tick(0)

    def export_while(intent):
        seen = cluster.gateway.status()["tick"]
        command = [TICKGRID, "export", "--dir", cluster.run_dir, "--out", tmp_path / intent]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as export:
            ended = cluster.await_status("the export", lambda now: now["intent"] != intent or export.poll() is not None)
            assert (ended["intent"], export.wait(TIMEOUT_S)) == (intent, 0)
            assert int(export.stdout.read().split()[2]) >= seen

    export_while("run")
    cluster.gateway.post("/v1/pause")
    export_while("pause")


def test_the_guide_goes_back_an_hour_and_cuts_a_firebreak(tmp_path):
    section = (ROOT / "docs/getting-started.md").read_text().split("## What if")[1]
    lines = textwrap.dedent(re.search(r"(?m)(^    .*\n)+", section)[0])
    script = lines.replace("tickgrid up ", "tickgrid up --listen 127.0.0.1:0 --workers 2 ")
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    settings = os.environ | {"PATH": f"{Path(TICKGRID).parent}:{os.environ['PATH']}"}
    command = ["bash", "-eo", "pipefail", "-c", script]
    printed = subprocess.check_output(command, cwd=tmp_path, env=settings, text=True, timeout=TIMEOUT_S)
    without, with_break = map(int, re.findall(r'"burnt_cells":(\d+)', printed))
    assert 0 < with_break < 0.9 * without


def test_a_snapshot_of_a_past_tick_has_every_input_that_was_sent_before_it_was_taken(
    up: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = up(steady_fire(ENDLESS, radius=20).write(tmp_path), 1, tick_ms=20)
    cluster.await_tick(5)
    assert take_snapshot(tmp_path / "before", "--dir", cluster.run_dir, "--tick", 3)["inputs"] == 0
    cluster.gateway.add_input(new_fire(0), "later")
    assert take_snapshot(tmp_path / "after", "--dir", cluster.run_dir, "--tick", 3)["inputs"] == 1
