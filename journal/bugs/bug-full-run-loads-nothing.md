# A full run answered no query after a restart

**How it showed.** A run halted before an ignition that could not fit, and answered queries from its saved tick. Started again on the same workers, it gave 503 to each.

**Cause.** A generation began only if its first tick was expected to fit. One that only loads the saved tick existed, but only after an overflow, which a new leader has not seen.

**Fix.** If the next tick does not fit, a worker that held the saved tick is gone, no replay is owed, and the saved tick alone fits, a generation begins that only loads it.
That also covers a worker that is lost during the halt.

**Test.** `test_full_restart.py`.
