# The drop of an earlier release's table could not be undone

**Found by** a model that read the fixes to the weather.

**How it showed.** On a run that 3dd28d8b began, adding a dropped table's line again was refused until it had `"edition": 2`, which reads it otherwise.

**Cause.** The line was judged as a new input, though the run had had it.

**Fix.** Weather that returns to the place from which it was dropped counts as the run's own. Other lines keep their trial, since they can start fires.

**Cost.** Such a line is not weighed against the workers' memory again. It has 64 KiB at most.

**Test.** `test_the_drop_of_a_table_of_the_first_edition_can_be_undone`.
