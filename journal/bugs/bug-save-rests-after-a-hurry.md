# A save stalled itself after a hurry, and a sound worker was blamed

**How it showed.** With `--checkpoint-every 60` and links of 450 Mbit/s, the fire grew costlier during a save. The workers sent nothing for many seconds, the leader gave the checkpoint up,
and the status said that a worker could not reach the stores. Found by a model that tested the new threads, before any release had it.

**Cause.** The [even pace](../even-saves.md) rests after each part for as long as that part should take. It also counted what was sent in a hurry, and rested off all of it once the hurry ended. After 5 s the worker took its own silence for the stores'.

**Fix.** No rest lasts over half a second, whatever has been sent and however long the spread is.

**Tests.** `UploadPace.RestsOnlyBrieflyAfterHalfOfThePartHasGoneInAHurry` and `UploadPace.RestsOnlyBrieflyThoughItsSpreadIsHours`.

**Cost.** None.
