# A drained worker stayed for as long as a pause lasted

**How it showed.** The run was paused just as the epoch without the worker was sealed for the next tick. The worker stayed "leaving".
Found by the review of b246a04.

**Cause.** It was still needed for the tick on which the run rested, but the leader looked for leavers only in the newest roster.

**Fix.** The leader looks in every roster, and begins a new generation from the saved tick, which replays nothing.

**Test.** Transcript 46 fails without the fix.

**Cost.** None beyond that of any drain of a paused run: the workers load the saved tick again.
