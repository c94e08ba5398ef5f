# An input whose memo could not fit was accepted

**Found by** a model that checked clients' records, with a model of its own.

**How it showed.** An input lit one tile, which kept 40 MB. Workers of 96 MiB accepted it, and the run halted at its tick.

**Cause.** Vetting weighed every tile as a whole one with no memo, though its trial had stepped the tile.

**Fix.** What the trial's tiles hold beyond that counts too, and their mean must fit in one worker.

**What is left.** A memo that grows later is not foreseen. If one tile outgrows a worker, the run asks for more workers and keeps rolling back, when only more `--worker-memory` helps.

**Test.** `Vetting.AMemoMustFitInTheFreeRoomAndInOneWorker`.

**Expected failure.** `KnownIssue.ATileThatOutgrowsAWorkerAsksForLargerWorkers`: after twelve rollbacks, the run asks for seven workers for its one tile.
