# A station's new table forgot the rain

Found by a model that tested an analyst's day. The very readings that the run had already, sent again from now on, dried the fuel at once.

**Cause.** Each file began at its own equilibrium.

**Fix.** It goes on from the run's moistures. See [one reader on every route](../one-reader-on-every-route.md).

**Cost.** New runs have edition 2. A program that posts such a table to an older run must add `"edition": 2`.

**Test.** `test_a_stations_new_table_goes_on_from_the_runs_fuel`, and `test_a_run_of_the_first_edition_reads_its_logged_tables_as_it_did`.
