# A branch mistook which inputs were pending

Two models that tested amending and the clients found it. An amended what-if bound a live input a thousand ticks ahead. A moved run bound newer weather before older, which then replaced it.

**Cause.** An amended run took every inherited input with a key for a pending one, and any other branch took none.

**Fix.** `Origin` has the tick of the last input that the old run had bound live. A snapshot that goes back in time has none.

**Cost.** A branch from a run's present binds no live input before that run's last.

**Tests.** `test_the_real_runs_later_inputs_hold_no_input_of_an_amended_what_if_back`, `test_a_moved_run_binds_no_input_before_one_that_is_pending`.
