# Some limits on slow links and frozen machines are met with little margin

**Open.** These scenarios pass with their own seed, and fail with some others, which `TICKGRID_SEED` chooses. They were counted at 962832ce. No tick was wrong in the failures that we read.

| scenario | seeds that fail | how, with the first of them |
| --- | --- | --- |
| `FarTooSlowLink.IsDroppedBesideAnother` | 1 of 60 | the saving does not resume in time; with seed 18 the second link is named only after the rollback, [as on real processes](../audit-of-the-last-fixes.md#findings) |
| `FarTooSlowLink.BetweenTheOnlyTwoWorkersIsDropped` | 3 of 20 | the same |
| `FullLinks.MakeAnOrderWaitForANewerTickButNotBeyondItsSpread` | 1 of 8 | an order's spread ends 2 ms late |
| both of `OneCoreMachines.AFrozenMachineReceivesLittle*` | 1 of 8 | the machine gets 14 and 13 needless messages, where 11 and 10 are allowed |

We have not traced the causes. At bc2b7978, `AFrozenMachineReceivesLittleFromRouters` fails with seeds 3, 4 and 5 of the first eight.
With seed 3 the machine gets 91 messages besides its frames while it is not frozen, where 42 are allowed.
A later failure, with 57 for 44, was traced. The worker that the test had drawn was a hub, and 22 of those messages were parcels for other workers. The test now leaves such parcels out, and keeps its limits.

An earlier build also evicted a sound machine as lagging, in an unpaced run with two replicas and the router (`simulate --replay 20027 --only-replicas 2 --routed`).
That seed now tells another story, so its passing proves nothing.

## Two waits in a row

Of 20,000 seeds from 1200001 at 995adc5b, two failed, both for want of progress. With a longer limit they pass, after 167 and 91 s.

- **1212222** has a link that stays slow. One checkpoint took 55 s, and the last one had been under way for 11 s when the simulator gave up.
- **1217136** loses three stores of six, and one worker's frames for good. The run waited for stores until 65 s. The new generation included that worker, and the simulator gave up 19 s later, short of the 25 s after which such a worker is evicted.
