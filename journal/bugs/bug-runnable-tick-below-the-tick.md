# The status had a `runnable_tick` below its `tick`

**Found by** a model that checked clients' records against the promises.

**How it showed.** For a moment under faults, and throughout the start of a branch.

**Cause.** It came from the gateway's copy of the schedule alone, which a tick's record can precede.

**Fix.** It is never below a tick that the leader has published or recorded. The gateway's own ticks do not count, so that tests can still hold them against it.

**Test.** `test_a_branch_that_has_yet_to_start_rests_on_the_tick_of_its_snapshot`, and `GatewayFollows.ATickThatTheLeaderHasPublishedIsRunnable`.
