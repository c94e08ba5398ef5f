# An inch mark swallowed ignitions

Found by a model that tested users' files. The rows below `24" snag` were lost: 359 cells for 1,077. A file with no
features lit nothing, in silence.

**Cause.** GDAL reads on to the next quotation mark, and nothing counted the shapes.

**Fix.** The lines that have a shape are counted against those read. A file that lights nothing is refused.

**Test.** `test_an_inch_mark_swallows_no_ignitions`, `test_a_file_that_lights_nothing_is_refused`.
