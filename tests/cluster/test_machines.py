"""`init`, `node` and the operator's commands, with TLS on unless a test says otherwise."""

import json
import shutil
import socket
import stat
import subprocess
from pathlib import Path

import pytest
from cluster import TINY, assert_published, assert_undisturbed, eventually, processes_in, tickgrid
from harness import golden
from hotspot import steady_fire
from machines import BASE_PORT, machine_name
from test_etcd_votes import await_seated


@pytest.fixture
def endless(tmp_path):
    return steady_fire(ticks=1_000_000).write(tmp_path)


def assert_right_so_far(cluster, scenario, check=assert_published):
    last = cluster.await_tick(0)["tick"] + 10
    check(cluster.stream(last), golden.reference(scenario, "--ticks", last + 1))


def test_machines_come_up_in_any_order_and_exit_at_the_end(machines, reference):
    cluster = machines(TINY, 4, tick_ms=5, no_workers=machine_name(0))
    cluster.start(3, 2)
    eventually("etcd to wait for its peers", lambda: "waits until" in cluster.said(2))
    cluster.start(1, 0)
    assert_undisturbed(cluster.stream(199), reference(TINY))
    cluster.await_exit()
    assert not processes_in(cluster.folder)


def test_one_machine_joins_and_another_leaves_with_no_rollback(machines, endless):
    cluster = machines(endless, 4, tick_ms=20)
    cluster.start(0, 1, 2, 3)
    cluster.await_workers(4)
    cluster.start(8, 9)
    ids = {worker["id"] for worker in cluster.await_workers(6)["workers"]}
    assert ids == {0, 1000, 2000, 3000, 4000, 5000}
    cluster.nodes[3].terminate()
    cluster.await_exit(3)
    cluster.order("drain", "--machine", machine_name(9))
    cluster.await_workers(4)
    assert_right_so_far(cluster, endless, assert_undisturbed)


@pytest.mark.parametrize("how", ["stop", "SIGTERM"])
def test_a_cluster_that_is_stopped_saves_and_resumes(machines, endless, how):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0, no_workers=machine_name(0))
    cluster.start(0, 1, 2)
    reached = cluster.await_tick(20)["tick"]
    if how == "stop":
        cluster.order("stop")
    else:
        for node in cluster.nodes.values():
            node.terminate()
    cluster.await_exit()
    cluster.start(2, 1, 0)
    assert cluster.await_tick(reached + 50)["saved_tick"] >= reached
    cluster.await_status("it to run", lambda status: status["state"] == "running")
    assert_right_so_far(cluster, endless)


@pytest.mark.parametrize("stores_come_last", [False, True])
def test_a_stopped_cluster_resumes_though_its_workers_come_last(machines, endless, stores_come_last):
    heads = ",".join(map(machine_name, range(3)))
    no_store = heads if stores_come_last else ",".join(map(machine_name, range(3, 6)))
    cluster = machines(endless, 6, tick_ms=20, no_workers=heads, no_store=no_store)
    cluster.start(*range(6))
    cluster.await_tick(5)
    stopped = int(cluster.order("stop").split()[-1])
    cluster.await_exit()
    (cluster.folder / "node-0.log").unlink()
    cluster.start(0, 1, 2)
    # Until the stores have confirmed the log, nothing in it is shown.
    sight = "too few stores" if stores_come_last else f"saved {stopped} "
    eventually("a head to see the run", lambda: sight in cluster.said(0))
    cluster.start(3, 4, 5)
    cluster.await_tick(stopped + 10)
    assert "this machine stops" not in cluster.said(0)


@pytest.mark.sanitized
def test_pause_save_status_and_verify(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0)
    cluster.start(0, 1, 2)
    cluster.await_tick(5)
    tick = int(cluster.order("pause").split()[-1])
    cluster.await_tick(tick)
    assert cluster.order("save") == f"saved tick {tick}\n"
    status = json.loads(cluster.order("status", "--json"))
    assert (status["tick"], status["saved_tick"]) == (tick, tick)
    assert f"saved tick  {tick}\n" in cluster.order("status")
    assert "add up to the published digest" in cluster.order("verify", "--data", *map(cluster.data, range(3)))

    by_url = ["--url", cluster.gateway.url, "--authority", cluster.gateway.ca_file, "--token-file"]
    assert machine_name(2) in tickgrid("status", *by_url, cluster.credentials / "read.token").stdout
    assert "403" in tickgrid("resume", *by_url, cluster.credentials / "read.token").stderr
    assert "certificate" in tickgrid("status", "--url", cluster.gateway.url).stderr
    assert tickgrid("resume", *by_url, cluster.credentials / "operator.token").returncode == 0
    cluster.await_tick(tick + 5)


