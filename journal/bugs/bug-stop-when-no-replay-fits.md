# A stop never ends a run that has no room to replay

**How it shows.** Tick 42 overflowed while tick 37 was saved, and the leader judged that no generation from tick 38 would fit. `stop` named tick 42, the saved tick stayed 37, and `up`
did not exit. Nothing that was saved is lost. Found by a tester of the fixes to `stop`. It is older than those, and showed in 4 of 10 runs of the build before them.

**Cause.** A stop gives up on room only if the tick that overflowed is the one after the saved tick (`Recovery::is_out_of_memory`). Otherwise it waits to replay and save the ticks before the overflow,
for which there is no room either. If the tick that the stop would name has not been computed, the stop gets 503 for as long as that lasts.

**Fix.** After an overflow, a stop ends the run on its saved tick whenever the leader has halted it for lack of room to begin a generation. `up` and the nodes take
[the leader's word](bug-final-lacks-the-saved-tick.md) for that. The next launch still owes the ticks that were published.

**Test.** `test_a_stop_ends_a_run_that_has_no_room_to_replay`.
