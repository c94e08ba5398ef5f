# `final` reused a snapshot with an old pause and fewer refusals

**Found by** a model that tested the operator's tools.

**How it showed.** After a move, a refused key got 200, and a cancelled pause was back.

**Cause.** A snapshot's name had only its run, tick and number of inputs.

**Fix.** The name has a hash of the pause, the refusals and the builds too.

**Test.** `test_the_final_snapshot_has_no_pause_that_a_stop_has_cancelled`.
