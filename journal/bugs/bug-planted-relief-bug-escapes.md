# A planted bug escaped its scenario

**Found by** CI.

**How it showed.** `relief-shrinks-with-overload` was not caught by `BusyCluster.NoWorkerRunsAwayWhileFiresSpreadFast`.

**Cause.** The scenario shows it with four of the first six seeds, and the first is no longer among them. The sound build passes with all six.

**Fix.** The scenario runs the second seed as well. It still depends on its seeds.

**Test.** The planted bug.
