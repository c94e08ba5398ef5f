# A rebuild gave up while it waited for a tick to be due

**Found by** a model that tested the reserve and the memory limit.

**How it showed.** A run had ticks of 5 s and `--lead 5`, and its workers lacked the memory to compute ahead. The crew replayed a lost shard at once. After 3 s the leader said that it made no progress, and rolled back.

**Cause.** The survivors step a sealed tick only when it is due, and the leader counted a stall by the clock alone.

**Fix.** It counts from when the next sealed tick is due, if that is later. [No timeout ends in a rollback by itself](bug-rollbacks-that-no-limit-listed.md) any more.

**Test.** `test_a_rebuild_waits_for_a_tick_that_is_not_yet_due` in `tests/cluster/test_rebuild_limits.py`.

**Cost.** A crew that stalls among the sealed ticks is noticed later, by up to the reserve.
