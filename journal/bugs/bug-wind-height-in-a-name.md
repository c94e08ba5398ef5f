# Wind height in a name

**Found by** a model that tested the wildfire's readers. A netCDF wind named like `10m_wind_speed`, or a GeoTIFF copy of one, is taken for a wind at 20 ft.

**Cause.** The pattern for names had to match the whole name.

**Fix.** A variable's name and a GRIB's element are read for a height as the other labels are.

**Test.** `test_a_height_in_a_name_counts_in_a_copy_too`.
