# A pause or a stop of a starting branch named no tick

**Found by** a model that checked clients' records against the promises.

**How it showed.** They got `{"tick": null}`, though the run rests on its snapshot's tick.

**Cause.** The tick came from the schedule, which is empty until the first generation.

**Fix.** No order names a tick before the one that the run has branched from.

**Test.** `test_a_branch_that_has_yet_to_start_rests_on_the_tick_of_its_snapshot`.
