# A leader that had been cut off went on with a log that had gone back

**How it showed.** The leader's machine, one of three, was cut off. The other two went on, saved and acknowledged inputs, and then lost power. One of them came back
with an old disk and its old shared memory, and the leader was connected again. It found etcd as it had left it, and went on. The saved tick fell from 63 to 13,
inputs vanished, and ticks were published again with other contents. An etcd of your own needs only the old disk for that. Found by the outside audit.

**Cause.** Only a new leader asked whether enough stores confirm its log, allowing for [old disks](bug-old-witnesses.md). One that had done so once never asked again.

**Fix.** When etcd confirms a write after more than 2.5 s without one, another may have led meanwhile. The log then stays trusted only if a new leader would trust it.
Otherwise the leader waits for the stores as a new one does. `trust-log` now gets the documented 409 once a store has contradicted the log. It got 503, and the
command tried again for two minutes.

**Test.** Transcript 112 fails without either fix. On real processes the same faults now end in a halt that loses nothing.

**Cost.** With one machine of three down, a restart of the other follower's `node` that leaves etcd without a quorum for 2.5 s now needs the third store, or `trust-log`.
[The two cases look the same](../bug-two-of-three-wait.md) to the leader.

**What was left.** A leader that had been frozen still judged by the heartbeats from before. [That is fixed too](bug-frozen-leader.md).
