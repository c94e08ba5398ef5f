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

## A burst had no budget (K64)

**How it showed.** In seed 163, three workers behind one slow link were each sent 17 MB. The saving was 36 s late, and their machine was dropped, with a rollback.

**Cause.** The leader took inputs as fast as etcd did, and every seal and order queued behind them.

**Fix.** Large inputs are not vetted while a worker of the roster lacks 1 MiB of those before. Small ones pass.

**Test.** `LargeLogOnSharedLinks.ABurstIsTakenNoFasterThanTheSlowestLinkCarriesIt` sends 200 inputs of 64 KiB to three workers behind 500 kB/s. Without the fix, the ticks stood still
for 52 s, the leader changed twice, and the run rolled back. With it the longest gap is 14 s, and the machine hands over its tiles.

**Cost.** A large input that waits for 8 s gets 503, and is safe to send again with its key.
