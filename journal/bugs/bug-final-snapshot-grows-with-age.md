# A long run leaves no final snapshot (open)

**Found by** a model that tested runs at their limits.

**How it shows.** After 1.2 million ticks, 14 nodes with `--grace 5` got SIGTERM. Those that did not write the snapshot said that no machine was writing it, and exited with 3. There was no `final`.
The default grace would last for five to eight days of ticks.

**Cause.** Every snapshot fetches all tick records from 0 into one string. `SnapshotSeries::write_final` sees progress only in the draft's folder of chunks, which stands still meanwhile.

**An untried fix.** Keep the records as one file for each archive, and link those that the last snapshot has. Let the writer show that it lives.

**Test.** `test_a_snapshot_does_not_copy_the_records_that_the_last_one_has` in `tests/known_issues/test_growth.py`. It shows the growth, since the loss takes minutes.
