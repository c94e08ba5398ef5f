# Plausible values were taken for a unit

Found by a model that tried the product as an analyst, and listed as a known issue. A plane in feet, a band `CH` in
feet, densities in pounds and crowns' bases in whole metres passed for LANDFIRE's units. A model that tested users'
files added bases in metres under LANDFIRE's name: 627 cells for 186.

**Cause.** Guesses that were kept so that earlier test files would import.

**Fix.** They are deleted. Crowns need a stated unit, or LANDFIRE's name and whole values. Two signs in the values
remain: elevations that agree with a layer of slopes, and trees that are all in three or more of LANDFIRE's classes. A
run that has begun keeps its own import, so the second try with the usual units is gone too.

**Test.** `test_plausible_values_prove_no_unit`, `test_landfires_name_gives_no_unit_to_values_that_were_converted`,
`test_a_run_whose_files_are_now_refused_goes_on_from_its_copy`.
