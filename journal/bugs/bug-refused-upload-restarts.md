# One refusal restarted an upload several times (K75)

**Found by** a sweep of the simulator.

**How it showed.** Behind a full link, a worker sent 22 MB for a part of 6 MB.

**Cause.** A store that has discarded a partial chunk refuses each part that is still on its way. On a slow link those refusals come far apart, and each began the chunk again.

**Fix.** After a refusal the store is sent only an empty first part, until it accepts one. That answer follows all the stale refusals, so no message needs to name its attempt.

**Cost.** One round trip after a refusal.

**Test.** `UploaderTest.StartsOverOnceThoughEachPartInFlightIsRefused` sends 600 KiB for 200 without the fix.

**Still open.** The last checkpoint begins only when a periodic one has ended. Abandoning that would leave the saved tick older for longer, just when the machines may be about to go.
