# A gateway that was away for a moment left an export's pause in place

**How it showed.** The only gateway was down for 3 s during a large export. The export gave up, tried once to lift its pause, and left the run paused. Found by a tester of the clients.

**Cause.** Commands repeated a request after a 503, but not after no answer at all. And a pause whose outcome was unknown was never lifted.

**Fix.** Once a gateway has answered a command, its silence is waited out like a 503, for two minutes. An export lifts its pause even if it never learnt that it had one.

**Test.** `test_an_export_lifts_its_pause_though_the_gateway_is_away_for_a_moment`.

**Cost.** An export whose run has gone for good takes up to four minutes to give up. One that is killed outright still cannot lift its pause: the status says that the run is paused, and `tickgrid resume` lifts it.
Only a lease would mend that, which the leader would have to time across takeovers and every holder to renew. It is a known issue, in `test_killed_export.py`.

**A false alarm.** With a read token the pause and its lifting were both refused, and the export said that the run was still paused. Found by a tester of the fix.
It now lifts nothing after a 401 or a 403: `test_an_export_that_may_not_pause_the_run_does_not_say_that_it_is_paused`.
