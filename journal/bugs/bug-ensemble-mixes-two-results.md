# An ensemble left a folder with the files of two results

**Found by** a model that tested the clients and users' own models.

**How it showed.** An ensemble replaced an export's perimeters and left its rasters, and the reverse. An ensemble that
was killed left new rasters beside an old `members.csv`.

**Cause.** The writer knew only of its own names, and `members.csv` was written afterwards, outside the drafts and the
lock.

**Fix.** The table is one of the drafts. Each command refuses a folder that has the other's rasters, before its work and
again under the lock. Deleting them instead would lose a result that may not be repeatable.

**Test.** `test_an_export_and_an_ensemble_refuse_each_others_folder` and
`test_an_ensemble_that_is_killed_leaves_no_table_of_earlier_members`.
