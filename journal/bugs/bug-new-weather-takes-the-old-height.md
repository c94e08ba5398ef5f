# New weather took the first file's wind height

Found by a model that tested an analyst's day. An English `.wxs` was read as at 10 m, and the fire was a quarter too small. A run that spelt out `"20ft"` refused every GRIB.

**Cause.** `wind_height` stood both for the scenario's file and for the run, and only producers at 10 m had a height.

**Fix.** New weather has its own height, from its labels, its producer or its own `wind_height`, and is converted to the run's. Midflame cannot be converted, and is refused.

**Cost.** A metric `.wxs`, and Synoptic's table on a run that is not at 20 ft, must give their `wind_height`.

**Test.** `test_a_new_tables_winds_are_brought_from_its_own_height_to_the_runs` and `test_new_rasters_are_brought_to_the_runs_height`.
