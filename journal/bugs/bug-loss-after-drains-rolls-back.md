# One loss just after drains cost a rollback (144)

**Found by** a model that tested rebuilds.

**How it showed.** After `scale` from nine workers to four, one kill before the next save rolled the run back.

**Cause.** A rebuild replays the shards that have left since the saved tick, and gave up if all the replayed shards outnumbered the crew. But a rollback has to replay those too.

**Fix.** Only the shards that still exist count against the crew.

**Test.** `Rebuild.OneLossJustAfterMostWorkersHaveLeftCostsNoRollback`.
