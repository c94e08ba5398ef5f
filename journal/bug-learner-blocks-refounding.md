# A half-joined learner kept etcd from being founded again

**How it showed.** One member of three was rejoining when the power failed, and a second lost its disk. `--refound-etcd` did nothing, and the run waited for ever.
Found by a tester of the fixes to etcd's members.

**Cause.** The learner's log counted as a survivor. Two survivors of three should make a quorum, but a learner has no vote.

**Fix.** A member that is joining counts only if its log is longer than the best survivor's, since it may then have just been given its vote.

**Test.** `EtcdStanding.AHalfJoinedLearnerIsNoSurvivorUnlessItHasMore`. **Cost.** None.

**What is left.** A learner with the longer log still blocks it, until the operator moves its `etcd` folder away.
