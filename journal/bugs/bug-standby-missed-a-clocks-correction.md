# A new leader went back to a clock that had long been corrected

**Found by** a model that read the fixes to the pace. A developer showed it on the real programs (script 622), under `up` with one worker. Two workers outvote the leader. 3dd28d8b does not have it.

**How it showed.** The clock was put right by two minutes, and five minutes later the run followed it. Then the leader died, and no tick came.

**Cause.** A process [doubts a step for five minutes](bug-one-wrong-clock.md) from its first reading of it, and a standby read no clock.

**Fix.** A coordinator reads the clocks in either role, and a new leader starts from those readings.

**Test.** `FollowingTheClock.ANewLeaderKnowsOfACorrectionThatItSawAsAStandby`.

**Cost.** Four readings a second, with `--follow-clock` only.
