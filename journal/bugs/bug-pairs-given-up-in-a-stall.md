# Pairs were given up in a passing stall

**How it showed.** On a host with many times more work than cores, four fault trials with two replicas and the wildfire failed in all eight runs.
Each had given up its pairs. Then a worker's death cost a rollback, or protection did not return, or it returned only by a new generation.

| cause | fix |
| --- | --- |
| One tick's forecast decided whether pairs were wanted. A stall inflates it, and a late heartbeat lowers the count of possible pairs. A spare then joined without a partner. | The doubt must last for 10 s. Meanwhile no spare joins alone, and no shard is drained for the sake of pairing. A lack of memory still counts at once, unless a silent worker may be the reason. |
| Pairs were split after 3 s behind the pace, even if other programs had merely taken the processors for a while. They then stayed split for over a minute. | If the workers wait for a processor during over a quarter of their steps, the run must be behind for about 30 s. A grid that is too large by its own work still splits them after 3 s. |
| When pairs were wanted again, the unprotected shards were drained down to one before the freed workers were ready to join. A single shard can be paired only by a new generation. | The leader waits up to 5 s for two free workers that could make a pair. |

**Options.** Never to split pairs for stolen time would leave a run on shared machines behind for good, though half the work would fit. To ignore the forecast
would drain the survivors of a lost zone into too few pairs. The three times are judgements, and we did not tune them.

**Tests.** `Replicas.ASpareDoesNotJoinAloneBecauseOfAFewSlowSteps`, `AreKeptThroughAPassingLackOfProcessorTime` and
`AreGivenUpInALastingLackOfProcessorTimeAndReturnWithoutARestart`, in the order of the rows.

**Cost.** A run whose machines all lose much of their processors for good is late for 30 s instead of 3 before it gives up replicas.

**What remains.** A host that is starved for minutes still loses its pairs.

## A second reader, on the two scenarios of starvation

Both scenarios failed at first, and their helper `steal_from_every_worker` was then changed in two ways. This reader is a model that wrote none of that.
It read the code, and traced a build from before the two changes. **The scenarios are narrower than they were, and the first failure was the system's.**

| change | verdict |
| --- | --- |
| Every node is declared slow. | Sound while the processors are stolen, which is when the lasting scenario had failed, at 43 s. But it is **wider than need be**: it is never taken back, so a sound machine may be evicted after the stall too. It also turns off the check of balance. The checks of answers and of rollbacks still apply. |
| All workers are made equally fast; they had differed by up to a factor of two. | **An easier workload, not a test as strict.** With unequal workers, the passing scenario dropped a replica for its lag and evicted its sound machine, 8.4 s after the stall had ended. That left a shard unprotected, which the scenario forbids. operating.md describes this drop, but it is not mended. |

They still test the second and third fixes: 12 s of starvation split no pair, 60 s split all, and the pairs return within the first generation.
They hold the half minute only to between those two times. They do not show that **unequal** machines keep their protection through a stall.
To show that, the leader must bear with a lag while the run catches up, and the passing scenario must run without either change.

## The slower replica

That is now so. While the run is behind its schedule, a replica may lag for 20 s if it has stepped a third as many ticks as were published in the last 2.5 s. Once the run is on time,
it must be gaining on the schedule. One that stands still, or for which others have no more memory, is dropped as soon as before. A longer fixed limit would have slowed the notice of every
frozen or capped replica, and a limit that grows with the run's lateness ends just when the lag is at its longest.

`AreKeptThroughAPassingLackOfProcessorTime` has unequal workers again, no longer excuses them after the stall, and watches for 30 s. It fails without the change.
The price is that the saved tick can be 20 s older meanwhile. `AreKeptThroughAShortLackOfProcessorTimeAfterALongPause` fails if a pause counts towards the half minute.
