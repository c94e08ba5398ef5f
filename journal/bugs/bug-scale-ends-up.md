# A scale that could not be done ended the whole run

**How it showed.** With too few descriptors, `tickgrid scale` exited 0, and then `up` exited with all its processes. Found by the review of b246a04.

**Cause.** `up` removed the request before it acted, and caught no exception.

**Fix.** `up` refuses more workers than it has descriptors for, and survives any other failure. `scale` waits until `up` has
acted, and exits 1 with the reason.

**Test.** `tests/cluster/test_shortages.py`.

**Cost.** None that was seen.
