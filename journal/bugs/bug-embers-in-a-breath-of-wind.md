# A breath of wind threw embers 100 m

**How it showed.** A wind of 0.01 m/s burnt 3.2 times as much as a calm. Found by a model that tested the forecasts.

**The cause.** The flight across the wind did not depend on the wind.

**The fix.** Below 1 m/s it shrinks as the flight downwind does. Stronger winds are as they were fitted.

**The test.** `test_a_breath_of_wind_spreads_embers_little_further_than_a_calm`.
