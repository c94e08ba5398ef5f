# After a takeover, a run that stood still gave no reason

**How it showed.** A worker hung, and the status named it. Then the leader died, and for another 3.5 s the run was `running` with no reason.
In the simulator, a leader whose machine had been suspended for 11 s did the same when it woke.
Found by the outside audit and by the review of b246a04.

**Cause.** A leader times a stall by its own clock, from when it began to watch.

**Fix.** The gateway times the standstill too. If the leader gives no reason for an overdue tick, the gateway says so.

**Test.** The second half of transcript 43. The simulator's `explained` checker judges what leaders say, so it now counts from when a suspended leader woke.

**Cost.** None.
