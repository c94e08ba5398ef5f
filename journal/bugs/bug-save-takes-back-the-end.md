# A save just after a stop left nodes up for good

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A client went on asking for saves after a `stop`. Some nodes exited, and the rest stayed up without etcd. There was no fault.

**Cause.** A save or a stop of a tick that is saved already has the stores read it again. Until they had, the leader's ending went back to `undecided`.
A `node` looks every 2 s, and one that looked only at such times outlasted its leader. A finished run and a cluster that was leaving had the same flaw.

**Fix.** An end that the leader has declared stands while such a request waits. The request is still answered only after the stores have read the tick, and damage that they find still takes the end back.

**Cost.** None.

**Test.** Transcript 642.
