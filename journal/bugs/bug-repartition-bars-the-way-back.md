# A repartition before the upgrade bars the way back

**Found by** a model that tested the operator's tools.

**How it shows.** A run of d4218dbd awaited its upgrade, and `/v1/repartition` got 200. The check then failed and advised going back, but the old build could not read the log.

**Cause.** `IntentKeeper::propose` logs the repartition's entry, which needs storage version 12, whatever the run's own build can read.

A drain was noted in the same way.

**Fix.** While a run awaits its upgrade, a repartition gets 409, and a drain is not noted in the log.
For any other change, `Leader::leave_out_unreadable` is the one door: nothing is logged in a higher storage version than the run's state already needs.

**Cost.** A drain in that wait does not outrun an earlier order that was held up.

**Tests.** `test_nodes_of_another_build_halt_until_it_is_checked` in `tests/cluster/test_upgrades.py`. It was K126.
