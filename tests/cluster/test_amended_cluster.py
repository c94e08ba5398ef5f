"""What a cluster that is amended by the four steps leaves behind, and takes along."""

import shutil
import tomllib

import pytest
from cluster import tickgrid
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


def init(scenario, name, *words):
    """Its result, and the cluster file."""
    told, file = (
        tickgrid("init", scenario, "--dir", scenario.with_name(name), *words),
        scenario.with_name(name) / "cluster.toml",
    )
    return told, tomllib.loads(file.read_text()) if file.exists() else None


def test_machines_keep_their_zones(scenario, tmp_path):
    _, old = init(scenario, "old", "--machines=a,b,c,d", "--zone=x=a,b", "--zone=y=c,d")
    moved = ["--moved-from", tmp_path / "old"]
    assert init(scenario, "same", "--machines=a,b,c,d", *moved)[1]["zones"] == old["zones"]
    refusal, _ = init(scenario, "new", "--machines=a,c,e", *moved)
    assert refusal.returncode == 2 and "e is in none" in refusal.stderr
    zones = init(scenario, "new", "--machines=a,c,e", "--zone=y=e", *moved)[1]["zones"]
    assert {zone["name"]: set(zone["machines"]) for zone in zones} == {"x": {"a"}, "y": {"c", "e"}}
    assert "zones" not in init(scenario, "without", "--machines=a,c,e", "--zone=none", *moved)[1]


def test_the_credentials_of_an_external_etcd_come_along(scenario, tmp_path):
    init(scenario, "other", "--machines=a,b,c")
    given = shutil.copytree(tmp_path / "other/credentials", tmp_path / "old/etcd-tls")
    init(scenario, "old", "--machines=a,b,c", "--external-etcd=127.0.0.1:1", "--external-etcd-credentials=etcd-tls")
    init(scenario, "new", "--machines=a,b,c", "--moved-from", tmp_path / "old")
    for name in "authority.pem", "member.pem", "member.key":
        assert (tmp_path / "new/etcd-tls" / name).read_text() == (given / name).read_text()


def test_a_period_that_is_given_overrules_the_earlier_clusters_clock(scenario, tmp_path):
    init(scenario, "old", "--machines=a,b,c")
    file = tmp_path / "old/cluster.toml"
    file.write_text(file.read_text().replace("[run]\n", "[run]\nfollow_clock = true\n"))
    assert "follow_clock" in file.read_text()
    told, new = init(scenario, "new", "--machines=a,b,c", "--tick-ms=70", "--moved-from", file.parent)
    assert told.returncode == 0 and new["run"]["tick_ms"] == 70 and "follow_clock" not in new["run"]
