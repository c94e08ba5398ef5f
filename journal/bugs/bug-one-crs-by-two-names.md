# A GeoJSON that named one coordinate system twice was refused

A lead of a model that tested the wildfire. A file with both `EPSG:4326` and `CRS84` was told to keep one.

**Cause.** The names were compared as text.

**Fix.** GDAL compares the systems, apart from the order of their axes, which GeoJSON fixes.

**Test.** `test_two_names_of_one_crs_agree`.
