# A heartbeat that was held up was answered with the whole input log

**How it showed.** About one simulated run in two hundred with `--large-inputs` broke `no-pile-up`. When a partition healed, the leader sent megabytes to a
worker that had learned it all through other workers, on a link that still held two copies of some of it.
Found by a second reader of an earlier fix, in a sweep of the simulator.

**Cause.** The beats that were held up arrived together. The first was from before the log's base, and the leader answered it at once with an image.

**Fix.** If the base is over 512 KiB, a worker that is behind it is answered only once it has said so for half the time between two beats.

**Test.** `LargeLog.ABeatThatWasHeldUpIsNotAnsweredWithTheWholeLog`.

**Cost.** A worker that really is that far behind waits one more beat. One that has just started does not.
