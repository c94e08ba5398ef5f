# An amendment hid an alarm

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** An alarm came while `up` had an amendment in hand. It was never shown, and the new run began at once.

**Cause.** `up` does not look for an ending while an amendment is under way, and does not stop a run that has halted. So nothing waited for the doubted ticks to be withdrawn.

**Fix.** It reads the status before it ends the old run. On an alarm it refuses the amendment with 409, and ends as after any alarm.

**Test.** `test_an_alarm_during_an_amendment_ends_the_launch_and_amends_nothing`.
