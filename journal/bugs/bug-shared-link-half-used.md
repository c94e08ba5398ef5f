# The last checkpoint made poor use of a slow link that all workers shared

**How it showed.** In seeds 707745 and 746398 at 2abd1d4, all the workers were behind one lossy link, so that nobody could be evicted, and the last tick was not saved within a minute.
Found by a sweep of the simulator.

**Cause.** In the first, the delays of lost packets kept the windows at their least. They put up with more only while ticks crowded the link, and no tick ran.
In the second, a store was silent for 1.5 s because the parts were still queued, and they were sent again: 9 MB for a chunk of 2.5 MB.

**Fix.** An overdue part also takes a growing share of the link while the run is waiting for it. A silent store is sent an empty part, which asks what it has.
Bytes are sent again only after the link has broken, or the store has said that it lacks them.

**Tests.** `SharedSlowLink.IsFilledByTheLastCheckpointThoughItLosesPackets` fails without the fix, and now saves in 18 s.
`UploaderTest.AsksASilentStoreWhatItHasAndSendsAgainOnlyWhatItLacks` shows the second rule.

**Cost.** None that we know of. A checkpoint still takes as long as its bytes need on the link.
