# A new run began although a store showed that there had been one

**How it showed.** An etcd of the operator's own lost everything. Three stores that held nothing started first, and were listed in a new log. The stores with the run's data came next, and were
left out as strangers. The run began again from tick 0, and a gateway answered from it after tick 6. Nothing on the stores was deleted. Found by a sweep of the simulator (seed 701889 at 2abd1d4).

**Cause.** Strangers put the log in doubt only if they were as many as the stores in it.

**Fix.** Until a run has begun, one is enough. If none is heard by then, nothing shows that there was a run, which [is admitted](../../docs/guarantees.md#what-is-not-promised).

**Test.** Transcript 154.

**Cost.** A new run does not begin while a store with another run's data is up. The status names it. Stop it, or give it an empty folder.
