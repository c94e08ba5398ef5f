# A stop never ends a run that has no room to replay (open)

**How it shows.** Tick 42 overflowed while tick 37 was saved, and the leader judged that no generation from tick 38 would fit. `stop` named tick 42, the saved tick stayed 37, and `up`
did not exit. Nothing that was saved is lost. Found by a tester of the fixes to `stop`. It is older than those, and showed in 4 of 10 runs of the build before them.

**Cause.** A stop gives up on room only if the tick that overflowed is the one after the saved tick (`Recovery::is_out_of_memory`). Otherwise it waits to replay and save the ticks before the overflow,
for which there is no room either. If the tick that the stop would name has not been computed, the stop gets 503 for as long as that lasts.

**Still open.** No fix has been tried. The leader would have to end the run on its saved tick, and `RunStatus::stopped` would have to accept that, though later ticks are published. Both
must tell this halt from one that will pass, or a stop would save less than it could.

**Test.** `tests/known_issues/test_stop_when_no_replay_fits.py`, which is expected to fail.
