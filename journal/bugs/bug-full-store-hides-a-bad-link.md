# A full store hid a worker's bad link, and nothing was saved

**How it showed.** One store's disk was full, and one worker could not reach one of the other two. Nothing was saved in 100 s, and the worker
was neither evicted nor named. Found by the review of b246a04.

**Cause.** The full store kept answering that it had failed, and the worker took any answer for a sign that its upload was not stuck.

**Fix.** The answers of a store that has failed do not count until it has synced a chunk again.

**Test.** `Blame.AWorkerIsEvictedIfOneStoreIsFullAndItCannotReachAnother` fails without the fix.

**Cost.** None that we know of.
