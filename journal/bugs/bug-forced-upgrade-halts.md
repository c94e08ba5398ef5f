# A forced upgrade halted a run that had unsaved ticks

Found by a model that tested the operator's tools. A wildfire that was killed, or whose nodes got SIGTERM, halted on an
alarm after `upgrade --force`, at every start. The old build by then refused the folders.

**Cause.** The forced build had to reproduce the ticks that were published but not saved. And a new build wrote its own
storage version from its first entry on.

**Fix.** The entry of a forced build withdraws the records after the saved tick. `last_standing_tick` is the one rule by
which gateways, archives and snapshots leave them out. Keeping the old records was rejected, since they would disagree
with the cells that queries then give. A value is now written in version 10 unless it needs 11, so a run that waits for
its upgrade is not converted. Folders of version 9 still are: that would need a writer of version 9. The cost is that a
forced upgrade no longer compares the unsaved ticks. `test_a_forced_model_never_contradicts_a_published_tick` demanded
the halt, and is replaced.

**Test.** `test_a_forced_model_keeps_the_saved_ticks_and_computes_the_others_anew`, the killed wildfires of
`test_frozen_runs.py`, and `Codec.OnlyAValueThatNeedsTheNewestVersionIsWrittenInIt`.

## Why the older promise cannot be kept as well

1e806276 let a forced build replace only "the last few" ticks, those without a record. Take a run that crashed with tick S saved and a later tick R recorded, and a model that differs.
The state after R is on no disk, and only the old build can compute it. The new build can reach R+1 only through its own ticks from S+1 to R. That leaves three designs:

| design | what breaks |
| --- | --- |
| halt on the difference, as 1e806276 did | The run never goes on. If its folders were of version 9, the old build does not open them either. |
| keep the old records through R, and publish from R+1 | Guarantee 2: tick R+1 applies other messages than tick R sent, and begins with other cells. The history has that break for good, and a window or a save of the ticks through R contradicts its record. |
| withdraw the records after S | The words "the last few". Each tick of the history still follows from the one before. |

So no program keeps that promise, guarantee 2, and a crashed run that goes on. A run that was stopped, paused or finished has S = R, and for it the older promise holds unchanged.
