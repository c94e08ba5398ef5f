# A calm first row was dropped

Found by a model that tested users' files. `Aug 13 2024 9:30,Calm,N` was lost, so the start moved: 1,385 cells for 128.

**Cause.** A first row in which no value began with a digit was taken for the units.

**Fix.** One that has a time or a reading is refused. Reading it instead would have changed runs that have begun.

**Test.** `test_a_first_row_with_a_time_is_not_the_units`.
