# `final` outlived an acknowledged input

**Found by** a model that tested the operator's tools.

**How it showed.** For about 2 s after a resume or a restart, the run took inputs while `final` was there. After a power cut then, a job on other nodes started without them.

**Cause.** Only the supervisors removed it, at their next poll.

**Fix.** A gateway removes it before it acknowledges an input or a resume, and the writer sets it again at the next end. A `node` that was waiting for the link stops once it hears that the run has gone on. With `--snapshots`, that costs an input about 1 ms. [A later fix](bug-final-set-after-an-input.md) covers a folder that hangs.

**Test.** `test_final_is_gone_before_an_input_is_acknowledged_and_is_back_at_the_next_end`.

**It removed a true `final` too**, as a model that tested the run's end found. A finished run is `undecided` once its stores have exited, which the gateway took for going on, so the retry of an input removed the link for good.
In that state it now removes only a link that lacks an input. The test is `test_a_retry_leaves_the_final_snapshot_of_a_finished_run_whose_stores_have_gone`.
