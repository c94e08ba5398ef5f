"""A run goes on from etcd 3.4 to 3.5. `make test-build` provides the later one."""

import shutil
import subprocess

import pytest
from checks.newer_etcd import NEWER_ETCD, why_no_newer_etcd
from cluster import assert_published, eventually, tickgrid
from hotspot import steady_fire
from local_etcd import await_seated, database_of
from test_etcd_rot import EARLY, LATE, add_input
from test_forked_log import MemberClient, start_three, write_for_some_minutes


@pytest.fixture
def older():
    if reason := why_no_newer_etcd():
        pytest.skip(reason)
    if "etcd Version: 3.4." not in subprocess.run(["etcd", "--version"], capture_output=True, text=True).stdout:
        pytest.skip("the etcd on the PATH is not 3.4")
    return shutil.which("etcd")


def await_running(cluster):
    return cluster.await_status("it runs", lambda status: status["state"] == "running" and status["tick"])["tick"]


def assert_is_right(cluster, scenario, inputs, reference):
    last = await_running(cluster) + 20
    cluster.await_tick(last, "saved_tick")
    assert cluster.gateway.get("/v1/inputs").body == inputs
    (log := cluster.folder / "inputs").write_bytes(inputs)
    assert_published(cluster.stream(last), reference(scenario, "--ticks", last + 1, "--inputs", log))


def test_a_local_run_goes_on_under_the_later_etcd_and_is_not_taken_back(up, older, tmp_path, reference, monkeypatch):
    scenario = steady_fire(ticks=1_000_000, radius=20).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0.2)
    cluster.await_tick(20, "saved_tick")
    add_input(cluster, EARLY)
    inputs = cluster.gateway.get("/v1/inputs").body
    cluster.crash()

    monkeypatch.setenv("TICKGRID_ETCD", str(NEWER_ETCD))
    cluster = up(scenario, 1, tick_ms=20, checkpoint_every=0.2)
    assert_is_right(cluster, scenario, inputs, reference)
    databases = [database_of(folder) for folder in cluster.run_dir.glob("etcd/[012]")]
    eventually("all to move on", lambda: all(b"clusterVersion3.5" in file.read_bytes() for file in databases))
    cluster.finish_after(0)

    monkeypatch.setenv("TICKGRID_ETCD", older)
    before = [file.read_bytes() for file in databases]
    for command in (["up", scenario], ["verify"]):
        result = tickgrid(*command, "--dir", cluster.run_dir)
        assert result.returncode == 2 and "has gone on under etcd 3.5" in result.stderr, result.stderr
    assert [file.read_bytes() for file in databases] == before
    monkeypatch.setenv("TICKGRID_ETCD", str(NEWER_ETCD))
    assert tickgrid("verify", "--dir", cluster.run_dir).returncode == 0


def test_members_move_on_one_at_a_time_and_one_that_goes_back_says_so(
    machines, older, tmp_path, reference, monkeypatch
):
    cluster = start_three(machines, tmp_path, threads=1)
    add_input(cluster, EARLY)
    write_for_some_minutes(MemberClient(cluster, 0))  # so that a new member is sent a database

    def restart(number, program, is_empty=False):
        cluster.kill(number)
        if is_empty:
            shutil.rmtree(cluster.data(number) / "etcd")
        monkeypatch.setenv("TICKGRID_ETCD", str(program))
        cluster.start(number)

    def replace(number, program, is_empty=False):
        restart(number, program, is_empty)
        eventually("it to serve", MemberClient(cluster, number).write)
        await_seated([cluster.data(number) / "etcd"])

    replace(0, NEWER_ETCD)
    replace(0, older)  # Until the last has moved on, any may go back.
    replace(0, NEWER_ETCD, is_empty=True)  # Its database comes from 3.4.
    replace(1, NEWER_ETCD)
    replace(2, older, is_empty=True)  # And this one's from 3.5.
    replace(2, NEWER_ETCD)
    eventually("it to move on", lambda: b"clusterVersion3.5" in database_of(cluster.data(2) / "etcd").read_bytes())

    restart(2, older)
    eventually("its reason", lambda: "lower than determined cluster version" in cluster.said(2))
    await_running(cluster)
    add_input(cluster, LATE)
    inputs = cluster.gateway.get("/v1/inputs").body
    assert EARLY in inputs and LATE in inputs
    replace(2, NEWER_ETCD)
    assert_is_right(cluster, cluster.cluster / "scenario-copy", inputs, reference)
