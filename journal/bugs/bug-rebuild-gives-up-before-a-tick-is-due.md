# A rebuild gives up while it waits for a tick to be due (open)

**Found by** a model that tested the reserve and the memory limit.

**How it shows.** A run has ticks of 5 s and `--lead 5`, and its workers lack the memory to compute ahead. The crew replays a lost shard at once. After 3 s the leader says that it makes no progress, and rolls back.

**Cause.** The survivors step the sealed tick only when it is due, and `Rebuilds::supervise` counts `kRebuildStallsAfter` by the clock alone.

**An untried fix.** Count from the later of the last progress and the time at which the next sealed tick is due.

**Test.** `test_a_rebuild_waits_for_a_tick_that_is_not_yet_due` in `tests/known_issues/test_rebuilds.py`.
