# Sound weather was refused by its name

Found by a model that tested users' files. `wind_v2.tif` was taken for a component, KNMI's `fg` for gusts, and `SW_IN` for rain in inches.

**Cause.** Single words were matched without their surroundings.

**Fix.** Those forms are known now, and so are gridMET's names. This remains a list, which other names may miss.

**Tests.** `test_a_netcdf_is_read_as_the_cf_conventions_say`, `test_not_all_that_ends_with_in_is_rain`.
