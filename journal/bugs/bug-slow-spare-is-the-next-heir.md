# A spare behind a slow link was never named, and was the next heir (K66)

**Found by** a model that ran trials of rebuilds.

**How it showed.** A capped machine was replaced on a suspicion, and became a spare that no status named. The next loss made it the heir, which cost a rollback, and up to 55 s.

**Cause.** `HealthMonitor` judges by the ticks' traffic, and an idle worker has none. A failed rebuild left no mark on its heir.

**Fix.** A worker that is replaced while alive, and the heir of a failed attempt, wait for a test of their link before they take tiles. Until then they are heirs only if there is no other. The link is presumed sound: probes begin at 512 bytes and grow, one full probe in time passes it, and ten late ones in a row evict it. The test for a return, in which one late probe fails, would evict sound spares on a busy host.

**A bug in the first fix.** A model that attacked it capped only the leader's link, and sound spares were evicted. A failure now counts only if a machine that is at work passes the same test.

**The second fix (K22).** A spare whose link slowed while it was idle was found only in a crew, at the cost of up to 20 s and a rollback. The leader now tests the link of a member that is still loading when most have loaded,
of an idle member once all have, and of every member after 5 s. One that fails is left out of the next attempt. That costs the test's 2 s, and no rollback.

**Test.** `SlowSpare.*` fail without it. `SoundSpare.*` guards against the opposite mistake.
