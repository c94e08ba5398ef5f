# Starting a new generation

## A replay is never paced

**The problem.** Only the processes remember when ticks are due. After all of them had crashed, the new leader began a new
schedule at the saved tick, so the replay ran at the pace of new ticks. A replay must reach the old ceiling before any query is
answered, and an unpaced run sets its ceiling many thousands of ticks ahead. Three seconds of unpaced running, a crash, and a resume at
100 ms a tick left a replay of about 27,000 ticks, which is 45 minutes.

| option | judgement |
| --- | --- |
| have no schedule until the replay has ended | Workers would have to know where the replay ends, or they would run up to half a second ahead of the new schedule and then wait. Uploads and resend requests would need a third mode. |
| keep the schedule in the log | It would need a clock that all processes share across restarts. |
| **begin the schedule with the last replayed tick, and make all earlier ticks due with it** | Chosen. To a worker this is a run that is catching up, which is what a replay after the death of one worker already was. |

The leader also brings the schedule forward whenever a replayed tick would otherwise wait for it, as after a `resume` in the middle of
a replay. The run can thereby get a few seconds ahead of its first schedule.

The schedule was not the only brake. A paced run is sealed about six ticks ahead, and the leader writes at most 100 entries a second, so
no replay could exceed about 600 ticks a second. A replay is now sealed as far ahead as an unpaced run, but never further into the new
ticks than a paced one.

In the case above, the run now passes the replay 7 to 8 s after `up` (two runs). The time that the replay took counts as a delay,
and the run catches up with it.

## A start from cold waits only for workers that it could use

A start from cold waited until 10 s had passed without a new worker whenever any of the expected workers was missing. It now goes on
as soon as the old workers are known to be dead, if those present have at most half of their memory filled by the saved tick and are
as many as its cost is worth. Latecomers join by ordinary moves.

Going on as soon as the grid merely fits would be simpler. But machines come up at different times after a power cut, and the first
few would then load the whole grid and have to ship most of it again while the ticks run. A first start, a run with `--use-all-workers` and a run
without balancing still wait, because there every worker counts or the cost is not known yet.

## The chosen workers must hold the grid

**The problem.** Recovery checked that the saved tick fitted all the workers, and then chose the spares by their ids. With eight
workers of 64 MiB and a ninth of 8 GiB, the eight were made to load 630 MB. The sum that said whether the grid fits was written out four
times, with two copies of its margin, and none of them was applied to the workers that were actually used.

**The choice.** `MemoryFit` (`src/partition/memory_fit.hpp`) is now the only such sum. Recovery asks it about the chosen workers. If they
would be over half full, it keeps no spare, which is also the line at which the sealer calls in every spare. Choosing the largest
workers first was the other option, but it would give up the even spread over machines, and the sealer would call in the rest at once
anyway. In the case above, the small workers now peak at 42 MiB.

We suspected that the cut itself could overfill a small worker when capacities differ. A property test with capacities that differ by up to 64
times found no such cut in 3,000 cases, so the cut is unchanged.

## Every death before a new tick is counted

The limit on repeated rollbacks counted only deaths at the first unpublished tick, on the grounds that any other death has another cause.
That is true, but the other cause can repeat too: a worker that is killed for its memory while it loads is killed again in each
generation. Now every generation that loses a worker before it has published a new tick counts. The exception is a worker that
had loaded and replayed everything in a paused or finished run, where no new tick could ever reset the count.

The price is that five unrelated deaths in a row during recovery halt the run for 30 s, or until `resume`.
