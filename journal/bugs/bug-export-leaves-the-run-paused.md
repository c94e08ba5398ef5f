# A gateway that was away for a moment left an export's pause in place

**How it showed.** The only gateway was down for 3 s during a large export. The export gave up, tried once to lift its pause, and left the run paused. Found by a tester of the clients.

**Cause.** Commands repeated a request after a 503, but not after no answer at all. And a pause whose outcome was unknown was never lifted.

**Fix.** Once a gateway has answered a command, its silence is waited out like a 503, for two minutes. An export lifts its pause even if it never learnt that it had one.

**Test.** `test_an_export_lifts_its_pause_though_the_gateway_is_away_for_a_moment`.

**Cost.** An export whose run has gone for good takes up to four minutes to give up, [unless it is interrupted](bug-ended-export.md).

**Still open** (`test_killed_export.py`). The pause of an export that is killed [is lifted for it](bug-ended-export.md), but not if its machine is lost, or its container or every one of its processes is killed.
The status then says that the run is paused, and `tickgrid resume` lifts it. Only a lease would mend that. The log has the holder, but not whether it renews its pause, which the holders that
the HTTP interface has allowed so far do not. So a lease needs a new field in the log, and a leader that times it across takeovers. A gateway that kept the lease would not do, since it may be on the lost machine.

**A false alarm.** With a read token the pause and its lifting were both refused, and the export said that the run was still paused. Found by a tester of the fix.
It now lifts nothing after a 401 or a 403: `test_an_export_that_may_not_pause_the_run_does_not_say_that_it_is_paused`.

**Since then** an export [no longer pauses the run](../snapshots.md), so this code, its tests and what was still open are gone.
