# A forced upgrade left `first_changed_tick` as it was

**Found by** a model that read [the amendments' inheritance](../inheritance.md). It was K140.

**How it showed.** An amended run had yet to catch up when another model was forced on it. Its status still said that the ticks before the amendment were the old run's, so a client kept those that the new model had replaced.

**Cause.** Only a start from an amended snapshot lowered the mark.

**Fix.** The log lowers it to the first tick of any build that is forced on an amended run. Nothing new is stored.

**Test.** `test_a_forced_upgrade_lowers_the_first_changed_tick`.
