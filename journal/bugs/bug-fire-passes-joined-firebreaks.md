# Fire passed between two firebreaks that overlapped

**How it showed.** Two breaks of 60 m, whose lines ended 10 m apart, let the fire through in 9 of 12 cases, with embers off.
Found by the review of b246a04.

**The cause.** A path was blocked only if it ended in a break or crossed its centre line. A leap could go through the round end.

**The fix.** A path is blocked if any point of it is within half the width of the line. Rounding could also make a path "cross" a distant
break on the same straight line, and a test pinned that down. It no longer can, and the test demands the opposite.

**The tests.** `FirebreaksThatOverlapLeaveNoGap` in `wildfire_test.cpp`, and `BlockAPathThatGrazesAnEnd` in `polyline_test.cpp`.

**The cost.** Runs with firebreaks have other digests.
