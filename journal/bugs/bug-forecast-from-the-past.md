# A forecast counted its hours from a past tick

**How it showed.** While a run caught up with the clock, a town that had burnt got odds of 0. An amendment's snapshot, an amended run that was down, and a run that had just crashed did the same.
Found by models that tested an analyst's day and the forecasts, and by the outside audit.

**Cause.** The forecast took the newest tick that its source had, and waited only for a live amended run.

**Fix.** `RunSource::present()` gives the last tick that anybody may have seen, or that is due by the clock, and the forecast computes up to that itself. The wait is gone.
A gateway gives it as `present_tick`. `ensemble` refuses an amendment's snapshot. A forecast prints its dates.

**Test.** `test_a_forecast_counts_from_now_though_the_run_is_behind`, `test_an_amendments_snapshot_is_forecast_*`, `test_a_run_that_was_killed_is_forecast_*`, and `overview_test.cpp`.

**Cost.** A forecast repeats the catching up, in its own process. After a crash it may start a few ticks later than any that was shown.

**What is left.** A folder or a snapshot does not say that its run followed the clock. Its forecast counts from where the run ended, as its dates show.
