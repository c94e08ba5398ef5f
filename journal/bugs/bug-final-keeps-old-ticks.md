# `final` kept the old `ticks` of a run that was made longer at rest

**Found by** a model that tested the stores.

**How it showed.** A paused run was resumed with more `ticks`, and stopped. A run from its `final` finished at the old end.

**Cause.** [A snapshot's name](bug-final-reuses-an-older-snapshot.md) left out the one thing in a scenario that may change, so the older folder was linked again.

**Fix.** The name's hash covers `ticks`.

**Test.** `test_the_final_snapshot_has_ticks_that_were_raised_at_rest`.
