# A machine that joined undid the end of a run

**Found by** a model that tested the operator's tools. Every `node` got SIGTERM, and `final` was written. While they lingered, a spot machine started. The run went on,
`final` was withdrawn, and the nodes exited with 0 and no word of it. 1e806276 does the same.

**Cause.** The leader held a cluster to be leaving only while every worker was. The other machines had been told that they might go, and did not look again.

**Fix.** A cluster that has begun to leave is leaving until enough stores stay.

A leader that took over in those seconds, after the newcomer had joined, did not know that the cluster was leaving. That was K125.
The log now has a `Parting`, and nobody is let go until it says so. A new leader keeps it if some store is leaving. Otherwise it is of the launch before.

**Tests.** Transcripts 394 and 640.

**Cost.** An end waits for one more write to etcd. A `Parting` needs storage version 15.
