"""`tickgrid verify` vouches only for what it has checked, and changes nothing."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import TINY, eventually, tickgrid
from fires import CALM, write_scenario
from hotspot import steady_fire
from whole_runs import await_every_copy, finish_whole


def verdict(*where):
    result = tickgrid("verify", *where)
    return result.returncode, (result.stdout.splitlines() or [result.stderr])[-1]


def files_in(folder):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in folder.rglob("*")}


@pytest.fixture
def run(up):
    cluster = up(TINY, 1, tick_ms=0, ticks=20)
    cluster.finish()
    return cluster.run_dir


def test_a_stopped_run_is_left_as_it_was_and_can_be_read_twice_at_once(run):
    before = files_in(run)
    with ThreadPoolExecutor() as pool:
        for status, words in pool.map(lambda _: verdict("--dir", run), range(2)):
            assert status == 0 and words.startswith("sound")
    assert files_in(run) == before


def test_a_machine_is_verified_with_no_temporary_folder(machines):
    """The packaged timer may write nowhere."""
    cluster = machines(TINY, 3, tick_ms=0, ticks=20)
    cluster.start(0, 1, 2)
    cluster.await_exit()
    where = "--cluster", cluster.cluster, "--data", *map(cluster.data, range(3))
    result = tickgrid("verify", *where, env=os.environ | {"TMPDIR": "/proc"})
    assert result.stdout.endswith("UNKNOWN\n"), result.stderr


def test_a_store_that_has_lost_its_scenarios_fingerprint_is_named(run):
    lost = next(run.glob("stores/*/scenario-fingerprint"))
    lost.unlink()
    assert f"missing: {lost}" in tickgrid("verify", "--dir", run).stdout


def test_a_running_store_mends_its_scenario(up):
    cluster = up(TINY, 1, tick_ms=0, ticks=20, stay=True)
    mark = eventually("a copy", lambda: next(cluster.run_dir.glob("stores/*/scenario-fingerprint"), None))
    text = mark.with_name("scenario-scenario.toml")
    sound = text.read_bytes()
    text.write_bytes(sound[::-1])
    eventually("its repair", lambda: text.read_bytes() == sound)


def test_a_run_without_etcd_is_not_sound_and_gets_no_new_one(run):
    shutil.rmtree(run / "etcd")
    assert verdict("--dir", run) == (1, "NOT SOUND")
    assert not (run / "etcd").exists()


def test_an_etcd_that_has_gone_back_is_noticed(up, tmp_path):
    landscape = dict(generate="uniform", fuel=2, side_m=1000)
    fire = [{"x": 50, "y": 50}]
    scenario = write_scenario(tmp_path, 100, landscape=landscape, weather=CALM, ignitions=fire, cell_m=10, tick_s=5)
    first = up(scenario, 1, tick_ms=0, ticks=20)
    first.finish()
    run = first.run_dir
    shutil.copytree(run / "etcd", tmp_path / "old", ignore=shutil.ignore_patterns("peer-*", "*.tmp"))
    up(scenario, 1, tick_ms=0, ticks=40).finish()
    shutil.rmtree(run / "etcd")
    (tmp_path / "old").rename(run / "etcd")
    for words in [["verify"], ["export", "--out", tmp_path / "out"]]:
        result = tickgrid(*words, "--dir", run)
        assert result.returncode == 1 and "etcd has lost or changed entry" in result.stdout + result.stderr


def test_one_machine_vouches_for_its_own_copies_alone(machines, tmp_path):
    cluster = machines(steady_fire(1_000_000, radius=30).write(tmp_path), 3, tick_ms=20, checkpoint_every=0)
    cluster.start(0, 1, 2)
    cluster.await_tick(3)
    eventually("every store", lambda: all((cluster.data(n) / "store" / "witness").exists() for n in range(3)))
    cluster.await_status("them to be listed", lambda now: now["store_count"] == 3)
    cluster.await_tick(cluster.gateway.post("/v1/pause").json()["tick"], "saved_tick")
    on = ["--cluster", cluster.cluster, "--data"]
    await_every_copy(*on, *map(cluster.data, range(3)))
    status, words = verdict(*on, cluster.data(0))
    assert status == 0 and words.startswith("sound as far as it was read")

    # A running store would fetch its chunks again, so they are taken from a copy of its folder.
    copy = tmp_path / "copy"
    shutil.copytree(cluster.data(0), copy, ignore=shutil.ignore_patterns("etcd", "logs", "probe", "ending*", "*.*"))
    assert verdict(*on, copy) == (3, "UNKNOWN")

    cluster.crash()
    assert verdict(*on, *map(cluster.data, range(3))) == (3, "UNKNOWN")


def zero_the_head_of_the_database(member):
    with open(member / "snap" / "db", "r+b") as database:
        database.write(bytes(8192))


def delete_the_database(member):
    (member / "snap" / "db").unlink()


def cut_the_log(member):
    os.truncate(max((member / "wal").glob("*.wal")), 4099)


@pytest.mark.parametrize("harm", [zero_the_head_of_the_database, delete_the_database, cut_the_log])
def test_a_member_is_judged_as_it_lies_and_not_as_etcd_would_mend_it(up, harm):
    run = finish_whole(up(TINY, 1, tick_ms=0, ticks=20, stay=True))
    harm(run / "etcd" / "1" / "member")
    result = tickgrid("verify", "--dir", run)
    damage = [line for line in result.stdout.splitlines() if line.startswith("damaged")]
    assert result.returncode == 1 and damage and all(str(run / "etcd" / "1") in line for line in damage), result.stdout


def test_one_member_may_be_behind_but_not_two(up):
    first = up(TINY, 1, tick_ms=0, ticks=20, stay=True)
    finish_whole(first)
    etcd, old = first.run_dir / "etcd", first.run_dir.parent / "old"
    old.mkdir()
    subprocess.run(["cp", "-a", etcd / "1", etcd / "2", old], check=True)
    finish_whole(up(TINY, 1, tick_ms=0, ticks=40, stay=True))
    shutil.rmtree(etcd / "1")
    (old / "1").rename(etcd / "1")
    result = tickgrid("verify", "--dir", first.run_dir)
    assert f"behind: the write-ahead log in {etcd / '1'}" in result.stdout and "damaged" not in result.stdout
    shutil.rmtree(etcd / "2")
    (old / "2").rename(etcd / "2")
    assert verdict("--dir", first.run_dir) == (1, "NOT SOUND")


def test_a_log_that_is_cut_between_two_records_is_damaged(up):
    first = up(TINY, 1, tick_ms=20, ticks=100, stay=True)
    finish_whole(first)
    (wal,) = first.run_dir.glob("etcd/1/**/wal/*.wal")
    with open(wal, "r+b") as file:
        ends = []
        while any(header := file.read(8)):
            ends.append(file.seek(int.from_bytes(header[:7], "little") + (header[7] & 7), 1))
        file.truncate(ends[20])
    result = tickgrid("verify", "--dir", first.run_dir)
    assert result.returncode == 1 and "has lost its end" in result.stdout, result.stdout


def test_members_that_are_slow_to_start_are_waited_for(run, tmp_path, monkeypatch):
    slow = tmp_path / "etcd"
    slow.write_text(f'#!/bin/sh\n[ "$1" = --version ] || sleep 12\nexec {shutil.which("etcd")} "$@"\n')
    slow.chmod(0o755)
    monkeypatch.setenv("TICKGRID_ETCD", str(slow))
    status, words = verdict("--dir", run)
    assert status == 0 and words.startswith("sound")


@pytest.mark.parametrize("files", ["*.piece", "scenario-*"])
def test_damage_to_what_a_rescue_reads_is_not_sound(run, files):
    for path in run.glob(f"stores/*/{files}"):
        path.write_bytes(b"rot")
    assert verdict("--dir", run) == (1, "NOT SOUND")


def test_a_store_whose_scenario_has_too_few_ticks_is_named_and_not_rescued_from(up, tmp_path):
    scenario = steady_fire(1000, radius=20).write(tmp_path)
    for ticks in 1000, 3000:
        scenario.write_text(scenario.read_text().replace("ticks = 1000", f"ticks = {ticks}"))
        cluster = up(scenario, 1, tick_ms=0, ticks=ticks // 200)
        cluster.finish()
    copies = sorted(cluster.run_dir.glob("stores/*/scenario-ticks"))
    for copy in copies[:-1]:
        copy.write_text("2000\n")
    result = tickgrid("verify", "--dir", cluster.run_dir)
    assert result.returncode != 0 and str(copies[0]) in result.stdout
    tickgrid("snapshot", "--stores", cluster.run_dir, "--out", tmp_path / "rescued")
    assert (tmp_path / "rescued/scenario-copy/ticks").read_text() == "3000\n"

    text = copies[-1].with_name("scenario-scenario.toml")
    text.unlink()
    assert f"missing: {text}" in tickgrid("verify", "--dir", cluster.run_dir).stdout
