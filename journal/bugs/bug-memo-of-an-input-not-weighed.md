# An input whose memo could not fit was accepted

**Found by** a model that checked clients' records, with a model of its own.

**How it showed.** An input lit one tile, which kept 40 MB. Workers of 96 MiB accepted it, and the run halted at its tick.

**Cause.** Vetting weighed every tile as a whole one with no memo, though its trial had stepped the tile.

**Fix.** What the trial's tiles hold beyond that counts too, and their mean must fit in one worker.

**A memo that grows later** is not foreseen. When one tile outgrew a worker, the run rolled back twelve times, and then asked for seven workers for its one tile, since it compared only sums.
Now a tick that has overflowed twice is not tried again while one tile is beyond every worker's capacity. The status names the tile and asks for more `--worker-memory`, and a larger worker ends the halt.

**Test.** `Vetting.AMemoMustFitInTheFreeRoomAndInOneWorker`.

`OversizedTile.HaltsTheRunUntilALargerWorkerComes` has the memo that grows.
