# A netCDF's calendar was ignored

Found by a model that tested users' files. With `noleap` the weather came a day early: 21 cells for 658.

**Cause.** Every calendar was taken for the proleptic Gregorian.

**Fix.** Years of 365 days, and the standard calendar's Julian part, are counted. Any other calendar is refused.

**Test.** `test_a_netcdf_is_read_as_the_cf_conventions_say`, `test_a_label_that_is_not_understood_is_quoted`.
