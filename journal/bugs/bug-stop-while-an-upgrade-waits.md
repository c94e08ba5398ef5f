# A stop never ended a run that waited for an upgrade

**How it showed.** A run was killed, and started with a build that was refused. `stop` named tick 107, the saved tick stayed 78, and no node exited. Found by a tester of the tools.

**Cause.** A stop first replays and saves the ticks that clients may have seen. A launch that awaits an upgrade, or whose `--ticks` is too low, may compute none.

**Fix.** Such a launch ends on its saved tick, and the stop names that. The next launch that can replay the rest does so.

**Test.** `test_a_stop_ends_nodes_that_wait_for_an_upgrade_with_ticks_to_replay` in `tests/cluster/test_upgrades.py`.

**Cost.** None.
