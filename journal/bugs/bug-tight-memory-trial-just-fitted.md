# The fire of the trial with a tight memory limit just fitted

**Found by** CI.

**How it showed.** `test_threaded_workers_keep_to_a_tight_memory_limit[in_defaults]` waited in vain for the run to ask for workers.

**Cause.** The test was wrong. At its peak the fire filled the workers almost exactly, so the run halted only if the forecast overshot. Of eight runs on a busy
host, six halted within a tick of the peak, and two rightly went through.

**Fix.** The limit is 72 MiB, not 80, which leaves three quarters of the room for tiles. The fire, the kill and the bounds are the same.

**Test.** The same.
