# A half-joined learner kept etcd from being founded again

**How it showed.** One member of three was rejoining when the power failed, and a second lost its disk. `--refound-etcd` did nothing, and the run waited for ever.
Found by a tester of the fixes to etcd's members.

**Cause.** The learner's log counted as a survivor. Two survivors of three should make a quorum, but a learner has no vote.

**Fix.** A member that is joining counts only if its log is longer than the best survivor's, since it may then have just been given its vote.

**Test.** `EtcdStanding.AHalfJoinedLearnerIsNoSurvivorUnlessItHasMore`. **Cost.** None.

**A learner with the longer log** still blocked it. The survivor cannot tell whether that one has just been given its vote, and has helped to acknowledge its last entries.
It no longer needs to know. The best of the voters adds those entries to its own log, as Raft's leader would, and then founds etcd again. The stores must confirm the result, as ever.
`test_learner_refounding.py` waited for ever without this. `EtcdStanding.OnlyTheBestSurvivorTakesOverTheLastEntriesOfALearner` has the rule.

Entries that the learner knows to be committed are not taken over. With three members, a sound survivor lacks one only if the learner had its vote, and then the two make a quorum.
With five, or if the survivor's disk is old too, the operator may still have to move the learner's `etcd` folder away, and the stores then say whether anything was lost.
