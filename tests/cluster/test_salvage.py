"""`snapshot --stores` recovers the inputs and the saved tick without etcd, and says when it cannot be sure of them."""

import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import pytest
from cluster import Cluster, assert_published, eventually, tickgrid
from harness import golden
from harness.gateway import UNREACHABLE, Refused
from hotspot import spot, steady_fire
from machines import machine_name
from test_trusted_log import await_stores

CLIENTS = 4


def fire(number):
    """Every fifth is larger than a piece."""
    later = [(10**7 + n, 5000, 5000, 0, 0) for n in range(1500 if number % 5 == 0 else 0)]
    return {"spot": spot((0, 5000, 5000 + 100 * number, 3, 0), *later)}


def snapshot(out, *folders):
    result = tickgrid("snapshot", "--stores", *folders, "--out", out)
    if out.exists():
        result.index = json.loads((out / "snapshot.json").read_text())
        result.inputs = (out / "inputs.jsonl").read_bytes()
        assert result.index["complete"] == (result.returncode == 0)
    return result


@pytest.mark.parametrize("replicas", [1, 2])
def test_every_acknowledged_input_outlives_all_of_etcds_disks(machines, tmp_path, replicas):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    cluster = machines(scenario, 3, tick_ms=20, checkpoint_every=0.2, threads=1, replicas=replicas)
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    acknowledged, numbers, over = [], itertools.count(), threading.Event()

    def send():
        while not over.wait(0.02):
            body = fire(next(numbers))
            with suppress(*UNREACHABLE):
                reply = cluster.gateway.request(
                    "POST", "/v1/inputs", json.dumps(body), {"Content-Type": "application/json"}
                )
                if reply.status < 300:
                    acknowledged.append({"tick": reply.json()["tick"], "input": body})

    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(send) for _ in range(CLIENTS)]
        try:
            with pytest.raises(Refused, match=r"^POST /v1/inputs: 4\d\d "):
                cluster.gateway.post("/v1/inputs", {"spit": 1})
            eventually("inputs", lambda: len(acknowledged) >= 30)
            saved = cluster.await_tick(acknowledged[10]["tick"], "saved_tick")["saved_tick"]
            published = cluster.stream(saved)
            for number in range(3):
                shutil.rmtree(cluster.data(number) / "etcd", ignore_errors=True)
        finally:
            over.set()
            cluster.crash()
    for client in clients:
        client.result()

    out = tmp_path / "snapshot"
    result = snapshot(out, *(cluster.data(number) / "store" for number in range(3)))
    assert result.returncode == 0, result.stderr
    recovered = golden.parse_lines(result.inputs.decode())
    assert all(recovered.count(one) == 1 for one in acknowledged)
    assert b"spit" not in result.inputs
    assert result.index["tick"] >= saved and list(out.glob("chunks/checkpoint-*"))
    assert_published(published, golden.reference(scenario, "--ticks", saved + 1, "--inputs", out / "inputs.jsonl"))
    assert snapshot(tmp_path / "again", *map(cluster.data, range(3))).index == result.index


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """Copies of one run's stores, and its inputs: `early`; `late`, for which store 2 began empty; and `fork`, which
    went on from `early` too. `other` is another run."""
    folder = tmp_path_factory.mktemp("history")
    scenario = steady_fire(ticks=1_000_000, radius=20).write(folder)
    inputs = {}

    def go_on(name, *numbers):
        cluster = Cluster(scenario, 1, folder / "live", tick_ms=20)
        try:
            if name == "late":
                cluster.vouch_for_log("a store is empty")
            cluster.await_status("three stores", lambda status: len(status["stores"]) == 3)
            cluster.gateway.post("/v1/resume")
            for number in numbers:
                cluster.gateway.add_input(fire(number), key=str(number))
            inputs[name] = cluster.gateway.get("/v1/inputs").body
            # Or the stop would save once more, and two stores are enough for that.
            whole = inputs[name], cluster.gateway.post("/v1/pause").json()["tick"]
            for store in range(3):
                eventually("each store to catch up", lambda: held_by(cluster.run_dir / "stores" / str(store)) == whole)
        finally:
            cluster.stop()
        shutil.copytree(cluster.run_dir / "stores", folder / "copies" / name / "stores")
        return cluster.run_dir

    def held_by(store):
        shutil.rmtree(folder / "out", ignore_errors=True)
        result = snapshot(folder / "out", store)
        return hasattr(result, "index") and (result.inputs, result.index["tick"])

    run = go_on("early", 0, 1)
    shutil.copytree(run, folder / "backup", ignore=lambda at, names: [n for n in names if (run / at / n).is_socket()])
    shutil.rmtree(run / "stores" / "2")
    go_on("late", 2, 5)
    shutil.rmtree(run)
    (folder / "backup").rename(run)
    go_on("fork", 3)
    shutil.rmtree(run)
    go_on("other", 4)
    yield SimpleNamespace(copies=folder / "copies", inputs=inputs)
    shutil.rmtree(folder)


