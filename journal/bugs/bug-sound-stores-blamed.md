# Sound stores were blamed after a crash

**Found by** an audit. After a crash of everything during a checkpoint, the status blamed the stores until the next save.

**Cause.** The inherited order names the stores' old addresses, so it is abandoned, and that blame outlived its generation.

**Fix.** A new generation clears it, as it does the blame of writers.

**Test.** `test_a_crash_during_a_checkpoint_is_not_blamed_on_the_stores`.
