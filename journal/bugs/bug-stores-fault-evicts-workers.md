# Faults of the stores got sound workers evicted

**How it showed.** Found by a sweep of the simulator. One store had restarted at a new port, another had a slow disk, and both workers in use
were evicted as unable to reach the stores. The run rolled back. A second reader found that stores which take nothing have the same effect when half
of the workers are spares. The tests for that showed three more forms: the stores stop taking chunks halfway through a checkpoint, they stop
sending them halfway through a rollback, or they cannot read some.

**Cause.** The leader took the stores to be sound if their heartbeats were, or if they had served some worker earlier. Neither says what they
did while the worker was stuck. In the seed, it also counted a store as prompt at an address that it had left. And the workers ignored
the slow store's answers, since it had pruned a chunk of an earlier checkpoint, which they took for a failure to write.

**Fix.** A worker is blamed only if its stores are seen to work while it is stuck, and it stays stuck for long enough afterwards to have tried again.

- For a writer, the leader uploads a chunk of 16 KiB, which a quorum of its stores must sync (`store_probe.hpp`). As before, it is also enough that they take
  another worker's part in two attempts in a row. If they take nothing, the status says so.
- For a worker that is loading, the leader fetches 16 KiB from the stores that hold the saved tick (`blockage.cpp`). Without an answer, other workers are
  tried, and nobody is evicted.
- A wait for the saved tick counts against a worker's link for 8 s after a store's last answer, and not at all while a chunk is short of copies (`holdups.cpp`).

A store counts as prompt only at the address in the order, and only a chunk of the checkpoint under way can show a worker that a store is failing.

**Test.** Transcripts 164 to 167, `Blame.NobodyIsEvictedForChunksThatTheirStoresCannotRead` and `Exchange.AStoreThatPrunesAnEarlierCheckpointIsNotTakenToBeFailing`.
All fail without the fix.

**Cost.** A writer that really is cut from the stores is evicted 2.5 s later, and an attempt that the stores fail lasts 5 s longer. If the only writers are on the leader's
machine, and that machine's heartbeats and witnesses get through but none of its chunks, nobody is evicted. That looks just like a fault of the stores, and the status names both.
