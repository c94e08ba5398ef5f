# An old lapse was told as the weather's end

Found by a model that tested an analyst's day. After one late update, every forecast asked for more weather.

**Cause.** The warning used the first lapse ever.

**Fix.** A model reports its latest lapse too. The forecast warns of each that it spans, and tells of an earlier one as past.

**Cost.** None.

**Test.** `test_a_forecast_tells_a_lapse_that_is_over_from_one_that_is_to_come`.
