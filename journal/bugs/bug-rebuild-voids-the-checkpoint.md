# A rebuild gave up the checkpoint that was under way

**Found by** a second reader of the tests (K29), and on 50 real machines.

**How it showed.** A worker stalled for 0.9 s after a takeover, and was rebuilt. The checkpoint was given up though all its parts were stored or on their way.

**Cause.** The entry that ends a rebuild voided any order, and a worker that had been replaced dropped its part.

**Fix.** The order stands, and such a worker goes on uploading. It is given up as any other is, once a writer is gone with its part.
Only an order for the very tick on which the crew rests is void, since its writers may take their parts before they inherit or after.

**Test.** `Rebuild.ACheckpointSurvivesItsLeaderThoughAWorkerStalls` and `RebuildSpeed.ACrewStartsFromTheCheckpointUnderWayWhichIsThenSaved`.

**Cost.** If a silent worker has not stored its part, the next order waits until it counts as dead, which is up to 2.5 s after the fault.
