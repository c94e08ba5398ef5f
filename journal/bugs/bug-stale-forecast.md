# A forecast that had run out was used

Found by a model that tested users' files. The last line of one that ended 23 hours before the start held for the whole
run.

**Cause.** The limit was a day, whatever the table's step.

**Fix.** A series may end before the start by six hours, or by one of its own steps.

**Test.** `test_a_forecast_that_has_run_out_is_refused`.
