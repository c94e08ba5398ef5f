# A gateway that could answer no wide window said that it was ready

**Found by** a model that checked clients' records against the promises.

**How it showed.** Cut off from one worker, it refused every window of that worker's tiles, with `/readyz` at 200.

**Cause.** Readiness looked only at the leader and the ticks.

**Fix.** A shard that leaves a query unanswered ends readiness. The gateway probes it until it answers or leaves. The first such query still waits for its 503, since queries are not relayed.

**Test.** `GatewayQueries.AnOwnerThatLeavesAQueryUnansweredEndsReadinessUntilItAnswersAProbe`.
