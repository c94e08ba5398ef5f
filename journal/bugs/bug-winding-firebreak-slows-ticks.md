# A firebreak that wound around a fire slowed every tick

**How it showed.** With one break of 6,400 points that circled it many times, a small fire took 0.24 to 0.33 s instead of 0.01.
Found by the review of b246a04.

**The cause.** The tree over a line grouped consecutive edges. Each loop's hull held the whole fire, so every path was tested against every loop.

**The fix.** A firebreak's edges are grouped by where they lie. The same runs took 0.02 to 0.04 s, and burnt as many cells.

**The test.** `ASearchWithinManyLoopsThatAreGroupedByPlaceEntersFewRuns`, in `polyline_test.cpp`.

**The cost.** Four more bytes for each edge, which fit in what a worker sets aside for an input.
