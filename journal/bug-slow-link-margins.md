# Some limits on slow links and frozen machines are met with little margin

**Open.** These scenarios pass with their own seed, and fail with some others, which `TICKGRID_SEED` chooses. They were counted at 962832ce. No tick was wrong in the failures that we read.

| scenario | seeds that fail | how, with the first of them |
| --- | --- | --- |
| `FarTooSlowLink.IsDroppedBesideAnother` | 1 of 60 | the saving does not resume in time |
| `FarTooSlowLink.BetweenTheOnlyTwoWorkersIsDropped` | 3 of 20 | the same |
| `FullLinks.MakeAnOrderWaitForANewerTickButNotBeyondItsSpread` | 1 of 8 | an order's spread ends 2 ms late |
| both of `OneCoreMachines.AFrozenMachineReceivesLittle*` | 1 of 8 | the machine gets 14 and 13 needless messages, where 11 and 10 are allowed |

We have not traced the causes.

An earlier build also evicted a sound machine as lagging, in an unpaced run with two replicas and the router (`simulate --replay 20027 --only-replicas 2 --routed`).
That seed now tells another story, so its passing proves nothing.
