# A trial took the old alarm for a new one while etcd was slow to start

**Found by** CI, on a crowded host.

**How it showed.** `test_replicas_that_differ_halt_the_run_and_leave_no_trace` found an alarm in 19 statuses after its restart.

**Cause.** The test was wrong. The alarm stands in the log until the next generation's entry, and the test allowed for that only in the state `starting`. etcd took no write for 8 s, so the state was rightly `halted`.

**Fix.** It also allows for a start that lacks etcd or a leader. The alarm and the generation must still be the old ones, and no tick may be known.

**Test.** The same.
