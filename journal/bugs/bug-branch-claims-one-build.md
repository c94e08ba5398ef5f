# A forced branch claimed one build

Found by a model that tested the operator's tools. The status of a branch that was forced from another build's snapshot
listed its own build as the first, from tick 0.

**Cause.** The beginning dropped the snapshot's builds.

**Fix.** The founding carries them, followed by the branch's build as verified or forced.

**Test.** `test_a_snapshot_exports_and_a_branch_goes_on_from_it`.
