# A member of etcd that could not serve kept a sound one out

**How it showed.** After a power cut all three machines were up, and one had a full disk, or an old one whose identity had been removed.
The run never resumed, and a sound member said that it was behind. Found by the review of b246a04.

**Cause.** Only one member that is behind may start. It lost that place only if etcd exited with a status other than 0.

**Fix.** A member is judged by the result. While another waits, it ends its turn after two starts that came to nothing, or after 15 s without
the quorum that it should have. It stops first, so the others never ignore a member that may still vote. Those with fewer failed turns
go first. One that has failed more than each of a majority is left out, unless it knows of a committed entry that they lack.

**Tests.** `test_a_member_that_cannot_serve_gives_its_turn_to_a_sound_one`, `test_two_old_disks_wait_for_a_newer_one_that_cannot_start`,
and `EtcdStanding`.

**Cost.** A member that hangs may cost two turns. Each supervisor makes one more request of its member every 2 s. A member that
has ended its turn is treated as if its machine had rebooted.

**A loss that this fix caused.** A member does not know that its last entry is committed. If a second member lagged and the third had an old
disk, two kills were enough to have the first left out, and etcd lost a write that it had acknowledged. A member whose last start was ended by
somebody else's signal is now left out only if its log is no longer than the others'. So etcd waits for as long as that member is being
killed. `test_etcd_last_write.py` failed before.

The same still happened if the member hung, or exited by itself. [A later fix](bug-last-write-of-a-failing-member.md) covers all three, and
has replaced that rule.
