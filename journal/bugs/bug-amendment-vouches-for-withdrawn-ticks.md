# An amendment vouched for ticks that an alarm had withdrawn

**Found by** a model that tested the operator's tools.

**How it showed.** A run was amended after an alarm, at a later tick than the first withdrawn one. `first_changed_tick` told clients to keep the wrong ticks between, and the new run's `builds` did not name the withdrawal.

**Cause.** That tick came from the inputs alone, and a new run inherits only the builds up to its checkpoint.

**Fix.** It is now no later than any withdrawal that the new run does not inherit.

**Test.** `test_an_amendment_vouches_for_no_tick_that_an_alarm_has_withdrawn`.
