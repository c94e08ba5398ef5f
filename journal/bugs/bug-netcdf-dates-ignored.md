# A netCDF's dates were ignored

Found by a model that tested users' files. With THREDDS's `Hour since`, the import asked for `band_s`, and burnt 21
cells for 658. An axis of reference times dated the bands.

**Cause.** A unit that one pattern did not match counted as no unit.

**Fix.** Each label is absent, understood, or refused with a quotation. Units of time are read as UDUNITS spells them,
and all that a band says of its time must agree.

**Test.** `test_a_netcdf_is_read_as_the_cf_conventions_say`, `test_a_label_that_is_not_understood_is_quoted`.
