# Smoke ignored the wind's height

**How it showed.** The same wind, given at 10 m, left 14% less smoke downwind. Found by a model that tested the forecasts.

**The cause.** The air drifted with the number that was given.

**The fix.** It drifts with the wind at 20 ft, as embers do.

**The test.** `test_the_same_wind_carries_smoke_alike_at_whatever_height_it_is_given`.
