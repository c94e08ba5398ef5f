# A first signal during the last snapshot costs `final`

**Found by** a model that tested the operator's tools.

**How it shows.** One signal after `stop` makes `up` give up its last snapshot, and exit with 1. SIGTERM just as a cluster with `--stay` finishes holds its nodes for their grace, and often leaves no `final`.

**Cause.** The wait for the last snapshot handles signals by rules of its own. `Up::leave_snapshot` takes any signal for a second one, and a `node` does not begin to drain there.

**Fix.** [One rule for both](../one-rule-for-signals.md). The snapshot is written on a thread of its own, so a first signal ends only the wait for it. A `node` then drains like the others, and awaits it again.

The same mistake was in two more places. A first signal cut a `node`'s lingering short, so the machines that had yet to hear of the end could lose their leader. And one that saw the last tick saved exited with 0 before any snapshot.

**Cost.** A `node` that gets its first signal while it lingers takes up to 5 s longer to exit.

**Tests.** `tests/cluster/test_signals.py`, and the tests of signals in `node_machine_test.cpp`. It was K124.
