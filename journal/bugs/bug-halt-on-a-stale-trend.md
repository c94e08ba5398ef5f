# A run that fitted was halted on a trend that had ended

**Found by** CI, where `test_the_sent_log_gives_way_to_tiles` failed now and then.

**How it showed.** The run halted for 10 s, and asked for workers, just after its fire had stopped growing.

**Cause.** The leader judges each tick as it seals it, a lookahead before it runs. Once it had found the run short, only a margin of a tenth would undo that, though the ticks
that were already sealed showed that the growth had ended.

**Fix.** A tick that is not expected to fit is still not sealed. But the run counts as short only once it has run every sealed tick, and its plan has their samples.

**Test.** `FullMemory.AFireThatStopsGrowingInTimeDoesNotHaltTheRun` waited 9.4 s without the fix. Its fire needs 10.6 MB in each worker. It ran without a halt from 11.8, and now does from 11.0.

**What is left.** The forecast keeps room for eight more ticks of growth, so a run that ends within that still waits 10 s. **Cost.** The save before a halt is ordered one entry later.
