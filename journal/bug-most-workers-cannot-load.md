# The run halted while most workers could not load, and the rest were not tried

**How it showed.** In a simulated run four of five workers could not reach the stores, and one died. The run halted, though the fifth could hold the grid.

**Cause.** If most workers were stuck, the leader took it for the stores' fault, and did nothing.

**Fix.** Doing without a worker is now one decision, and blaming it another. Workers that cannot load are evicted only if they are few and another has been
served. Otherwise they are passed over: the next generation prefers the others, and once all have had a turn the first are tried again. Most workers
can also be evicted for not saving, but only at a second attempt, in which the stores keep up and have taken another's part.

**Tests.** `Stall.IfMostWorkersCannotLoadTheRestAreTried`, and transcript 142, which also checks that nobody is evicted.

**Cost.** While stores that seem well answer nobody, a generation may begin every 25 s. It replays nothing, since none has loaded.
