"""Another user of the machine finds nothing in a run's folders, whatever has been done to the run."""

import os
import subprocess

import pytest
import test_own_folders
from hotspot import steady_fire
from snapshots import ENDLESS, new_fire, succeed, write_inputs
from test_own_folders import OTHER

pytestmark, public = test_own_folders.needs_root, test_own_folders.public


@pytest.fixture
def tmp_path(public):
    before = os.umask(0o022)
    yield public
    os.umask(before)


def files_open_to_others(*folders):
    search = ["find", *folders, "-type", "f", "-readable"]
    return subprocess.run(search, user=OTHER, group=OTHER, extra_groups=[], cwd="/", capture_output=True).stdout.split()


def test_the_folder_of_an_up_is_closed_after_every_command(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=20).write(tmp_path)
    assert files_open_to_others(scenario)
    options = dict(tick_ms=20, keep_every=5, snapshots=tmp_path / "shared")
    cluster = up(scenario, 1, **options)

    def command(name, *words):
        succeed(name, "--dir", cluster.run_dir, *words)
        assert not files_open_to_others(cluster.run_dir, *tmp_path.glob("shared/run-*")), name

    def amend(number):
        command("amend", "--add", write_inputs(tmp_path / "late.jsonl", [{"tick": 7, "input": new_fire(number)}]))

    cluster.await_tick(10)
    cluster.gateway.add_input(new_fire(0), "live")
    for words in ["status"], ["save"], ["pause"], ["resume"], ["scale", "--workers", 2], ["verify"]:
        command(*words)
    command("snapshot", "--out", cluster.run_dir / "noon")
    amend(1)
    command("stop")
    cluster.finish()
    command("verify")
    # As an earlier release has left it.
    cluster.run_dir.chmod(0o755)
    amend(2)
    cluster.run_dir.chmod(0o755)
    cluster = up(scenario, 1, **options)
    cluster.await_tick(10)
    command("status")


def test_the_data_folders_of_a_cluster_are_closed(machines, tmp_path):
    cluster = machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, threads=1, tick_ms=20)
    cluster.start(0, 1, 2)
    cluster.await_tick(3)
    cluster.order("stop")
    cluster.await_exit()
    assert not files_open_to_others(*map(cluster.data, range(3)))
