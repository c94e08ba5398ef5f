# Ticks came seconds early after a rollback or a restart

**How it showed.** A kill brought a tick of 60 s forward by 3.8 s, and a restarted run stepped its next tick at once. With `--follow-clock` the run could stay up to 0.5 s early for good.
Found by the outside audit. Seed `920004368 --rebuilds` also had the gateways ahead of their leader, who had adopted an earlier pace than theirs.

**Cause.** A replay made every sealed tick due at once, published or not, and a start always stepped one. The wall clock corrected nothing under 500 ms. A gateway ignored a pace with a lower id.

**Fix.** No due time moves forward: see [the rules of the pace](../pace-from-the-log.md).

**Test.** `ARollbackBringsNoTickForward`, `ARestartOfEveryProcessBringsNoTickForward` and `FollowingTheClock` in `period_test.cpp`, and `FollowsItsLeaderBackToAnEarlierPace`.

**Cost.** Queries are answered up to 3 s later after a crash of every process. A run whose `start` is yet to come has no tick 0 until then.
