# A stall of the stores' disks got the workers evicted

**How it showed.** The stores' disks stalled for 8 s. Every worker in use was evicted, and a finished run was rolled back to tick 0.
Found by the review of b246a04.

**Cause.** The leader blamed the stuck writers unless they were most of all the workers, spares included. It did not look at the stores.

**Fix.** No writer is blamed unless each copyset has had a quorum of stores without a backlog for 5 s. A first version had
no such delay, and still evicted the one worker whose answers came last after the stall. Another stopped counting the spares, and the simulator
showed that a sole writer which really was cut from the stores was then never evicted.

**Test.** Transcript 45 fails without the fix.

**Cost.** A worker that is cut from the stores is evicted later if their disks are slow at the same time.
