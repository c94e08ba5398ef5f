# Winds from wgrib2 were read as at 20 ft

Found by a model that tested users' files. Those at 10 m burnt 777 cells for 589.

**Cause.** The attribute `level`, a bare number as `height`, pressures in words, and three names of columns were not read.

**Fix.** They are signs of the height like the others.

**Tests.** The refusals in `test_weather_rasters.py`, and `test_a_level_or_a_height_of_measurement_is_the_winds`.
