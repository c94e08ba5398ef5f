# One restored machine halted a run until the operator acted

**How it showed.** Machine C of three was down while A and B went on. Then B failed, and A came back from a snapshot with its memory. A and C made a
quorum of etcd. When B returned, the run halted with "etcd has lost". Found by the outside audit.

**Cause.** A member starts at once on a disk that its machine's shared memory knows, and the snapshot held both. Nobody else was asked.

**Fix.** Once a second, each `node` asks the others for their last committed entry, and keeps the answers in its own shared memory. A committed entry never
leaves a log. So a member that takes its disk for current, and lacks an entry that another heard it call committed, has been restored. It stops, and is
treated like any disk that may be old. The one that remembers does not start before it has stopped. A member that was let in with a disk that was known to
be in doubt is excused until it has caught up. A wrong memory can only cause a wait, which ends when all the logs can be compared.
At first the one that remembers also waited while the others had a quorum, and those never stop. So after every machine was put back from one backup, without a
reboot, the last to start could stay out for good. It now joins a quorum as any member does.

**Tests.** `tests/cluster/test_restored_machine.py`, and `EtcdStanding`.

**Cost.** Each of etcd's machines opens one connection a second to each other. A supervisor's answer and its shared memory grow by one position for each seat.

**What is left** (`tests/known_issues/test_restored_while_away.py`). The run still halts, and loses nothing, in three cases.

- The snapshot was taken after C last heard A. The two then [cannot tell this](../bug-two-of-three-wait.md) from a restart in which nothing was lost.
- C was only cut off, and A comes back with its etcd running. The members then elect a leader before their supervisors have spoken.
- etcd is external, and has no supervisor of ours.

Only a halt is safe then. The inputs and the saved tick's manifest are in etcd alone: a store's witness proves that something is missing, but does not hold
it. It is on B's disk, and [the operator](../../docs/operating/recovering-etcd.md) must found etcd again from that. We have not let the supervisors do so by
themselves. They would set aside the logs of a majority on the word of one member, which is wrong whenever the run has gone on without that member.

**A second reader's check.** The argument stands. To C, an A that is restored with its memory is an A that was paused, so the two must go on while B is away, and may acknowledge inputs and publish ticks.
B may hold other inputs for the same ticks. No log then has all that was acknowledged, and a rule that chose one would lose some in silence.
The status says that etcd has lost an entry and must be restored from its newest disk, and B's `node` says that it has that disk.
