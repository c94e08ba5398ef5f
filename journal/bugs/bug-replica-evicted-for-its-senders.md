# A sound replica was evicted for its senders' slow links (K74)

**Found by** a sweep of the simulator (seed 322015).

**How it showed.** Both replicas of one shard were capped at 5 kB/s. A neighbour's machine was evicted ten seconds before theirs.

**Cause.** Their frames reached one replica of the next shard seconds before the other. Any replica that lagged while it was running was taken to be slow itself.

**Fix.** One that is waiting for a machine whose link is known to be slow is only dropped, and may join again at once.

**Left.** If it lags before its senders have been named, it is still evicted, and returns by passing a probe.

**Test.** `SlowPair.GetsNoSoundNeighbourEvicted`.
