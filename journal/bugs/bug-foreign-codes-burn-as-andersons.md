# Other fuel codes burnt as Anderson's

Found by a model that tested users' files. An `.lcp` that needs a conversion file did so, a raster whose legend calls 1
TL3, and any country's codes from 1 to 13 but Canada's.

**Cause.** The header and the legend were not read, and the place only for Canada.

**Fix.** Each is refused unless `fuel_codes` is set. Outside the United States, a name such as FBFM13 will do too.

**Test.** `test_codes_that_their_file_calls_something_else_are_refused`,
`test_another_countrys_codes_do_not_burn_as_andersons`.