def test_secrets_stay_in_their_files_and_strangers_get_nothing(machines, endless):
    cluster = machines(endless, 3, tick_ms=20)
    cluster.start(0, 1, 2)
    cluster.await_tick(5)
    cluster.await_status("every role", lambda now: now["store_count"] == now["worker_count"] == 3)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    for offset in (0, 1, 3, 4, 5, 10):
        with socket.create_connection((machine_name(0), BASE_PORT + offset)) as stranger:
            stranger.sendall(b"POST /v3/kv/range HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}")
            try:
                assert b" 200 " not in stranger.recv(100)
            except ConnectionResetError:
                pass
    assert_right_so_far(cluster, endless, assert_undisturbed)

    secrets = [cluster.credentials / name for name in ("member.key", "read.token", "operator.token")]
    assert {stat.S_IMODE(secret.stat().st_mode) for secret in secrets} == {0o600}
    public = [Path(f"/proc/{pid}/{what}") for pid in processes_in(cluster.folder) for what in ("cmdline", "environ")]
    public += [*cluster.folder.rglob("*.log"), *cluster.folder.rglob("*.json"), cluster.cluster / "cluster.toml"]
    for secret in secrets:
        line = max(secret.read_bytes().splitlines(), key=len)
        assert not [path for path in public if line in path.read_bytes()]


