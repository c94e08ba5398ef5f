# A message's advice spoilt the user's netCDF

Found by a model that tested users' files. A file with no grid mapping, as ERA5's, was refused. The advised
`gdal_edit.py` destroyed its georeference.

**Cause.** Axes in degrees were not taken for a coordinate system.

**Fix.** They are WGS 84. No message advises editing a file in place, and a geotransform with no inverse is refused.

**Test.** `test_a_netcdf_is_read_as_the_cf_conventions_say`.
