# Replay across a forced upgrade

**Found by** a model that tested the operator's tools. After a forced upgrade, `snapshot --stores --tick` gives a tick that the run never had, and `verify` calls it sound.

**Cause.** `TickReader::replay` asks only whether this build computed the last tick of the replay.

**Fix.** With no record, this build must have computed every tick of the replay.

**Test.** `test_no_replay_from_the_stores_crosses_a_forced_upgrade`.
