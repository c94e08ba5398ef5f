"""The options for replicas and zones, from the command line to the processes that they reach."""

import json
import tomllib
from collections import Counter
from pathlib import Path

from cluster import TINY, assert_complete, eventually, tickgrid
from machines import machine_name


def options_of(process):
    return Path(f"/proc/{process['pid']}/cmdline").read_text().split("\0")


def test_init_spreads_the_roles_over_the_zones(tmp_path):
    zones = ["--zone", "a=n[1-3]", "--zone", "b=n[4-6]", "--zone", "c=n[7-9]"]
    assert tickgrid("init", TINY, "--dir", tmp_path, "--machines", "n[1-9]", *zones).returncode == 0
    written = tomllib.loads((tmp_path / "cluster.toml").read_text())
    assert written["run"]["replicas"] == 1
    assert written["machines"]["etcd"] == ["n1", "n4", "n7"]
    assert written["machines"]["coordinators"] == ["n4", "n7"]

    for words, complaint in [(["--name", "n10"], "name its zone"), (["--name", "n1", "--zone", "b"], "in zone a")]:
        refused = tickgrid("node", tmp_path, "--data", tmp_path / "data", *words)
        assert refused.returncode == 2 and complaint in refused.stderr


def test_a_machine_gives_its_zone_to_its_worker_and_its_store(machines):
    cluster = machines(TINY, 3, zone="east=" + ",".join(map(machine_name, range(3))))
    cluster.start(0, 1, 2, stay=True)
    cluster.start(3, zone="west", stay=True)
    for number, zone in [(0, "east"), (3, "west")]:
        listing = cluster.data(number) / "processes.json"

        def both_have_it():
            processes = json.loads(listing.read_text()) if listing.exists() else []
            zoned = [each for each in processes if each["role"] in ("worker", "store")]
            return {"worker", "store"} <= {each["role"] for each in zoned if f"--zone={zone}" in options_of(each)}

        eventually(f"the processes of zone {zone}", both_have_it)


def test_up_with_two_replicas_counts_each_worker_as_a_machine(up, reference):
    cluster = up(TINY, 4, tick_ms=5, replicas=2, stay=True)
    status = cluster.await_workers(4)
    assert len({worker["machine"] for worker in status["workers"]}) == 4
    assert_complete(cluster.stream(199), reference(TINY))


def test_a_run_resumes_with_another_number_of_replicas(up, reference):
    for replicas, ticks in [(1, 60), (2, 130), (1, 200)]:
        cluster = up(TINY, 4, tick_ms=5, replicas=replicas, ticks=ticks, stay=True)
        status = cluster.await_tick(ticks - 1, "saved_tick")
        shards = Counter(worker["shard"] for worker in status["workers"] if not worker["spare"])
        assert status["replicas"] == replicas and set(shards.values()) == {replicas}
        records = cluster.stream(ticks - 1)
        cluster.stop()
    assert_complete(records, reference(TINY))
