# Short ticks erased the smoke

**How it showed.** One fire had 6,104 smoky cells with `tick_s = 30`, 3,965 with 10, and none with 1. Found by the review of b246a04.

**The cause.** Each node that was under the threshold was emptied in every tick. What one tick brings to a node shrinks with the tick, so
smoke could never build up.

**The fix.** The threshold decides only what is shown. So that a plume still has an end, smoke under a tenth of the threshold fades, by a
hundredth of the threshold in each simulated minute. That rule is per second and per cubic metre. The account is still exact.

**The test.** `FireAndSmokeConvergeAsTheTickShrinks`, in `wildfire_test.cpp`.

**The cost.** Every run with smoke has other digests, and `tests/golden/santa-ana.jsonl` was made again. Plumes are larger, because much of them
was being lost at ordinary ticks too. Santa Ana ends with the same 9,346,469 burnt cells, but with 422 million active ones instead of 188.
With all the changes to the model, `reference` took 367 s of processor time for it instead of 115, and 12 s instead of 9 for the first
1,500 ticks of `examples/wildfire.toml` (one run each, on a busy machine). The benchmark was not run again on a cluster.
