# A member of etcd from an earlier run could join while no other supervisor answered

**How it showed.** A `cluster/` folder was used again, and a disk of the earlier run was started at once, while the other members could be reached
and their supervisors could not. The members took it for one of their own. Found by a second reader of [an earlier fix](bug-foreign-data.md).

**Cause.** etcd derives the ids of a cluster and its members from their addresses and a token, and the token was the cluster's name. Only the
supervisors knew one run from the other.

**Fix.** Each supervisor draws a lot, keeps it in its folder, and tells it to the others. Founding already takes an answer from all of them, so the
token now includes the sum of their lots. etcd itself refuses every message from a member of another cluster. A lot outlives a crash, so founders that
start at different times agree. If one loses its disk just then, a member may be founded with another token, and it rejoins after about a minute, as one does whose
identity is not listed.

**Test.** `test_it_does_not_join_while_no_supervisor_can_be_asked`.

**Cost.** A member's folder has one more file, and the supervisors tell each other one more number.
