# A repartition that was acknowledged could be dropped

**How it showed.** With the default options, `test_a_standby_takes_over_without_a_rollback` once ended with nothing ever moved. It had asked for a repartition,
got 200, and killed the leader a moment later. Found by the review of b246a04.

**Cause.** The request lived only in the leader's balancer, which a takeover or a rollback replaces.

**Fix.** The log says whether a repartition is owed, and the request is acknowledged once it does. It is owed until a tick with its first move is published.

**Test.** Transcript 47 fails without the fix.

**Cost.** The log has a new change, `Repartition`. A takeover [could then bring a second one](bug-repartition-done-twice.md). A leader that doubts
its log no longer acknowledges the request. If nothing can be moved, as with one worker, the move may come only after a later rollback or takeover.
