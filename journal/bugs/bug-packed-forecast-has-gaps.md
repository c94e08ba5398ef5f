# A packed forecast had false gaps

Found by a model that tested users' files. A netCDF whose greatest stored value is 32767 had "no values".

**Cause.** That number was always taken for nodata.

**Fix.** A band with a scale and a nodata value of its own has no other.

**Test.** `test_a_netcdf_is_read_as_the_cf_conventions_say`.
