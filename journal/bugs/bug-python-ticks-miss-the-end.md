# Python's ticks() never ended if one gateway lost the leader

**Symptom.** `test_ticks_leave_a_gateway_that_cannot_serve` hung once in CI, after many passes.

**Cause.** At the last tick, `ticks()` asks a gateway whether the run has been lengthened. It asked only the first. If that one had
lost the leader, it could not know, so the client went on waiting on a sound gateway's stream, and never asked again.
The test met this only when the first gateway's first keep-alive overtook the second's ten records.

**Fix.** That question follows the rule of every other status: if the gateway hears no leader, ask the others.

**Test.** `test_ticks_end_though_the_first_gateway_has_lost_the_leader_by_the_last_one` forces the order, and fails without the fix.
