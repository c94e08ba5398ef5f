# The run kept resting to pair with a worker that could not load (K68)

**Found by** [a sweep of the simulator](bug-seeds-after-the-merge.md#the-run-rests-for-a-slow-save).

**How it showed.** Of two replicas, one could not reach the stores, and the other had a slow link. No tick ran for 26 to 82 s, again and again.

**Cause.** Only a new generation can pair the last two workers, so the run rests until its tick is saved. Nobody asked first whether the new partner could load that tick.
And an eviction for not reaching the stores ended by a timer.

**Fix.** Both now wait until a [probe](../bug-worker-cut-from-its-peers.md#measuring-the-cut) through the worker has reached a store on another machine.

**Still open.** With a sound partner the run does rest, once, for as long as the slow link takes over the save (`KnownIssue.ANewPartnerHoldsUpNoTicksOfASlowReplica`).
To go on ticking would leave the shard unprotected, or cost a rollback.

**Tests.** `StuckLoader.HoldsUpNoTicksOfItsSlowPartner` has a gap of 27 s without the fix. `StuckWriter.StaysEvictedUntilItReachesTheStores` has three evictions in place of one.
