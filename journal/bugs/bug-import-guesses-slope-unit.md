# The import guessed the unit of slopes

**How it showed.** Slopes in degrees were taken for percent if the elevations were 40 to 50% too flat everywhere, as smoothed ones can be. Slopes of 60% were taken
for 60 degrees if the elevations were in feet and did not say so. Found by the review of b246a04.

**The cause.** A unit was believed if it fitted the elevations, even where another reading fitted as well.

**The fix.** A fit alone never proves percent: that takes the file's header or name, or a value over 90. Degrees must fit better than percent over feet does.
Otherwise the import is refused until `slope_unit` is set.

**The tests.** `test_elevations_that_are_too_flat_everywhere_do_not_make_degrees_percent` and `test_elevations_in_feet_do_not_make_percent_degrees`, in
`tests/cluster/test_awkward_rasters.py`.

**The cost.** A file of gentle slopes in percent that says so nowhere now needs `slope_unit`. One such file in `test_landscapes.py` was given it.
