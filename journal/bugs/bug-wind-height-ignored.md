# Winds at 10 m were taken for those at 20 ft

Found by a model that tested users' files. A netCDF with a height coordinate burnt 658 cells for 501. A station's
`Height` was not read either.

**Cause.** Only one label of GRIB was looked at.

**Fix.** Every sign of a height is collected. A raster's winds at 10 m are reduced. Any other height, and a table's,
must agree with `wind_height`, since a table may be a logged input whose meaning must not change.

**Test.** `test_winds_at_ten_metres_are_reduced`, `test_windninjas_station_is_read_at_its_own_height`.
