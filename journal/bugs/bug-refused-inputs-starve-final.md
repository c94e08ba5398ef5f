# A feed of inputs kept a finished run from ending

**Found by** a model that tested the fixes to endings.

**How it showed.** A client went on sending inputs after the last tick. The snapshot was written 25 times in 30 s, and there was no `final` and no exit.

**Cause.** The writer began again whenever the run differed from its snapshot, and each refusal is logged.

**Fix.** Refusals that come after the end are left out of that comparison.

**Test.** `test_a_feed_of_inputs_that_outlasts_the_run_does_not_keep_it_from_ending`. **Cost.** A branch may accept a key that its run refused only after its end.
