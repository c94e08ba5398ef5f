# The index of another GRIB was trusted

Found by a model that tested an analyst's day. A cut of the winds, beside the whole file's `.idx`, was refused as having none, or lost its later hours.

**Cause.** GDAL reads the index in place of the file's own list.

**Fix.** Rasters are opened with `USE_IDX=NO`. Under a `.vrt`, where that cannot be said, an index that does not fit is refused.
A stale `.aux.xml`, as a GIS leaves one, gave a new GRIB the times of the last of that name. A GRIB is now opened without that too, unless it is under a `.vrt`.

**Cost.** None that was measured.

**Test.** `test_weather_messages.py`.
