# One restored machine halts a run until the operator acts

**How it shows.** Machine C of three is down while A and B go on. Then B fails, and A comes back from a snapshot with its memory, or with an old disk
under an external etcd. A and C make a quorum of etcd. When B returns, the run halts with "etcd has lost". This is still open.

**Why only a halt is safe.** The members of A and C [cannot tell this](bug-two-of-three-wait.md) from a restart in which nothing was lost, so they
elect a leader, and etcd has gone back. The inputs and the saved tick's manifest are in etcd alone: a store's witness proves that something is missing,
but does not hold it. So no leader can go on from that etcd without losing what was acknowledged.

**What would end the halt.** What is missing is on B's disk, and etcd must be founded again from that. We have no way to do so to an external etcd.
With our own, the supervisors could in principle do it by themselves, and we have not built that. It would set aside the logs of a majority on the
word of one member, which is wrong whenever the run has gone on without that member, as it may after `tickgrid trust-log`.
[The guide](../docs/operating.md#etcds-disks) has the operator's steps.

**Test.** `tests/known_issues/test_restored_machine.py`.
