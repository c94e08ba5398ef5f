# A rebuild was not tried on half-empty workers, and nothing said why

**How it showed.** A model that tested memory limits killed one of four workers of 256 MiB, each with 40 MiB of tiles. The run rolled back, and logged neither `rebuild_begun` nor `rebuild_failed`.

**The cause.** The crew needs three times the lost shard, and a busy worker offers a quarter of its free memory. The idle heir's memory was not counted. Nothing was logged when there was no plan.

**The fix.** Where the others lack room, idle workers that can hold their share join the crew, and their room counts. A rollback for want of an heir, a crew or room logs `rebuild_failed` with the reason.

**What is left.** In one of four runs of that case the replay was put at 200 MiB, which the crew still lacked. Windows are cut by threads. Cutting them by room would let the heir take more, and is untried.

**The tests.** `Rebuild.TheHeirMakesUpForRoomThatTheOthersLack` and `Rebuild.ARollbackForLackOfRoomIsExplained`.

**Expected failure.** `KnownIssue.AShardIsRebuiltOnWorkersThatAreHalfEmpty`: the replay needs 43 MiB, and workers with 40 MiB each spare 12.
