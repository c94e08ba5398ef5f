# A netCDF that was cut short a little was read with zeros

Found by a model that tried the product as an analyst, and listed as a known issue. The zeros did not burn.

**Cause.** Its length was compared with that of its pixels alone.

**Fix.** The header gives the end of its last variable.

**Test.** `test_a_netcdf_that_lacks_its_last_bytes_is_refused`.
