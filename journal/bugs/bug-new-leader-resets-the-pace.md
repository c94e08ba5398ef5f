# A new leader set the pace back, and the ticks stood still for seconds

**Found by** a sweep of the simulator: seed 83000759 with `--only-replicas 2`, at 1e806276.

**How it showed.** A replica was frozen for 3.7 s, and the leader restarted meanwhile. After the thaw the replica made one tick in each period, and never caught up.
Its sound machine was evicted.

**Cause.** No tick is recorded while a replica is silent. So the new leader began at tick 5, while the run was at tick 35. The workers' reports reached it before any heartbeat.
It published tick 5, knew of no pace, and started one in which that tick was due now. Every worker then waited 3 s for tick 36, against guarantee 25.

**Fix.** A leader starts a pace only once it has had a heartbeat from the roster, which would have told it of the old one.

**A wrong guess.** We suspected that a laggard gets too little time to catch up after a takeover.

**Test.** `Replicas.ANewLeaderKeepsThePaceThoughReportsComeBeforeHeartbeats` has a gap of 1.7 s without the fix.
