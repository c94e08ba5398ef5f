# A gateway's old alarm ended a sound run for good

**Found by** a model that checked clients' records against the promises.

**How it showed.** Replicas differed while a gateway could not send. The rest restarted, and went on rightly. The gateway then delivered its alarm, which doubted the saved tick, so no restart resumed the run.

**Cause.** The alarm did not say which generation it was about.

**Fix.** It does, and casts no doubt if the present generation began at or before its first tick. It still halts the run until that gateway has restarted too. After two restarts the leader cannot tell, and keeps the doubt.

**Test.** `Stall.AnAlarmOfAnEarlierGenerationDoubtsNoTickThatWasComputedSince`, and `ADifferenceOutlivesARollbackButDoubtsNoTickThatIsComputedAnew` for a gateway that reads the old reports only as it thaws.

## A gateway that thaws after the rollback

A model that read the fix saw another way. A gateway publishes a wrong tick, freezes, and finds the log's other record only in the next generation. Its alarm then doubted the saved tick.

Dating the alarm by the published record would be unsound: two results differ, and the later may be the wrong one. So the gateway casts no doubt only if it has seen in the log that two replicas of every shard
computed that tick and the one before. If it has caught up from an image it cannot tell, and the doubt stays. The tests are those of `ThawedGateway`.
