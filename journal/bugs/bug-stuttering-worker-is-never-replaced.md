# A worker that always answered just in time held up a tick for 21 s (K62, K74)

**Found by** audits of rebuilding, in which one capped worker began 119 rebuilds.

**How it showed.** In the simulator, one worker was capped at 5 kB/s. One tick took 21 s, during which 51 rebuilds were begun and abandoned.

**Cause.** Each answer cleared the suspicion, and came before the crew had finished.

**Fix.** The fifth suspicion during one tick lasts until that tick is published. It does not if most workers have been suspected, or if one has already been replaced
during that tick: on a cluster that is only busy, each heir would begin the same long step again.

**Cost.** A sound worker that stutters five times during one overdue tick is replaced. That costs no tick, and it becomes a spare.

**Test.** `SlowWorker.ThatKeepsAnsweringJustInTimeIsReplaced`.
