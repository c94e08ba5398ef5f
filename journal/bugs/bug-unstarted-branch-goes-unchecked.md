# A branch that an older `init` set up went on unchecked

**Found by** a model that tested the operator's tools.

**How it showed.** The program was replaced between `init --from` of 1e806276 and the first start. Another model computed on, and the status called it the first build.

**Cause.** That beginning names no build, and a log without one takes the leader's.

**Fix.** Such a checkpoint is of the build `unknown`, so the run waits for its upgrade.

**Test.** `BeginningFolder.ACheckpointWithoutItsBuildIsOfAnUnknownOne`.
