# A run that waited for its start said that it was stalled

**Found by** a model that read the fixes to the pace. A developer showed it on the real programs (script 620). 3dd28d8b does not have it.

**How it showed.** With `--follow-clock` and a `start` that was yet to come, the status blamed a coordinator after a few seconds.

**Cause.** The longest rest was counted in the ticks by which the run was ahead of the clock, which is none before the start. For a run that was truly ahead, it shrank as the clock caught up.

**Fix.** A rest may last until the next tick is due by the wall clock. The false stall had been the only reason given in the last 5 s of a wait for a clock that was set back, so
"the run is ahead of the clock" now stands until the tick comes.

**Tests.** `FollowingTheClock.IsNotStalledWhileItsStartIsYetToCome`, and the checker `explained` in `.ANewLeaderKnowsOfACorrectionThatItSawAsAStandby`.

**Cost.** None.

**What is left.** A `save` before the start waits for tick 0, since there is nothing to save. A pause, a stop, SIGTERM, a forecast and an amendment work at once (script 621).