def test_a_machine_with_an_empty_disk_never_founds_a_second_etcd(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    saved = cluster.await_tick(10, "saved_tick")["saved_tick"]
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.crash()
    shutil.rmtree(cluster.data(0))
    (cluster.folder / "node-0.log").unlink()
    cluster.start(0, 1)
    eventually("it to wait", lambda: "waits until" in cluster.said(0))
    assert not (cluster.data(0) / "etcd" / "member").exists()
    cluster.start(2)
    eventually("it to rejoin", lambda: "votes again" in cluster.said(0))
    cluster.vouch_for_log("a store is empty")
    assert cluster.await_tick(saved + 20, "saved_tick")["generation"] > 1
    assert_right_so_far(cluster, endless)


def test_an_empty_disk_founds_nothing_beside_members_that_crashed_before_their_first_stamp(machines, endless):
    cluster = machines(endless, 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    saved = cluster.await_tick(10, "saved_tick")["saved_tick"]
    eventually("their logs", lambda: all((cluster.data(number) / "etcd/member/wal").exists() for number in (1, 2)))
    cluster.crash()
    shutil.rmtree(cluster.data(0))
    (cluster.folder / "node-0.log").unlink()
    for number in (1, 2):
        (cluster.data(number) / "etcd" / "stamp").unlink(missing_ok=True)
    cluster.start(0, 1, 2)
    eventually("it to rejoin", lambda: "rejoins as a learner" in cluster.said(0))
    log = cluster.data(0) / "logs" / "etcd-0.log"
    eventually("its etcd to start", log.exists)
    assert "ID mismatch" not in log.read_text()
    cluster.vouch_for_log("a store is empty")
    cluster.await_tick(saved + 20, "saved_tick")


@pytest.fixture
def crashed(machines, endless):
    """Three machines that have saved a tick and stamped etcd's disks, and have then all been killed."""
    return run_and_crash(machines(endless, 3, tick_ms=20, checkpoint_every=0.2))


def run_and_crash(cluster):
    numbers = range(cluster.count)
    cluster.start(*numbers)
    eventually("witnesses", lambda: all((cluster.data(number) / "store/witness").exists() for number in numbers))
    # A store is listed a moment after it is first asked to witness.
    cluster.await_status("every store", lambda now: now["store_count"] == cluster.count)
    await_saving(cluster, 10)
    for stamp in (cluster.data(number) / "etcd" / "stamp" for number in range(3)):
        eventually("a stamp", stamp.exists)
        first = stamp.read_text()
        eventually("the next", lambda: stamp.read_text() != first)
    cluster.crash()
    return cluster


def await_saving(cluster, ticks):
    """Returns the saved tick, once that has gone so much further."""
    return cluster.await_tick(cluster.await_tick(10, "saved_tick")["saved_tick"] + ticks, "saved_tick")["saved_tick"]


def resume(cluster, *numbers, **options):
    """Two stores of three cannot show that neither is old, and ask for the operator's word once etcd has a quorum."""
    cluster.start(*numbers, **options)
    if len(numbers) == 2:
        cluster.await_status("it to ask", lambda status: "`tickgrid trust-log`" in status["reason"])
        cluster.order("trust-log")


def make_etcd_disk_old(cluster, number, running):
    """Has some machines go on and crash again, and puts back an earlier copy of one's disk. Returns the saved tick."""
    folder, copy = cluster.data(number) / "etcd", cluster.folder / "backup"
    shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("*.tmp"))
    resume(cluster, *running)
    saved = await_saving(cluster, 100)
    cluster.crash()
    shutil.rmtree(folder)
    copy.rename(folder)
    return saved


def assert_resumes_from(saved, cluster, scenario):
    assert cluster.await_tick(0, "saved_tick")["saved_tick"] >= saved
    cluster.await_tick(saved + 20, "saved_tick")
    assert_right_so_far(cluster, scenario)


def test_an_old_disk_and_a_lagging_one_wait_for_the_newest(crashed, endless):
    old, newest, lagging = 0, 1, 2
    # Two are enough while they know their disks.
    saved = make_etcd_disk_old(crashed, old, running=[old, newest])
    (crashed.folder / f"node-{old}.log").unlink()
    crashed.start(old, lagging)
    eventually("it to wait", lambda: f"or for {machine_name(newest)} to compare" in crashed.said(old))
    crashed.start(newest)
    assert_resumes_from(saved, crashed, endless)


def test_an_old_disk_catches_up_and_a_copy_of_it_is_kept(crashed):
    make_etcd_disk_old(crashed, 2, running=[0, 1, 2])
    resume(crashed, 0, 1)
    await_saving(crashed, 20)
    crashed.start(2)
    eventually("a copy", (crashed.data(2) / "etcd" / "set-aside-1" / "wal").exists)
    crashed.await_workers(3)
    # The next leader needs this store to have caught up.
    witness = crashed.data(2) / "store" / "witness"
    for _ in range(3):
        before = witness.read_bytes()
        eventually("its store to witness more", lambda: witness.read_bytes() != before)
    crashed.kill(1)
    crashed.await_tick(crashed.await_tick(0)["tick"] + 100, "saved_tick")


def test_after_a_power_cut_the_logs_are_compared_and_the_run_resumes(crashed, endless):
    saved = make_etcd_disk_old(crashed, 1, running=[0, 1, 2])
    crashed.forget_disks()
    crashed.start(0, 1, 2)
    assert_resumes_from(saved, crashed, endless)


def test_the_operator_can_vouch_for_a_disk(crashed):
    crashed.forget_disks()
    resume(crashed, 0, 1, trust_etcd_disk=True)
    await_saving(crashed, 20)


def test_three_machines_of_four_resume_without_a_word_on_the_stores(machines, endless):
    cluster = run_and_crash(machines(endless, 4, tick_ms=20, checkpoint_every=0.2))
    cluster.start(0, 1, 3)
    await_saving(cluster, 20)
    cluster.crash()
    cluster.forget_disks()
    cluster.start(0, 1, trust_etcd_disk=True)
    cluster.start(3)
    await_saving(cluster, 20)


def test_certificates_hold_whatever_the_clock_says(machines, endless):
    credentials = machines(endless, 3).credentials
    for seconds_since_1970 in (0, 2**33):
        verify = ["openssl", "verify", "-attime", str(seconds_since_1970), "-CAfile", credentials / "authority.pem"]
        subprocess.run([*verify, credentials / "member.pem"], check=True)


def test_an_etcd_that_is_already_there(machines, reference, tmp_path):
    client, peer = (f"{machine_name(20)}:{BASE_PORT + offset}" for offset in (0, 1))
    words = [f"--{kind}-client-urls=http://{client}" for kind in ("listen", "advertise")]
    words += [f"--listen-peer-urls=http://{peer}", f"--data-dir={tmp_path}/etcd"]
    with subprocess.Popen(["etcd", *words], stderr=subprocess.DEVNULL) as etcd:
        try:
            cluster = machines(TINY, 3, tick_ms=0, external_etcd=client, insecure=True)
            cluster.start(0, 1, 2, stay=True)
            assert_undisturbed(cluster.stream(199), reference(TINY))
            assert not list(cluster.folder.glob("data-*/etcd"))
        finally:
            etcd.kill()


def test_refusals(machines, tmp_path):
    def assert_refused(word, *command):
        result = tickgrid(*command)
        assert result.returncode == 2 and word in result.stderr, result.stderr

    init = ["init", TINY, "--dir", tmp_path / "refused", "--machines"]
    assert_refused("at least 3", *init, "a,b")
    assert_refused("twice", *init, "a,b,a")
    assert_refused("3 or 5", *init, "n[1-4]", "--etcd", "n[1-2]")
    assert_refused("not on loopback", *init, "a,b,c", "--external-etcd", "etcd.example:2379")
    assert not (tmp_path / "refused").exists()
    assert_refused("--insecure", "worker", TINY, "--id=0", "--coordinators=127.0.0.1:1", "--listen=0.0.0.0:0")
    assert_refused("--insecure", "up", TINY, "--workers=1", "--dir", tmp_path / "open", "--listen=0.0.0.0:0")

    cluster = machines(TINY, 3)
    assert_refused("already there", "init", TINY, "--dir", cluster.cluster, "--machines", "a,b,c")
    node = ["node", cluster.cluster, "--data", cluster.data(0), "--name"]
    with socket.create_server((machine_name(0), BASE_PORT + 3)):
        assert_refused(f"{BASE_PORT + 3}", *node, machine_name(0))
    cluster.start(0)
    eventually("it to start", lambda: "is machine 0" in cluster.said(0))
    cluster.kill()
    assert_refused("belongs to", *node, machine_name(1))
    (cluster.credentials / "member.key").unlink()
    assert_refused("member.key", *node, machine_name(0))
