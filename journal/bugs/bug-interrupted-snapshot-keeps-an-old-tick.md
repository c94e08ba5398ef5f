# A snapshot that was run again was of an older tick

**Found by** a model that tested the operator's tools.

**How it showed.** After `save`, `snapshot` into the folder of an interrupted attempt exited 0 with that attempt's tick.

**Cause.** It went on with the unfinished tick for as long as a gateway had it.

**Fix.** Without `--tick` a snapshot is always of the saved tick. The cost is that a live run's chunks are copied anew, unless `--tick` names the unfinished one.

**Test.** The test of an interrupted snapshot in `test_snapshots.py`.
