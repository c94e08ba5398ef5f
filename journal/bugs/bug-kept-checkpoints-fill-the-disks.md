# Kept checkpoints stopped the saving for good

**Found by** a model that tested the stores, with no fault and every option at its default. A wildfire's kept checkpoints filled disks of twice the size that its state needs.
Nothing was saved again, and a restart with `keep_hours = 0` freed nothing.

**Cause.** Only the entry that keeps a new checkpoint could drop old ones, so dropping needed room. Nothing expired either once the grid was too large to be kept.

**Fix.** `Expiry` is a change of its own, and the leader reviews the kept checkpoints with each heartbeat. It drops those that today's options do not cover, and those that leave a store less room than the largest share of the saved checkpoint.
Each store reports its disk's free bytes, so they normally go before any write fails. A write that fails for lack of room, as under a quota, counts as no bytes free.
Those that an operator asked for go only if the lack of room costs the run its quorum of the stores, since a minority of full disks stops nothing, and after a forced upgrade they cannot be computed again.

| option | |
| --- | --- |
| Drop one whenever a store says that it cannot write | not built. The disks would fill again with each checkpoint that is kept, and a full store witnesses no input. A failing disk would cost them all |
| Free bytes, and 2 s between drops | with a save each second, the disks still filled every 4.5 s |
| **Free bytes, from stores that have carried out the last drop** | no write failed |

**A model that attacked the fix** broke its first rule, "most of the stores that are heard". Three full lasting stores beside three spot machines were not most, so the run still halted.
One full store was most while the other two stalled for 10 s, and 8 checkpoints of 9 were dropped.

**Cost.** An `fstatvfs` for each request to the disk. A log with an `Expiry` has storage version 15. A run that awaits its upgrade writes none.

**Tests.** `KeptCheckpoints.*` in the simulator, and `retention_test.cpp`.
