# The run halted while most workers could not load, and the rest were not tried

**How it showed.** In a simulated run four of five workers could not reach the stores, and one died. The run halted, though the fifth could hold the grid.
Who found it was not recorded.

**Cause.** If most workers were stuck, the leader took it for the stores' fault, and did nothing.

**Fix.** Doing without a worker is now one decision, and blaming it another. Workers that cannot load are evicted only if they are few and another has been
served. Otherwise they are passed over: the next generation prefers the others, and once all have had a turn the first are tried again, for twice as long.
If most workers cannot save, or a few whose stores have taken no part, the next attempt uses only the stores that have taken a part. A worker is evicted if its own stores then take another's part, and not its own.

**Two faults of the first fix.** Turns of a fixed length would never let a load end whose answers take longer. And a part that any stores had taken in any
second attempt got most workers evicted, also when it was two of five stores that took nothing.

**Tests.** `Stall.IfMostWorkersCannotLoadTheRestAreTried`, `Blame.AFewWorkersWhoseStoresTakeNothingAreSentToOthers`, the four of `MostWorkersCannotSave`, and transcripts 142 and 150, which also check that nobody is evicted.

**Cost.** While stores that seem well answer nobody, a generation may begin every 25 s at first, and at last every 800 s. It replays nothing, since none has loaded.
One checkpoint may lie on only a few of the stores, and a worker that shares its stores with no other is evicted one attempt later.
