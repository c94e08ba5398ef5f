# A worker that was slow to receive large inputs was taken for deaf

**How it showed.** About one seed in 200 of `simulate --large-inputs` failed. In most, megabytes of inputs crossed a link that stayed slow, and after 25 s the workers behind it were
evicted as not hearing the leader, with a rollback. In the others an input was sent for a third time. Found by a sweep of the simulator.

**Cause.** The leader judged a worker's progress by its place in the log, which stands still until the whole of a bulletin has arrived. For the same reason it repeated entries
that were arriving, and once it had begun, it repeated every later one too. A neighbour passed on a third copy. So the slow link carried up to three times what it had to.

**Fix.** A heartbeat now says that [a message is arriving](bug-hopeless-links-take-turns.md).

- Such a worker is not taken for deaf. If it holds up the saving, it is treated like any other slow link.
- Nothing is repeated to it meanwhile, and a large entry only once it is three heartbeats old, by when the worker has said so.
- A broadcast that follows a repeat on the same link is not repeated, and an image waits until the repeat has arrived.
- Neighbours pass no spare copy of a large bulletin to each other.

The third copy to a restarted worker was the checker's mistake: the first two had been sent to its earlier process. `no-pile-up` now counts for each process.

**Tests.** `LargeLog.AWorkerThatNeedsHalfAMinuteForOneEntryIsNotTakenForDeaf` and `ASlowLinkCarriesEachInputOnce` fail without the fix.
`AWorkerThatWouldNeedManyMinutesForOneEntryIsDropped` checks that the patience ends.

**Cost.** A large entry that really was missed is repeated half a second later. A worker whose link is hopeless for the inputs is dropped when the saving is 36 s late, and not after 25 s.

**Still open.** Each worker of a machine is sent copies of its own. In seed 163, three workers were each sent 17 MB, which made the saving 36 s late, and their machine was dropped
as far too slow. One seed failed in each of two sweeps, of 1,000 and 400, and the first of those has been fixed. `tests/known_issues/test_simulated.py` runs the second. That seed now has another story and passes, but nothing has changed the cause.
