# Two machines of three waited for the third, though no disk was old

**How it showed.** Since [restarted stores may be old](bugs/bug-old-witnesses.md), a run with one store of three away halted whenever another store
restarted together with the leader. After a reboot, `--trust-etcd-disk` no longer brought it back: that took a stand-in for the missing store.
Found by a developer, while fixing [another](bugs/bug-old-witnesses.md).

**What is won back.**

- A store that is killed or crashes under a `node` or an `up` that keeps running. The supervisor holds a few bytes without a name, in which the store
  notes its position before each heartbeat, or 0 while its disk may be old. A process that finds at least that much on its disk has forgotten nothing.
  No file brings those bytes back. Only a machine that is restored with its running processes does, and that was believed already.
- The way out after a power cut that destroys one machine. It is `--trust-etcd-disk`, and then `tickgrid trust-log`, for which the status asks.

For a while a planned restart of the leader's `node` was won back too, by handing over the lead first. That relied on a leader never having to confirm its log again,
which [lost data](bugs/bug-frozen-leader.md), so it has been taken out.

**What cannot be won back.** Machines A, B and C each have a store and a member of etcd. A run must go on while one is away. Take two histories.

1. At time t every `node` is killed. A and C are started again, and B is not.
2. At t only C's is killed, and a snapshot is taken of A. A and B go on, as they must, and acknowledge an input. Then B fails, A is put back
   to the snapshot, and the nodes of A and C are started again.

C has seen nothing since t in either. A has, in both, whatever the snapshot holds of its state at t. B is silent in both. To go on is what is wanted
in 1, and loses the input in 2. So A and C may go on only if they find something that the snapshot does not hold.

| in history 1 | the history 2 that has the same bytes |
| --- | --- |
| both have rebooted | a snapshot of the disk |
| both have rebooted, and the operator says `--trust-etcd-disk` | the same, and an operator who does not know of it |
| neither has rebooted | a snapshot of the whole machine, which holds `/dev/shm` and all else that its kernel keeps |

A memory that outlives `node`, as etcd's members have, would therefore turn the last row's halt into a lost input. `BUG_SNAPSHOT_HOLDS_THE_MEMORY` in
`tests/spec/witness.pml` shows that. To keep it where a copy of `/dev/shm` does not reach would pass our tests, and fail on a real snapshot. The
supervisor's memory does not help C here, since C's `node` was down. And `--trust-etcd-disk` stays a word on etcd alone, for the second row.
`trust-log` can be mistaken too, but it is asked for by a status that says what it vouches for.

**Nor does it help that C has kept running**, as when B is down and only the `node` of the leader, A, is killed. C then hears nothing for a while, and
next hears a restarted A. It hears just that if it is cut off at t, B returns, A and B acknowledge an input, B fails, and A is put back to t.

That history could be forbidden, by logging that B is away, so that A and C must witness everything until both have witnessed its return. But this only
moves the wait. If C failed and B returned, A's leader could not go on, as it can now. One of the two must wait, whatever the rule.

**A second reader tried to refute this**, and failed. A mark of a clean exit, or of a `stop` that all three have witnessed, does not help: A and B may have resumed since, and
A's snapshot holds the mark. To make that resumption wait for C is the same wait. A lease would need clocks, which may jump. A boot's id is in the snapshot of a whole machine.
The same two histories hold for [three stores of seven](bugs/bug-frozen-leader.md). The status names the missing machines and the command that ends each wait, as a waiting `node` does for etcd.

**Tests.** Transcripts 107 and 108; `test_trusted_log.py`. The simulated operator no longer steps in for stores that were merely killed.
`tests/known_issues/test_two_of_three.py` has what is left.

**Cost.** One write to memory for each heartbeat of a store.
