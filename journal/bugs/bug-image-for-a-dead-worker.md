# A restarted worker was sent the whole input log three times

**Found by** the simulator's `no-pile-up`, in seed 30012 with large inputs and rollbacks, once other changes had redrawn it.

**How it showed.** A worker's new process got three images of 731 KB within 40 ms.

**Cause.** It started while a restart that named its predecessor was being committed. The leader then told the predecessor, at the same address.
That also replaced its note of what was on its way to the new process, so the next heartbeat drew a third image.

**Fix.** The leader tells no process whose successor it has heard. That very draw passes, and is the same up to the second image.

**Test.** `LargeLog.AWorkerIsNotSentWhatIsMeantForItsPredecessor`. Its first form passed without the fix, since it lacked the second heartbeat.
This also fixes [K68's second case](bug-large-input-sent-three-times.md), whose story now passes.
