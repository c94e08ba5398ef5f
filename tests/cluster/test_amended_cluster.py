"""What a cluster that is amended by the four steps leaves behind, and takes along."""

import shutil

import pytest
from hotspot import steady_fire
from machines import machine_name
from snapshots import ENDLESS, new_fire, succeed, write_inputs

NAMES = ",".join(map(machine_name, range(3)))
LATE = {"tick": 4, "input": new_fire(2)}


@pytest.fixture
def scenario(tmp_path):
    return steady_fire(ENDLESS, radius=30).write(tmp_path)


def test_final_no_longer_leads_to_the_unamended_run(machines, scenario, tmp_path):
    shared = tmp_path / "shared"
    cluster = machines(scenario, 3, threads=1, tick_ms=20, snapshots=shared)
    cluster.start(0, 1, 2)
    cluster.await_tick(5)
    cluster.order("stop")
    cluster.await_exit()
    links = {link: link.readlink() for link in shared.glob("final*")}
    assert len(links) == 2

    def assert_removes_them(*words):
        succeed(*words)
        assert not list(shared.glob("final*")), words
        for link, snapshot in links.items():
            link.symlink_to(snapshot)

    amend = ["amend", "--add", write_inputs(tmp_path / "late.jsonl", [LATE]), "--out"]
    assert_removes_them(*amend, tmp_path / "a", "--stores", *map(cluster.data, range(3)))
    assert_removes_them(*amend, tmp_path / "b", "--from", shared / "final")
    # A copy does not tell where the links are.
    succeed(*amend, tmp_path / "c", "--from", shutil.copytree(shared / "final", tmp_path / "copy"))
    moved = ["--moved-from", cluster.cluster, "--machines", NAMES, "--snapshots", tmp_path / "elsewhere"]
    assert_removes_them("init", "--from", tmp_path / "c", "--dir", tmp_path / "new", *moved)
