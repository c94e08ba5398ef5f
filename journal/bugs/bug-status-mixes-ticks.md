# The status had another tick's figures

**How it showed.** A halted run gave too few `cells`, and at times another tick's epoch or reserve. After a rebuild at rest the workers lacked the lost shard's cells, and the heir was called a spare.
A branch at rest on its origin's tick answered with epoch 0, which has no table. Found by the outside audit, and by models that tested the crews and the map.

**Cause.** The tick came from the leader's status, the cells from the last record, the reserve from the last timing, and the roster from the oldest layout.

**Fix.** The leader sends a tick's cells with it. The gateway keeps one latest tick with its cells, and looks up the epoch and the reserve by the tick that it names. It lists the layout
that follows a rebuild, with figures from heartbeats. The origin's tick has the first epoch, and the status's epoch is null until there is a table.

**Test.** `overview_test.cpp`, and `test_a_branch_that_rests_on_its_origins_tick_names_an_epoch_that_has_a_table`.

**Cost.** `epoch` can be null in the status.

**What was wrong at first.** The latest tick was noted only in `advance()`, and HTTP's threads may look before that. The status then had no tick just after one had come. CI found it; the test is `NamesATickAsSoonAsItIsPublished`.
