# Replay across a forced upgrade

**Found by** a model that tested the operator's tools. After a forced upgrade, `snapshot --stores --tick` gives a tick that the run never had, and `verify` calls it sound.

**Cause.** `TickReader::replay` asks only whether this build computed the last tick of the replay.

**Open.** No fix has been tried, and no test shows it.
