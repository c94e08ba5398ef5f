# A save stalled itself after a hurry, and a sound worker was blamed

**How it showed.** With `--checkpoint-every 60` and links of 450 Mbit/s, the fire grew costlier during a save. The workers sent nothing for many seconds, the leader gave the checkpoint up,
and the status said that a worker could not reach the stores. Found by a model that tested the new threads, before any release had it.

**Cause.** The [even pace](../even-saves.md) rests after each part for as long as that part should take. It also counted what was sent in a hurry, and rested off all of it once the hurry ended. After 5 s the worker took its own silence for the stores'.

**Fix.** No rest lasts over half a second, whatever has been sent and however long the spread is.

**Tests.** `UploadPace.RestsOnlyBrieflyAfterHalfOfThePartHasGoneInAHurry` and `UploadPace.RestsOnlyBrieflyThoughItsSpreadIsHours`.

**Cost.** None.

## The first fix was not enough

The model that tested the threads still had the sound worker evicted in two runs of four. A moment with time during a rest started the clock for the stores' answer, though nothing was sent.
That clock now starts only when the part may really send. The script then passed four times of four.

**No test in the suites shows this.** In our unit test the clock also started while a shut window held the part back, with nothing under way, and we did not get it to reach a rest.
So that may be a second way to the same eviction. The rule that would close both is to start the clock only when a part is sent.
