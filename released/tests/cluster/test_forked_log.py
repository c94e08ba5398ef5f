"""Two old disks have made a quorum of etcd. The third has the only log with all that was acknowledged, and keeps it."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext, suppress

import pytest
from cluster import TIMEOUT_S, eventually
from harness.gateway import UNREACHABLE, Gateway
from harness.local import listed_processes
from hotspot import steady_fire
from local_etcd import await_caught_up
from machines import BASE_PORT, machine_name
from test_etcd_members import encode, freeze
from test_etcd_rot import EARLY, add_input, frozen, within
from test_etcd_votes import await_seated
from test_removal import assert_is_needed
from test_restored_machine import LAGGING, NEWEST, RESTORED

OLD = (RESTORED, LAGGING)
ETCD_CLIENT = 4
# Raft's leader keeps the 5,000 entries before its last snapshot, and takes one after every 2,000.
WRITES_OF_SOME_MINUTES = 7500
WRITERS = 30
WRITE = json.dumps({"key": encode("test")})


class MemberClient(Gateway):
    def __init__(self, cluster, number):
        scheme = cluster.gateway.url.split(":")[0]
        super().__init__(f"{scheme}://{machine_name(number)}:{BASE_PORT + ETCD_CLIENT}", timeout_s=2)
        self.context = None
        if scheme == "https":
            self.ca_file = cluster.gateway.ca_file
            self.context = super().tls()
            self.context.check_hostname = False
            self.context.load_cert_chain(cluster.credentials / "member.pem", cluster.credentials / "member.key")

    def tls(self):
        return self.context

    def call(self, path, request="{}"):
        """etcd's answer, or None."""
        with suppress(*UNREACHABLE):
            reply = self.request("POST", f"/v3/{path}", request)
            return reply.json() if reply.status == 200 else None

    def write(self, count=1):
        """Returns how many were acknowledged."""
        done = 0
        with suppress(*UNREACHABLE), closing(self.connect()) as connection:
            for _ in range(count):
                connection.request("POST", "/v3/kv/put", WRITE)
                reply = connection.getresponse()
                reply.read()
                done += reply.status == 200
        return done


def write_for_some_minutes(client):
    def write_share(_):
        left = WRITES_OF_SOME_MINUTES // WRITERS
        while left > 0:
            left -= eventually("a write", lambda: client.write(left))

    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(write_share, range(WRITERS)))


def member_on(cluster, number):
    return eventually("its member", lambda: listed_processes(cluster.data(number), "etcd"))[0]


def start_three(machines, folder, **options):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(folder)
    cluster = machines(scenario, 3, tick_ms=20, checkpoint_every=0.2, **options)
    cluster.start(0, 1, 2)
    await_seated(cluster.data(number) / "etcd" for number in range(3))
    cluster.await_tick(20, "saved_tick")
    return cluster


def await_newest(cluster):
    folders = [cluster.data(number) / "etcd" for number in range(3)]
    await_caught_up(folders[NEWEST], folders)


def end_the_log(cluster):
    """Or the other two might commit entries, and the stores witness them, after the newest member's last."""
    for number in range(3):
        for coordinator in listed_processes(cluster.data(number), "coordinator"):
            freeze(coordinator["pid"])
    await_newest(cluster)


def go_on_from_a_backup(cluster):
    """Copies every disk, and runs on. Returns the function that puts a part of one machine's disk back."""
    cluster.crash()
    backup = cluster.folder / "backup"
    for number in range(3):
        shutil.copytree(cluster.data(number), backup / str(number), ignore=shutil.ignore_patterns("*.tmp"))
    cluster.start(0, 1, 2)
    tick = cluster.await_status("it runs", lambda status: status["state"] == "running" and status["tick"])["tick"]
    cluster.await_tick(tick + 20, "saved_tick")
    add_input(cluster, EARLY)
    cluster.await_tick(cluster.await_tick(0)["tick"] + 20, "saved_tick")
    await_newest(cluster)

    def put_back(number, part=""):
        shutil.rmtree(cluster.data(number) / part)
        (backup / str(number) / part).rename(cluster.data(number) / part)
        cluster.forget_disks(number)

    return put_back


