# Ctrl-C during a rebuild does not try to save

**Found by** a model that tested the reserve and the memory limit.

**How it shows.** `up` exits at once, though `stop` at the same moment saves in about a second. The window is the rebuild and the rest of the reserve.

**Cause.** `Up::is_worth_stopping` accepts only the states `running` and `finished`, and a rebuild shows as `recovering`.

**Fix.** `up` sends the stop whatever the state, and waits its 10 s. It exits at once only if there is nothing to gain: the run stands still, all that it has published is saved, and no snapshot is owed.
That also covers a replay, a takeover, and a pause that has yet to come to rest. See [the rule for signals](../one-rule-for-signals.md).

**Cost.** Ctrl-C takes 10 s in a run that has unsaved ticks and cannot save them, or 3 s with a second one.

**Tests.** `test_ctrl_c_during_a_rebuild_saves_the_run` and `test_ctrl_c_during_a_recovery_saves_the_run` in `tests/cluster/test_signals.py`. It was K123.
