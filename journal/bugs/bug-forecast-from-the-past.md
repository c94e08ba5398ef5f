# A forecast counted its hours from a past tick

**How it showed.** While a run caught up with the clock, a town that had burnt got odds of 0. An amendment's snapshot, an amended run that was down, and a run that had just crashed did the same.
Found by models that tested an analyst's day and the forecasts, and by the outside audit.

**Cause.** The forecast took the newest tick that its source had, and waited only for a live amended run.

**Fix.** `RunSource::present()` gives the last tick that anybody may have seen, or that is due by the clock, and the forecast computes up to that itself. The wait is gone.
A gateway gives it as `present_tick`. `ensemble` refuses an amendment's snapshot. A forecast prints its dates.

**Test.** `test_a_forecast_counts_from_now_though_the_run_is_behind`, `test_an_amendments_snapshot_is_forecast_*`, `test_a_run_that_was_killed_is_forecast_*`, and `overview_test.cpp`.

**Cost.** A forecast repeats the catching up, in its own process. After a crash it may start a few ticks later than any that was shown.

**A run that is down.** A folder or a snapshot did not say that its run followed the clock, so its forecast counted from where the run had ended (K83).
The log now has a `FollowsClock`, and the stores' history and each excerpt repeat it. A folder's present is then the tick that is due by the forecaster's clock.

A snapshot cannot move on with the clock, or the parts of one ensemble would begin at different ticks, and would not merge. So one that is over ten minutes behind is refused, unless `--tick` says that its own tick is meant.
One that was taken with `--tick` has gone back on purpose, and is never refused. The tests are `test_a_forecast_counts_from_now_though_the_run_is_down` and `test_a_forecast_counts_from_a_recent_snapshot_*`.

**Cost of that.** Such a run's log and snapshots have storage version 15. A part that starts over ten minutes after its snapshot needs `--tick`.
