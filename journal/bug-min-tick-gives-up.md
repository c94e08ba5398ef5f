# `min_tick` gave up although ticks kept coming

**How it showed.** With ticks of 2 s, a query for the tick that an input had just been bound to got 503.

**The cause.** Progress renewed the 5 s only of queries that were not bound yet, and a query is bound as soon as its tick is sealed.

**The fix.** Progress also renews a bound query, until its own tick is published.

**The test.** `ATickThatIsSealedAlreadyIsAwaitedForAsLongAsTicksKeepComing`.

**The cost.** None is known.
