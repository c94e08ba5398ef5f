# A store without an aggregator made the leader doubt its own hearing for ever

**How it showed.** In seed 733988 of `simulate --indirect`, at 48d4f15a, one store of three was gone, one had an empty disk and one was leaving. The run rightly halted.
But it never gave up on the lost store, so it never said that `tickgrid trust-log` would help. We first suspected the cut paths; they had no part in it.

**Cause.** The lost store had been the empty one's aggregator, and there was no other to offer. So that store sent every third heartbeat directly, 750 ms apart, which is just the time within which
a process counts as heard lately. A leader that has not heard two stores lately starts its clocks again, since the fault may be its own. The same flicker could make a worker
look unfit to be a spare, a writer or a partner.

**Fix.** Every second heartbeat goes directly, and an assertion keeps that within the time. To send at the full rate after a while would have helped only where the aggregator is silent, and not where it is cut off from the leader.

**Test.** Transcript 236.

**Cost.** A coordinator that has stalled, or is down, is sent half of the cluster's heartbeats directly, where it was sent a third.
