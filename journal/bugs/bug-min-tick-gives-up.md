# `min_tick` gave up although ticks kept coming

**How it showed.** With ticks of 2 s, a query for the tick that an input had just been bound to got 503. Found by the review of b246a04.

**The cause.** Progress renewed the 5 s only of queries that were not bound yet, and a query is bound as soon as its tick is sealed.

**The fix.** Progress also renews a bound query, until its own tick is published. With ticks of 7 s even that was too little, so while the run
is going, one period is added to the 5 s.

**The test.** `ATickThatIsSealedAlreadyIsAwaitedForAsLongAsTicksKeepComing`, and `ATickIsAwaitedThoughThePaceLeavesLongerBetweenTwoThanAQuerysPatience`.

**The cost.** A query to a run that has just stalled is refused one period later.
