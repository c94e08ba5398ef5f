# A first signal during the last snapshot costs `final` (open)

**Found by** a model that tested the operator's tools.

**How it shows.** One signal after `stop` makes `up` give up its last snapshot, and exit with 1. SIGTERM just as a cluster with `--stay` finishes holds its nodes for their grace, and often leaves no `final`.

**Cause.** The wait for the last snapshot handles signals by rules of its own. `Up::leave_snapshot` takes any signal for a second one, and a `node` does not begin to drain there.

**An untried fix.** One rule for both: a first signal marks the machine as leaving, and the snapshot goes on.

**Test.** `test_one_signal_after_a_stop_leaves_the_final_snapshot` in `tests/known_issues/test_signals.py`.