def make_old_quorum(cluster, put_back):
    """Its leader has dropped the entries that the newest member would need, and would send its database instead."""
    for number in OLD:
        put_back(number, "etcd")
    cluster.start(*OLD, trust_etcd_disk=True)  # by mistake
    write_for_some_minutes(MemberClient(cluster, RESTORED))


def assert_newest_log_mends_the_run(cluster, inputs):
    cluster.crash()
    for number in OLD:
        shutil.rmtree(cluster.data(number) / "etcd")
    cluster.start(0, 1, 2, refound_etcd=True)
    cluster.vouch_for_log()
    status = cluster.await_status(
        "a verdict", lambda status: "etcd has lost" in status["reason"] or status["state"] == "running"
    )
    assert "etcd has lost" not in status["reason"]
    assert cluster.gateway.get("/v1/inputs").body == inputs


def meet_an_old_quorum_after_a_pause(cluster, meanwhile=nullcontext):
    """The pause is too short for the supervisor to take any notice, as one would be that its clock had not counted."""
    put_back = go_on_from_a_backup(cluster)
    inputs = cluster.gateway.get("/v1/inputs").body
    end_the_log(cluster)
    paused = [cluster.nodes[NEWEST].pid, *(role["pid"] for role in listed_processes(cluster.data(NEWEST)))]
    for pid in paused:
        freeze(pid)
    cluster.kill(*OLD)
    make_old_quorum(cluster, put_back)
    with meanwhile(cluster):
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
    within(10, lambda: "stays out" in cluster.said(NEWEST))
    assert_newest_log_mends_the_run(cluster, inputs)


def test_the_newest_log_outlasts_an_old_quorum_that_it_meets_after_a_pause(machines, tmp_path):
    meet_an_old_quorum_after_a_pause(start_three(machines, tmp_path))


def test_the_newest_log_of_an_insecure_cluster_outlasts_an_old_quorum_that_it_meets_after_a_pause(machines, tmp_path):
    meet_an_old_quorum_after_a_pause(start_three(machines, tmp_path, insecure=True))


@contextmanager
def leaders_node_stalled(cluster):
    """It is the first to be asked, so the other old member has stopped for the fork by the time that it answers."""

    def leads():
        status = eventually("its status", lambda: MemberClient(cluster, RESTORED).call("maintenance/status"))
        own = status["header"]["member_id"]
        MemberClient(cluster, LAGGING).call("maintenance/transfer-leadership", json.dumps({"targetID": own}))
        return status.get("leader") == own

    eventually("the first member to lead", leads)
    with frozen(cluster.nodes[RESTORED].pid):
        yield
        time.sleep(2)  # a supervisor is given a second to answer


def test_the_newest_log_outlasts_an_old_quorum_whose_leaders_node_stalls(machines, tmp_path):
    meet_an_old_quorum_after_a_pause(start_three(machines, tmp_path, insecure=True), leaders_node_stalled)


def test_the_newest_log_outlasts_an_old_quorum_whose_nodes_do_not_answer(machines, tmp_path):
    cluster = start_three(machines, tmp_path, insecure=True)  # so that etcd is reached without its node
    put_back = go_on_from_a_backup(cluster)
    inputs = cluster.gateway.get("/v1/inputs").body
    end_the_log(cluster)
    cluster.crash()
    make_old_quorum(cluster, put_back)
    for number in OLD:
        freeze(cluster.nodes[number].pid)
    cluster.start(NEWEST)
    newest = MemberClient(cluster, NEWEST)
    eventually("its decision", lambda: "hears no majority" in cluster.said(NEWEST) or newest.write())
    assert_newest_log_mends_the_run(cluster, inputs)


@pytest.mark.parametrize("fault", ["no copy can be made", "reboot"])
def test_no_member_starts_before_it_has_compared_its_log(machines, tmp_path, fault):
    cluster = start_three(machines, tmp_path, insecure=True)
    cluster.kill(NEWEST)
    eventually("the others' quorum", MemberClient(cluster, RESTORED).write)
    if fault == "reboot":
        cluster.forget_disks(NEWEST)
    else:
        os.mkfifo(cluster.data(NEWEST) / "etcd" / "member" / "pipe")
    for number in OLD:
        freeze(cluster.nodes[number].pid)
    (cluster.folder / f"node-{NEWEST}.log").unlink()
    cluster.start(NEWEST)
    newest = MemberClient(cluster, NEWEST)
    eventually("its decision", lambda: "hears no majority" in cluster.said(NEWEST) or newest.write())
    assert not newest.call("maintenance/status")

    for number in OLD:
        os.kill(cluster.nodes[number].pid, signal.SIGCONT)
    eventually("it to serve", newest.write)


