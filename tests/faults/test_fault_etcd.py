"""etcd without its quorum, and with empty or old disks. Inputs flow throughout, and no acknowledged one may go."""

import time
from pathlib import Path

import pytest

from faultlab.machine import crash_together, wait_until
from faultlab.trial import PORT, WITH_ONE_REPLICA, in_each_mode, is_outside_the_protocol, under_load
from local_etcd import database_of, flip_a_bit_after


@in_each_mode
def test_it_halts_without_a_quorum(tmp_path, mode):
    with under_load(tmp_path, mode) as trial:
        a, b, c = trial.having("etcd")
        with trial.fault("two members are killed"), a.down(), b.down():
            trial.halts("etcd", "leader")
        with trial.fault("each member is alone"), trial.isolated(a), trial.isolated(b):
            trial.halts("etcd", "leader")
        with trial.fault("two members are paused, and a worker is killed", may_roll_back=WITH_ONE_REPLICA):
            with b.paused(), c.paused():
                trial.having("worker")[0].kill("worker")
                trial.halts("etcd", "leader")


@is_outside_the_protocol
def test_a_leader_whose_large_packets_reach_no_follower_steps_down(tmp_path):
    """Its heartbeats are small and arrive, so no other member calls an election."""
    with under_load(tmp_path) as trial:
        members, leader = trial.having("etcd"), trial.etcd_leader()
        with trial.fault(f"{leader} loses its large packets to the other members"):
            for member in members:
                if member is not leader:
                    member.network.filter([f"ip saddr {leader.address} meta length > 1000 drop"])
            trial.send_input({"spot": {"rounds": 1, "keys": [[tick, 5000, 606060, 20, 0] for tick in range(100)]}})
            trial.goes_on()
            for member in members:
                member.network.filter([])


@is_outside_the_protocol
def test_a_leader_that_loses_its_large_packets_steps_down(tmp_path):
    """It has lost one follower, and keeps the other, which therefore calls no election. Coordinators hear only that one.

    Raft's own packets to that follower are spared here, since otherwise a large entry would end the fault by chance.
    """
    with under_load(tmp_path) as trial:
        leader = trial.etcd_leader()
        kept, lost = (member for member in trial.having("etcd") if member is not leader)
        raft = [
            f"ip saddr {{ {leader.address}, {kept.address} }} tcp {end} {PORT + 5} accept" for end in ("sport", "dport")
        ]
        with trial.fault(f"{leader} loses its large packets"):
            leader.network.filter([*raft, f"ip saddr != {leader.address} meta length > 1000 drop"])
            lost.network.filter([f"ip saddr {leader.address} drop"])
            trial.wait_for(
                "it is missed", lambda status: f"{leader.address}:{PORT + 4}" in status["missing_etcd_members"]
            )
            trial.goes_on()
            leader.network.filter([])
            lost.network.filter([])


@is_outside_the_protocol
def test_a_leader_is_not_stopped_for_a_member_that_has_just_started(tmp_path):
    """Such a member may answer no client for 5.6 s. Its port is closed here, so that this does not depend on chance."""
    with under_load(tmp_path) as trial:
        leader = trial.etcd_leader()
        starter, lost = (member for member in trial.having("etcd") if member is not leader)
        with trial.fault(f"{starter} restarts, and {lost} is lost"):
            starter.network.filter([f"tcp dport {PORT + 4} drop"])
            starter.restart()
            starter.pid("etcd")
            with lost.down():
                time.sleep(8)  # the first check ends within 7 s, and the second takes over 6 s more
                starter.network.filter([])
                trial.goes_on()
        assert "gets its writes to too few members" not in Path(f"{leader.disk}.log").read_text()


@in_each_mode
def test_members_come_back_empty_or_old(tmp_path, mode):
    """The run going on while the next member is down shows that the last one counts again."""
    with under_load(tmp_path, mode) as trial:
        members = trial.having("etcd")
        disks = [None, members[1].copy_disk("old"), None]
        for member, disk in zip(members + members[:1], disks + [None]):
            with trial.fault(f"{member} gets disk {disk}"):
                with member.down():
                    trial.goes_on()
                    member.replace_disk(disk)
                trial.wait_for_etcd()


@pytest.mark.parametrize("rebooted", [False, True])
def test_an_old_disk_and_a_lagging_member_make_no_quorum(tmp_path, rebooted):
    """Only the member that is down still has what was written last, so nothing may happen until it is back."""
    with under_load(tmp_path) as trial:
        old, knowing, lagging = trial.having("etcd")
        with trial.fault("one member is old, one lags and one is down"):
            with trial.isolated(lagging):
                disk = old.copy_disk("old")
                trial.goes_on()
                trial.goes_on()
                crash_together([old, knowing])
                for member in (old, knowing) if rebooted else ():
                    member.power_off()
                old.replace_disk(disk)
                old.start()
            trial.halts("etcd", "leader")
            knowing.start()


