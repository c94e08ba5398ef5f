# The balancer overlooked a worker that had become three times slower

**How it showed.** In the simulator, a worker kept over 2.5 times the median's work for more than ten ticks, in 5 of 60 seeds of one scenario.
Found by the review of b246a04.

**Causes.** There were two, which is why an earlier attempt at one of them changed nothing.

- The balancer needs every worker's profile. When one worker's link to the leader stalled, its reports were relayed and the ticks went on, but its profiles
  were not. Nothing was moved for as long as the stall lasted, which can be ten ticks.
- The tile timer took any slowdown of a whole core for contention, until it had lasted for 13% of the recent ticks. A worker that took 62 ms reported 28.

**Fix.** The latest profile is relayed with the reports. A slowdown of over twofold in two ticks running is reported at once, as overhead, until the tiles' costs have it.

**Tests.** `Exchange.AProfileTakesASecondWayIfTheLinkToTheLeaderStalls` and `TileTimerTest.ASlowdownBeyondAnyContentionShowsWithinTwoTicks` each fail without their fix.
The scenario now fails with 1 of 160 seeds, number 46, in which relief comes one tick late.

**Cost.** A `Relay` can hold a profile, which changes the wire format. A stalled link to the leader costs a few more kilobytes for each attempt.
