# A paused run that was forced could not start from its snapshot

**Found by** a model that tested the operator's tools.

**How it showed.** `--from` said that this build computes the tick differently.

**Cause.** It ignored a build that was approved, but had computed no tick.

**Fix.** A force that the snapshot lists for this build counts.

**Test.** `test_a_paused_run_that_was_forced_goes_on_from_its_snapshot`.
