# `/readyz` said 503 while windows were answered

**How it showed.** In a record of a storm on three machines, 15 windows succeeded while the probes on both sides of them got 503, for about 1.5 s after a store had gone.

**Cause.** Readiness went by the run's phase. A run that lacks stores or etcd is called halted at once, but ticks on to its horizon, and its owners answer all the while.
The state cannot tell that from a halt in which a worker is dead too, since the first reason hides the second.

**Fix.** If the state does not say yes, the gateway tries: it asks every shard for one sample, and waits 250 ms. One more clause for each kind of halt was the other option, and that had been done twice already.

**Cost.** A 503 may take 250 ms. A running cluster gets no such query.

**Test.** `test_a_halted_run_that_has_yet_to_come_to_rest_is_ready`.

**What is meant so.** While one owner is silent, `/readyz` says 503, though windows elsewhere succeed. A gateway finds such an owner only when a client's window has failed.
