# A long run leaves no final snapshot

**Found by** a model that tested runs at their limits.

**How it shows.** After 1.2 million ticks, 14 nodes with `--grace 5` got SIGTERM. Those that did not write the snapshot said that no machine was writing it, and exited with 3. There was no `final`.
The default grace would last for five to eight days of ticks.

**Cause.** Every snapshot fetches all tick records from 0 into one string. `SnapshotSeries::write_final` sees progress only in the draft's folder of chunks, which stands still meanwhile.

**Fix.** The writers [copy the records while the run goes on](../records-ahead-of-the-end.md), and the last snapshot renames that file. A writer also shows that it lives, so the others wait for it whatever it is doing.

**Cost.** One more copy of the records in the folder of snapshots, about 300 bytes a tick. Each writer asks a gateway for the status every second. No format of a snapshot has changed.

**Tests.** `tests/cluster/test_old_runs.py` and `kept_records_test.cpp`. It was K104.
