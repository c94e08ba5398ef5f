# A rebuild was not tried on half-empty workers, and nothing said why

**How it showed.** A model that tested memory limits killed one of four workers of 256 MiB, each with 40 MiB of tiles. The run rolled back, and logged neither `rebuild_begun` nor `rebuild_failed`.

**The cause.** The crew needs three times the lost shard, and a busy worker offers a quarter of its free memory. The idle heir's memory was not counted. Nothing was logged when there was no plan.

**The fix.** Where the others lack room, idle workers that can hold their share join the crew, and their room counts. A rollback for want of an heir, a crew or room logs `rebuild_failed` with the reason.

**The second fix (K20).** The replay was still refused where the room was there, but not evenly. Windows were cut by threads, the crew had at most 16, and an idle worker offered a quarter of its memory.
The crew now grows until it has the room, an idle worker offers that of both copies of its tiles, and windows are cut by room if those cut by work would not fit.

**What is left.** A busy worker offers a quarter of its free memory, since the rest is promised to answers, kept messages and relays. So without an idle worker, fewer than six survivors that are half full still roll back, and say why.

**The tests.** `Rebuild.TheRestartedWorkerMakesUpForRoomThatTheOthersLack`, `...AShardIsRebuiltOnWorkersThatAreHalfEmpty`, `...ARollbackForLackOfRoomIsExplained` and `CrewWindows.GiveNoMemberMoreBytesThanItHasRoomFor`.
