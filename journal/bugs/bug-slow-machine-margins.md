# Relief from a slow machine misses its targets with some seeds

This is only partly fixed. Three scenarios of `slow_machine_test.cpp` passed with their own seed at b246a04, and failed with many of 60 others.
None of the failures is a wrong answer. Found by the review of b246a04.

| scenario | failed at b246a04 | cause | what we did |
| --- | --- | --- | --- |
| A capped link must be relieved in 15 s, with few tiles | 16 of 60 | The link is full throughout. The verdict takes 2.5 s, the ticks that are already sealed 1.2 s, and the tiles 8 s. Each tick of the hand-over adds 0.2 s of messages, and slices that were rounded down to whole tiles made 13 such ticks. | A slow link's slices are rounded up. Then 7 of 60 failed, and the latest ended after 15.6 s. |
| Half a processor and 1% loss leave no gap of 200 ms | 12 of 60 | A frame is lost, and so is its relayed copy, and the slow worker's step comes on top. The machine delays too few ticks to be evicted. | We let any worker relay from the third attempt on. 10 of 60 still failed, so we took that back. Now [such a machine is evicted](bug-slow-processor-not-evicted.md), and 2 of 60 fail, while it is tried again. |
| Unequal machines are left alone | 5 of 60 | The test makes a worker three times slower at once, just as a link to the leader stalls. The first move came after 12 ticks, and `balance` allows ten. | [Both causes are fixed](bug-balancer-blinded.md), and 1 of 160 seeds fails, by one tick. |

Each change to the protocol is a new draw. With wire version 11, seeds 1 to 60 fail the three scenarios 8, 4 and 2 times. In those of the first that we traced, the balancer had given
the capped machine more tiles just before it was named, and the hand-over ended after 15.0 to 15.9 s. In the second, a lost frame and its lost copy made a gap of
202 to 214 ms while the machine was on trial, or the machine had too little to do to be evicted at once.

Tracing those seeds showed three more causes, which are fixed.

- A hand-over of 1 MB took twelve ticks, and each paid for its messages again. The tiles now always get eight times as long as the messages take, which makes about six.
- No frame was relayed for any machine that was evicted for its link. So one that only lost packets made gaps of 240 ms all through its hand-over. Now only a link that is full
  is closed to relays. (`QuarantineTest.OnlyALinkThatIsFullIsClosedToRelays`)
- A slow processor was evicted only once a step had overrun the budget, which could be 25 s later. A step that is half a budget longer than the usual one now counts too, since it makes its tick late.

After that, two sweeps of 60 seeds at different commits failed the first scenario 4 and 1 times, and the second 1 and 4 times. One sweep failed the third once. What remains:

- In the seed that we traced, the worker's tiles were partly empty. The link is scaled to its cells, and tiles travel whole, so they alone needed 11 s and not 8.
- The machine is let back on trial while it still loses packets, and a frame or a report is lost together with its copy.
- The balancer smooths a worker's speed over two or three surveys, and six ticks are sealed already. That leaves `balance` no tick to spare. We have not changed it, since it keeps noise from moving tiles.

**Test.** `Balancer.UsesUpTheBudgetOfASlowLinkThatIsBeingEmptied` fails without the rounding. The three later fixes each have a test that fails without it:
`QuarantineTest.AnUrgentHandOverGivesTheTilesEightTimesAsLongAsTheMessages`, `QuarantineTest.OnlyALinkThatIsFullIsClosedToRelays` and
`HealthMonitor.AStepWithinTheBudgetIsLateIfItIsHalfABudgetLongerThanTheUsualOne`.

**Cost.** A tick of the hand-over may carry one more tile. In the scenario, where a tile takes 0.3 s, the median of the worst gaps rose from 1.7 s to 2.0 s.
With the larger slices, the worst gap of such a hand-over can be 5 s.
