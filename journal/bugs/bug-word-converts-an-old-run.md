# A refused upgrade locked the old build out of a run that had been founded again

**Found by** a model that tested the stores.

**How it showed.** The new build asked for `trust-log`, refused the upgrade, and said to go back. The old build then refused the run for its format.

**Cause.** [The era of the word](bug-refounded-log-goes-on.md) was written to the head at once, and needs storage version 11.

**Fix.** The leader keeps it in memory until the log has this build.

**Test.** `test_the_word_for_a_refounded_log_is_stored_only_with_the_upgrade`.

**Cost.** Until the upgrade, each start of such a run asks again.
