# A run resumed with too low a `--ticks` said that it had finished, and answered nothing

**How it showed.** Every query got 503, and a save hung. Found by the review of b246a04.

**Cause.** The run ended before a tick that a client may have seen, and answers never go back.

**Fix.** The leader halts, and names the least `--ticks` that will do. `up` exits with 2.

**Test.** `test_a_run_cannot_end_before_a_tick_that_it_has_published`.

**Cost.** A run that has crashed cannot end before its ceiling, which is a few seconds of ticks beyond the last one seen. The
status has a new field, `ticks_needed`.
