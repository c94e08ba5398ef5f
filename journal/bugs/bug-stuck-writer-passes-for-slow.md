# A writer that could not reach the stores was taken to be only slow (K67)

**Found by** [a sweep of the simulator](bug-seeds-after-the-merge.md#a-stuck-writer-passes-for-a-slow-one).

**How it showed.** The saving stopped for 80 s or more, when a worker's machine had also been named for its link.

**Cause.** A slow link can take longer over one part than the leader waits, so `Checkpoints::stuck_writers` excused every such writer.

**Fix.** The excuse ends if the worker echoes the leader's [probes](../bug-worker-cut-from-its-peers.md#measuring-the-cut) promptly, and gets none to a store.

**Left.** A path that carries probes of 2 KiB but no part of a chunk still looks like a slow link, and so does a worker that reaches just one store.

**Test.** `StuckWriter.IsNotExcusedByALinkThatWasSlow`. The next save comes after 14 s, not 21 s, and the status names the true cause.

**Expected failure.** `KnownIssue.APathThatCarriesProbesButNoChunksStopsTheSavingNoLongerThanACutOne`: 20 s against 13 s.
With a link that stayed at 30 kB/s, the saving stopped for 42 s with or without the probes. We found no fixed scenario that stops it for over a minute.
