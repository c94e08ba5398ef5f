# Winds' names and heights were misread

Found by a model that tested the wildfire. `V2` passed for a speed and `ws_2024` for a height. A raster's `height_units` and a table's `level` of `10 m` were ignored.

**Cause.** The patterns of [an earlier fix](bug-wind-levels-ignored.md) were too wide for names, and too narrow for heights.

**Fix.** A version must follow a name. A bare number over 1000 is no height. Both units are read.

**Tests.** `test_a_year_is_no_height_and_a_component_no_version`, `test_a_label_that_is_not_understood_is_quoted`, `test_a_level_or_a_height_of_measurement_is_the_winds`.
