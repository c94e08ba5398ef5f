# An interrupt that arrived twice cancelled the final snapshot

**How it showed.** Two signals 5 ms apart left `up --snapshots` without a `final`. Found by a tester of the fixes to `stop`.

**Cause.** The stop put the second signal off, but left it pending, and the snapshot found it. A `node` gave up its drain for it.

**Fix.** Both take all signals that follow within a quarter of a second together with the first.

**Tests.** `test_an_interrupt_that_arrives_twice_leaves_a_final_snapshot`.

**Cost.** A stop or a drain begins that much later.
