# Coarse queries slowed the ticks, and took a worker past its memory

**How it showed.** On 10,000 scattered blocks, readers who asked for one sample of the whole map cut the pace from 10 ticks a second to about 3.
Found by the review of b246a04.

**The cause.** A window's cost was its number of patches, although its capture visits every block under it. So 64 such windows for each thread went
into one batch, and the gateway never paused them.

**The fix.** `Window::cost()` also counts the blocks that it may visit. Batches, the order of answers and the gateway's pause all go by that. The search
for a window's blocks now skips the parts of the curve that lie outside it, so a small window across a seam no longer walks the whole index.

**The test.** `OneSampleOfTheWholeMapIsALargeWindowAndIsCapturedAlone`. `tests/unit/grid/window_test.cpp` checks that the search misses nothing.

**The cost.** A sampled window of more than about 15,000 x 15,000 cells counts as large even over empty land.
