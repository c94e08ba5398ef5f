# After an alarm, a stop ended no node

**How it showed.** `stop` got 200, and every `node` stayed. Found by [a model that played an analyst](../analyst-on-perimeters-and-places.md).

**Cause.** The leader and the status each had a formula for having stopped, and both waited for a save that the alarm forbids.

**Fix.** Only the leader's is left, and it ends a run that can save no more. The nodes exit with 3, and leave no `final`, from which a Slurm job would go on by itself.

**Tests.** `test_a_stop_after_an_alarm_ends_the_nodes`.
