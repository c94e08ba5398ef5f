# Documented forms were read on one route only

Found by a model that tested an analyst's day. These were refused: more `--ticks` for a copy in `reference`, `from` beside a table, a point of the compass in steady weather, and a `datetime` in a what-if from Python.

**Cause.** Each was read by one caller, and not by a shared function.

**Fix.** `given_ticks`, `first_needed_s`, `number_named` and Python's `plain` serve every route. A table's stray bytes, and a GeoDataFrame's system, now survive the way too.

**Cost.** None.

**Test.** `test_every_route.py` and `test_a_copy_is_given_more_ticks_by_every_command`.
