# Ctrl-C during a rebuild does not try to save (open)

**Found by** a model that tested the reserve and the memory limit.

**How it shows.** `up` exits at once, though `stop` at the same moment saves in about a second. The window is the rebuild and the rest of the reserve.

**Cause.** `Up::is_worth_stopping` accepts only the states `running` and `finished`, and a rebuild shows as `recovering`.

**An untried fix.** Always send the stop, and give up when the leader says that it cannot save, or after the 10 s.

**Test.** `test_ctrl_c_during_a_rebuild_saves_the_run` in `tests/known_issues/test_signals.py`.