@pytest.fixture
def stores(history, tmp_path):
    shutil.copytree(history.copies, tmp_path / "copies")
    return lambda name: [tmp_path / "copies" / name / "stores" / str(number) for number in range(3)]


def test_one_new_folder_among_stale_ones_has_every_input(history, stores, tmp_path):
    result = snapshot(tmp_path / "out", stores("early")[0], stores("late")[1], stores("early")[2])
    assert (result.returncode, result.inputs) == (0, history.inputs["late"]), result.stderr


def test_too_few_folders_give_what_they_have_and_name_the_rest(history, stores, tmp_path):
    first, second, third = stores("early")
    (tmp_path / "empty").mkdir()
    (third / "witness").write_bytes(b"rot")
    for number, more in enumerate([[], [second], [second, second], [second, tmp_path / "empty"], [second, third]]):
        result = snapshot(tmp_path / f"out-{number}", first, *more)
        assert result.returncode == 1 and "store 2" in result.stderr, result.stderr
        assert result.inputs == history.inputs["early"] and not result.index["has_every_input"]


@pytest.mark.parametrize("name, words", [("fork", "has forked"), ("other", "different runs")])
def test_folders_of_two_logs_are_refused(stores, tmp_path, name, words):
    result = snapshot(tmp_path / "out", *stores("late")[:2], stores(name)[2])
    assert result.returncode != 0 and words in result.stderr and str(stores(name)[2]) in result.stderr
    assert not (tmp_path / "out").exists()


def test_a_damaged_file_is_taken_from_another_folder_or_named(history, stores, tmp_path):
    folders = stores("late")
    copies = [[folder / path.name for folder in folders] for path in folders[0].glob("*.piece")]
    copies = [paths for paths in copies if b"5000" in paths[0].read_bytes()]
    assert len(copies) >= 3
    for number, paths in enumerate(copies):
        paths[number % 3].unlink()
        paths[(number + 1) % 3].write_bytes(paths[(number + 2) % 3].read_bytes().replace(b"5000", b"5001", 1))
    result = snapshot(tmp_path / "out", folders[0].parents[1])
    assert (result.returncode, result.inputs) == (0, history.inputs["late"]), result.stderr

    lost = next(paths for paths in copies if not (stores("early")[0] / paths[0].name).exists())
    for path in lost:
        path.write_bytes(b"")
    for number, more in enumerate([[], stores("early")]):
        result = snapshot(tmp_path / f"out-{number}", *folders, *more)
        assert result.returncode != 0 and lost[0].name in result.stderr


def test_a_saved_tick_without_its_chunks_is_not_passed_off_as_whole(history, stores, tmp_path):
    for chunk in tmp_path.glob("copies/late/stores/*/checkpoint-*"):
        chunk.write_bytes(chunk.read_bytes()[:-1])
    result = snapshot(tmp_path / "out", *stores("late"))
    assert result.returncode == 1 and "checkpoint-" in result.stderr
    assert result.index["tick"] is None and result.index["has_every_input"]
    assert result.inputs == history.inputs["late"]


def test_an_earlier_tick_is_not_passed_off_as_the_saved_one_if_all_keepers_of_manifests_are_old(machines, tmp_path):
    """Seven stores keep them, and that is a minority of fifteen."""
    scenario = steady_fire(ticks=1_000_000, radius=20).write(tmp_path)
    cluster = machines(
        scenario, 15, no_workers=",".join(map(machine_name, range(1, 15))), threads=1, checkpoint_every=600
    )
    folders = [cluster.data(number) / "store" for number in range(15)]

    def run_beyond(tick, out):
        cluster.start(*range(15))
        await_stores(cluster, range(15))
        cluster.await_tick(tick + 5)
        cluster.order("save")
        cluster.crash()
        result = snapshot(tmp_path / out, *folders)
        assert result.returncode == 0, result.stderr
        return result.index["tick"]

    def keeps_manifests(folder):
        return any((folder / "witness").read_bytes()[64:72])

    early = run_beyond(0, "early")
    old = {folder: shutil.copytree(folder, tmp_path / "old" / folder.parent.name) for folder in folders}
    late = run_beyond(early, "late")
    result = snapshot(tmp_path / "out", *(old[folder] if keeps_manifests(folder) else folder for folder in folders))
    assert result.returncode == 1 and f"older than saved tick {late}" in result.stderr, result.stdout
    assert result.index["tick"] == early and result.index["has_every_input"]


def test_nothing_is_written_over(stores):
    result = tickgrid("snapshot", "--stores", *stores("late"), "--out", stores("late")[0])
    assert result.returncode != 0 and "not empty" in result.stderr