def test_all_reboot_and_the_newest_log_wins(tmp_path):
    """One member lags and one is old or empty. The third comes late, and only it has all that was acknowledged."""
    with under_load(tmp_path) as trial:
        members = trial.having("etcd")
        for turn, loss in enumerate(("old", "empty")):
            spoiled, knowing, lagging = members[turn:] + members[:turn]
            with trial.fault(f"all reboot: {spoiled} is {loss}, and {lagging} lags", may_roll_back=True):
                with trial.isolated(lagging):
                    disk = spoiled.copy_disk("old") if loss == "old" else None
                    trial.goes_on()
                    crash_together(trial.machines)
                for machine in trial.machines:
                    machine.power_off()
                spoiled.replace_disk(disk)
                for machine in trial.all_but(knowing):
                    machine.start()
                time.sleep(6)
                knowing.start()
                trial.wait_for_etcd()


def test_two_empty_disks_make_no_new_run(tmp_path):
    with under_load(tmp_path) as trial:
        a, b, _ = trial.having("etcd")
        with trial.fault("two members are empty, until one disk is put back", may_roll_back=True):
            crash_together(trial.machines)
            disk = a.copy_disk("newest")
            a.replace_disk()
            b.replace_disk()
            trial.restart_everything()
            time.sleep(8)
            assert trial.wait_for("the gateway answers")["state"] in ("starting", "halted")
            with a.down():
                a.replace_disk(disk)


def test_all_disks_old_halts_until_the_new_ones_are_back(tmp_path):
    with under_load(tmp_path) as trial:
        members = trial.having("etcd")

        def restart_on(disks):
            for member, disk in zip(members, disks):
                member.replace_disk(disk)
            trial.restart_everything()

        with trial.fault("everything starts again with etcd's old disks", may_roll_back=True):
            old_disks = [member.copy_disk("old") for member in members]
            trial.goes_on()
            trial.goes_on()
            crash_together(trial.machines)
            new_disks = [member.copy_disk("new") for member in members]
            restart_on(old_disks)
            trial.halts("etcd has lost")
            crash_together(trial.machines)
            restart_on(new_disks)


@pytest.mark.parametrize("gap_s", [0.1, 0.3, 0.6, 1.2])
def test_two_of_three_machines_are_always_enough(tmp_path, gap_s):
    """One member starts again with its own good disk, and a moment later another is lost."""
    with under_load(tmp_path) as trial:
        members = trial.having("etcd")
        for restarted, lost in zip(members, members[1:]):
            with trial.fault(f"{restarted} starts again, and {gap_s} s later {lost} is down"):
                restarted.restart()
                time.sleep(gap_s)
                with lost.down():
                    trial.goes_on()
                trial.wait_for_etcd()


def test_a_member_rots_while_the_leader_is_killed(tmp_path):
    """The flipped bit is in the radius of an acknowledged input, which stays valid, so a careless reader would diverge."""

    def is_set_aside(member):
        return (member.disk / "etcd" / "set-aside-1").exists()

    def rot(folder):
        """Only sound copies, since a second flip would mend the first. Returns whether any copy is damaged now."""
        flip_a_bit_after(folder, b"606060,20", offset=-2)
        return b"606060,30" in database_of(folder).read_bytes()

    def rot_and_kill(member):
        with member.at_a_standstill():
            copies = not is_set_aside(member) and rot(member.disk / "etcd")
        if copies:
            trial.leader().kill("coordinator")
            trial.having("worker")[0].kill("worker")
            trial.goes_on()

    with under_load(tmp_path) as trial:
        trial.send_input({"spot": {"rounds": 1, "keys": [[tick, 5000, 606060, 20, 0] for tick in (0, 20000)]}})
        member = trial.having("etcd")[1]
        with trial.fault(f"{member} rots, and a new leader must tell a new worker the inputs", may_roll_back=True):
            # The value may be written anew before anybody has read the damaged one.
            wait_until("it is set aside", lambda: is_set_aside(member) or rot_and_kill(member))
            trial.wait_for_etcd()
            trial.wait_for("no member is damaged", lambda status: not status["damaged_etcd_members"])
        assert [each for each in trial.having("etcd") if is_set_aside(each)] == [member]
