# The checker `late-worker` objected to a frame that was rightly sent again

**How it showed.** In a seed of the simulator, a worker was killed in tick 28. Its neighbour was told of the broken link, and sent its frames of that tick again. The checker
called the link well. Found by a second reader of an earlier fix, in a sweep of the simulator.

**Cause.** The checker excuses repeats up to two ticks after the last that the sender had finished at the break, and knew of that tick only from markers. This sender had held no
ranges in ticks 26 and 27, so it had sent none, and the checker took it to be on tick 25.

**Fix.** For this one purpose, the checker also reads the tick from the sender's own reports. The excuse is as wide as before.

**Test.** `LateWorkerChecker.ExcusesOnlyTheRepeatsNearABreakEvenIfTheSenderHasSentNoMarkersLately` fails without the fix, and checks that a later repeat is still caught.

**Cost.** None. The product is unchanged.
