# A half-joined learner kept etcd from being founded again

**How it showed.** One member of three was rejoining when the power failed, and a second lost its disk. `--refound-etcd` did nothing, and the run waited for ever.
Found by a tester of the fixes to etcd's members.

**Cause.** The learner's log counted as a survivor. Two survivors of three should make a quorum, but a learner has no vote.

**Fix.** A member that is joining counts only if its log is longer than the best survivor's, since it may then have just been given its vote.

**Test.** `EtcdStanding.AHalfJoinedLearnerIsNoSurvivorUnlessItHasMore`. **Cost.** None.

**A learner with the longer log** still blocked it. The survivor cannot tell whether that one has just been given its vote, and has helped to acknowledge its last entries.
It no longer needs to know. The best of the voters adds those entries to its own log, as Raft's leader would, and then founds etcd again. The stores must confirm the result, as ever.
`test_learner_refounding.py` waited for ever without this. `EtcdStanding.OnlyTheBestSurvivorTakesOverTheLastEntriesOfALearner` has the rule.

**A survivor with an old disk** was still blocked, since the learner offered only the entries that it did not know to be committed. It now offers all that follow the last one which the best survivor knows to be committed.
The same test has that case, and `EtcdRefounding.FiveAreFoundedAgainThoughOnlyALearnerHasTheLastCommittedEntries` has five members.
If the learner's log does not reach back so far, the operator must still move its `etcd` folder away, and the stores then say whether anything was lost.
