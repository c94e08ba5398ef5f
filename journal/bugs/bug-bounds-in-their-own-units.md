# A mean whose bounds had units of their own blew a period late

**Found by** a model that read the fixes to the weather.

**How it showed.** xarray counts `time_bnds` from their own first value when no encoding is set. The fire then overlapped the right one by 0.09, with no word.

**Cause.** The bounds were dated by the time's units, and always read as (time, 2).

**Fix.** Each bound is dated by its own units and calendar, if it has them, and its axes are read by their names.

**Cost.** None.

**Test.** Two forms of `test_what_a_raster_says_of_its_place_and_time_is_read`, in `test_weather_messages.py`.
