# A machine that joined undid the end of a run

**Found by** a model that tested the operator's tools. Every `node` got SIGTERM, and `final` was written. While they lingered, a spot machine started. The run went on,
`final` was withdrawn, and the nodes exited with 0 and no word of it. 1e806276 does the same.

**Cause.** The leader held a cluster to be leaving only while every worker was. The other machines had been told that they might go, and did not look again.

**Fix.** A cluster that has begun to leave is leaving until enough stores stay.

**Test.** Transcript 394.

**Cost.** None. Without those stores the run could not have gone on.

**What is left.** A leader that takes over in those seconds, after the newcomer has joined, does not know that the cluster was leaving.
