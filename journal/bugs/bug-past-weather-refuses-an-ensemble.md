# Past weather barred an ensemble

**How it showed.** A live gale that was over before a snapshot made `ensemble --from` refuse it. Found by a model that tested the forecasts.

**The cause.** Each input was offered anew to each member, which cannot know that a later one replaces it. A live forecast was also vetted for lines that were past.

**The fix.** A member takes the past inputs as accepted, and then checks the weather that holds from its first tick on. A forecast's past lines are dropped first.

**The tests.** `test_a_gale_bars_an_ensemble_only_while_it_blows` and `AForecastIsNotRefusedForLinesThatArePast`.
