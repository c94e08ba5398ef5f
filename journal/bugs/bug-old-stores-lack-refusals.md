# A rescue from an earlier release's stores lacked the refusals in silence

**Found by** a model that read the fixes to amending.

**How it showed.** `snapshot --stores` of folders that 3dd28d8b had left said `complete`. In its branch, the retry of an input that an amendment had taken back was applied.

**Cause.** Those stores never had the refusals or the pause, and their witness reads like that of a run with none.

**Fix.** If the witness lacks those members and another build computes the run, they are read from the etcd in the folder of its `up`. Without that, it is a gap: the snapshot is written, and the command exits 1. The refusals are not on the stores' disks, so no rescue from those alone can have them.

**Cost.** A snapshot with that gap needs `--accept-incomplete`, even if the run refused nothing.

**Test.** `test_a_rescue_from_stores_that_kept_no_refusals_asks_etcd_or_says_so`.
