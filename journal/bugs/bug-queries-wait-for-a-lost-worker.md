# After a rebuild, the queries that were with the lost worker waited 5 s and were refused

**How it showed.** In [a trial of rebuilds](../rebuild-trial.md), each client that polled a window got a 503 after 5.3 s at about every other rebuild, while 50 new ticks were published.
The judge of the record allows any 503 that has `Retry-After`, so it showed only when the refusals were counted.

**Cause.** Only a new generation made a gateway bind its queries again. Otherwise it repeats a query, and once the tick's table has left the schedule, it repeats it to whomever it had asked before.

**Fix.** A query is bound again once none of those who were asked for a shard still steps it. The first fix did that only for heirs, and left out workers that are dropped or drained.

**Tests.** `GatewayQueries.AQueryThatWasWithALostWorkerGoesToItsHeirAtOnce`, `AnHeirIsAskedAtOnceEvenAtTheLostWorkersAddress` and `AnOwnerIsAwaitedUntilItHasLeftEveryLayout`.
