# A stall of the stores' disks got the workers evicted

**How it showed.** The stores' disks stalled for 8 s. Every worker in use was evicted, and a finished run was rolled back to tick 0.

**Cause.** The leader blamed the stuck writers unless they were most of all the workers, and it counted the spares among those.

**Fix.** Only writers count. And no writer is blamed unless each copyset has had a quorum of stores without a backlog for 5 s. A first version had
no such delay, and still evicted the one worker whose answers came last after the stall.

**Test.** Transcript 45 fails without the fix.

**Cost.** If most of the writers really are cut from the stores, they now stay in use although there are spares. The status names one of them.