def set_a_lost_log_aside(cluster, age):
    """The whole run has gone back, and only this copy has what came after."""
    put_back = go_on_from_a_backup(cluster)
    cluster.crash()
    (cluster.data(NEWEST) / "etcd" / "member").rename(cluster.folder / "lost")
    for number in range(3):
        put_back(number)
    for copy in list(cluster.data(NEWEST).glob("etcd/set-aside-*")):  # of a member that was late for the founding
        shutil.rmtree(copy)
    (cluster.folder / "lost" / "is-lost").touch()
    (cluster.folder / "lost").rename(cluster.data(NEWEST) / "etcd" / f"set-aside-{age}")


def test_only_old_copies_that_the_others_hold_are_discarded(machines, tmp_path):
    cluster = start_three(machines, tmp_path)
    set_a_lost_log_aside(cluster, age=3)
    folder = cluster.data(NEWEST) / "etcd"
    for age in (1, 2):
        shutil.copytree(folder / "member", folder / f"set-aside-{age}")
    cluster.start(*OLD, trust_etcd_disk=True)
    eventually("their quorum", MemberClient(cluster, RESTORED).write)

    def has_made_two_copies():
        """It makes none if the others are slow to answer as it starts."""
        cluster.start(NEWEST)
        eventually("it to serve", MemberClient(cluster, NEWEST).write)
        cluster.kill(NEWEST)
        cluster.forget_disks(NEWEST)
        eventually("their quorum", MemberClient(cluster, RESTORED).write)
        assert list(folder.glob("set-aside-*/is-lost"))
        return (folder / "set-aside-5").exists()

    eventually("two more copies", has_made_two_copies)
    assert len(list(folder.glob("set-aside-*"))) == 4


def run_beside_a_lost_log(cluster):
    set_a_lost_log_aside(cluster, age=1)
    cluster.start(0, 1, 2)
    tick = cluster.await_status("it runs", lambda status: status["state"] == "running" and status["tick"])["tick"]
    cluster.await_tick(tick + 20, "saved_tick")
    cluster.await_workers(3)


def test_a_machine_is_not_drained_while_it_has_set_aside_what_the_others_have_lost(machines, tmp_path):
    cluster = start_three(machines, tmp_path)
    run_beside_a_lost_log(cluster)
    assert_is_needed(cluster, NEWEST, "the other members of etcd may lack what it has")


def test_a_machine_is_not_drained_while_damage_hides_what_it_has_set_aside(machines, tmp_path):
    cluster = start_three(machines, tmp_path)
    run_beside_a_lost_log(cluster)
    for segment in cluster.data(NEWEST).glob("etcd/set-aside-*/wal/*.wal"):
        with open(segment, "r+b") as log:
            log.write(b"\x10" + bytes(7) + b"rot" * 100)
    assert_is_needed(cluster, NEWEST, "the other members of etcd may lack what it has")


def test_a_lapse_of_the_others_quorum_does_not_hide_that_they_lack_a_leaving_machines_log(machines, tmp_path):
    cluster = start_three(machines, tmp_path)
    run_beside_a_lost_log(cluster)
    cluster.nodes[NEWEST].terminate()
    eventually("its roles to end", lambda: not listed_processes(cluster.data(NEWEST)))
    cluster.kill(LAGGING)
    assert cluster.nodes.pop(NEWEST).wait(TIMEOUT_S) == 1
    assert "the other members of etcd may lack what it has; keep its disk" in cluster.said(NEWEST)


def test_a_member_that_is_far_behind_is_given_the_leaders_database(machines, tmp_path):
    """Even though the quorum needs it, and its supervisor must wait in vain for the third machine's answer."""
    cluster = start_three(machines, tmp_path)
    cluster.kill(LAGGING)
    write_for_some_minutes(MemberClient(cluster, NEWEST))
    freeze(cluster.nodes[RESTORED].pid)
    freeze(member_on(cluster, RESTORED)["pid"])
    cluster.start(LAGGING)
    eventually("it to serve", MemberClient(cluster, LAGGING).write)
