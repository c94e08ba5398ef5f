# SIGTERM after `stop` left no final snapshot

**Found by** a model that tested the run's end.

**How it showed.** `stop` returns before `final` is written. Nodes that then got their first SIGTERM gave it up, and exited with 3.

**Cause.** While it waited for the snapshot, a `node` took any signal for a second one.

**Fix.** A first signal begins its `--grace`. A second, or the end of that, gives the snapshot up. `up` still gives it up at once.

**Test.** `test_a_first_sigterm_after_a_stop_lets_the_final_snapshot_be_written`.

**Cost.** Such a `node` exits 2 s after the snapshot is written, and not at once.
