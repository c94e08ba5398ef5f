# A withdrawal hid a forced upgrade from a branch

**Found by** a model that read the fixes to the stores. It was not tried on the real programs.

**Cause.** A branch needs no second `--force-upgrade` if its snapshot's run was forced to go on with this build. That was read from the last build, which is `recomputed` after
[a withdrawal](bug-doubted-tick-is-handed-on.md). So the branch would be refused until it was forced again.

**Fix.** Those entries are skipped.

**Test.** `ForcedBuild.StaysForcedAfterAWithdrawal`.

**Cost.** None.
