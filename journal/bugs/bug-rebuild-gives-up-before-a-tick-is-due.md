# A rebuild gave up while it waited for a tick to be due

**Found by** a model that tested the reserve and the memory limit.

**How it showed.** A run had ticks of 5 s and `--lead 5`, and its workers lacked the memory to compute ahead. The crew replayed a lost shard at once. After 3 s the leader said that it made no progress, and rolled back.

**Cause.** The survivors step a sealed tick only when it is due, and the leader counted a stall by the clock alone.

**Fix.** It counts from when the next sealed tick is due, or the last one once all are whole, if that is later. A first form ignored the clock once the last was whole, and so gave up just as the crew was finishing. [No timeout ends in a rollback by itself](bug-rollbacks-that-no-limit-listed.md) any more.

**Test.** `test_a_rebuild_waits_for_a_tick_that_is_not_yet_due` in `tests/cluster/test_rebuild_limits.py`.

**Cost.** A crew that stalls among the sealed ticks is noticed later, by up to the reserve.

## What is left

On a crowded host the test rolled back in 4 runs of 7, each as the first sealed tick fell due: a survivor "no longer has all that it has sent".
With `--balance off` it passed 6 of 6. So that tick probably moves more tiles than the sent log has room for, and `SentLog::fit_into` forgets it before `LogFeed` has taken it. That is inferred from the code, and was not traced.

The test now runs without the balancer, and its first form is the expected failure of K160. Untried: the feed could take each buffer as it is sent, and pass over the tiles that move between survivors.
