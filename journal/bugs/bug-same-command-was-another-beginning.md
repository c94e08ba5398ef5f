# The same command was taken for another beginning

**Found by** a model that read the fixes to amending.

**How it showed.** Two commands did not resume their own runs: `up --from AMENDED --force-upgrade`, and a what-if that 3dd28d8b had begun with `--weather TABLE`.

**Cause.** A resume compares the plan that it would make with the stored one. Two things in it depend on the build, not on the command: `first_changed_tick`, which a forced first launch lowers, and the `edition` that a table now names.

**Fix.** `identity_of` leaves both out.

**Cost.** A resume does not notice that `edition` was added to a line of `--inputs`. An old what-if whose run had later forecasts is still refused, since `--weather` now keeps those; the refusal says to leave the options out.

**Test.** `test_an_amended_snapshot_that_was_forced_on_another_build_is_resumed` and `test_a_what_if_whose_table_was_logged_without_an_edition_is_resumed`.
