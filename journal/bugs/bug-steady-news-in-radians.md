# Steady new weather in radians blew from the north

Found by a model that tested an analyst's day.

**Cause.** Its numbers were copied into a band, past the scenario's checks.

**Fix.** They go through `read_table`. Bands that a program posts are checked for radians too.

**Cost.** None.

**Test.** `test_weather_is_read_alike_on_every_route` and `test_bands_in_radians_are_refused`.
