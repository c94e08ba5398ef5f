# A drain beside a cut path failed

**Found by** a model that tested the operator's tools (K33).

**How it showed.** The path between the only two workers that would stay was cut. The drain failed, and cost up to three rollbacks.

**Cause.** Either end of a cut path may be at fault, so the leader evicts both if the rest have room. It counted the leaving worker as that room.

**Fix.** A worker that is leaving or evicted counts as room only if nothing else would end the blockage. So one end is evicted, and the other rebuilds its shard.

**Test.** `CutPaths.BetweenTheOnlyTwoWorkersThatStayLetADrainEndWithoutARollback`.

**Cost.** None.

**What is left.** With `--recovery rollback`, evicting that end costs a rollback. The leader learns of the cut only once the relay has gone. `tests/known_issues/test_stories.py` shows it.
