# A rescue from an earlier release's stores lacked the refusals in silence

**Found by** a model that read the fixes to amending.

**How it showed.** `snapshot --stores` of folders that 3dd28d8b had left said `complete`. In its branch, the retry of an input that an amendment had taken back was applied.

**Cause.** Those stores never had the refusals or the pause, and their witness reads like that of a run with none.

**Fix.** A witness without those members, of a run that another build computes, is a gap. The snapshot is written, the command exits 1, and it names the ways that read etcd. The refusals themselves are not on those disks, so no rescue can have them.

**Cost.** Such a snapshot needs `--accept-incomplete`, even if the run refused nothing.

**Test.** `test_a_rescue_from_stores_that_kept_no_refusals_says_so`.
