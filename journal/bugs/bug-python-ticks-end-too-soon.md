# Python's `ticks()` ended in silence at too low a `--ticks`

**Found by** a model that checked clients' records against the promises.

**How it showed.** A cluster was restarted with fewer ticks than it had published, and halted. `ticks()` returned as if the run had finished.

**Cause.** It believed `last_tick`, which is only the leader's option.

**Fix.** While the status has `ticks_needed`, the last tick is unknown. `ticks()` raises `Unavailable` with the reason.

**Test.** `test_ticks_do_not_end_where_a_launch_with_too_few_would`.
