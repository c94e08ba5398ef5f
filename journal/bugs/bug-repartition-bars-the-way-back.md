# A repartition before the upgrade bars the way back (open)

**Found by** a model that tested the operator's tools.

**How it shows.** A run of d4218dbd awaited its upgrade, and `/v1/repartition` got 200. The check then failed and advised going back, but the old build could not read the log.

**Cause.** `IntentKeeper::propose` logs the repartition's entry, which needs storage version 12, whatever the run's own build can read.

**An untried fix.** While a run awaits its upgrade, have the log refuse any entry that its build cannot read, in one place.

**Test.** `test_a_run_that_awaits_its_upgrade_takes_no_repartition` in `tests/known_issues/test_needless_halts.py`.
