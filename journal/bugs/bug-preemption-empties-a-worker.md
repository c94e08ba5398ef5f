# A few preemptions took all of a worker's tiles

**How it showed.** `test_ticks_go_on_around_a_cut_path` failed once: one end of the cut had no cells. No log was kept, so the cause below is that of a reproduction.

**Reproduction.** With the whole trial on one core of a busy host, the status showed an empty worker five times in a minute. No machine was named or evicted,
and workers that were not at the cut were emptied too. Even in an ordinary run, one worker fell from 83,000 cells to 34,000 and stayed there.

**Cause.** A step of that disc takes 0.6 ms, and a preemption several. The balancer takes the lost time for an overhead that will stay.
Once that exceeds the even time, no load is small enough, so the worker shed all of it. It then still counted as overloaded, and `free_workers` emptied others
to make room for work that it did not have. Nothing gave the tiles back, since the rest were within the 0.5 ms that is not worth a move.

**Wrong guess.** We first suspected that the cut had one end blamed for a slow link.

**Fix.** No worker sheds for its time to below an eighth of an even load, and only what it may shed counts as work that needs a place.
The quarantine decides whether a machine gets less, and its share scales the eighth.

That was not enough. We gave the unit test's eight workers 18 kinds of noise, with up to 20 ms lost in every third tick, for 576,000 ticks of a worker in all.
With the floor in relief alone, 354 of those found a worker empty. `shed_outliers` also goes by time, and `free_workers` freed workers that were
already down to the floor. With both mended it is 4, each for one tick.

| option | verdict |
| --- | --- |
| believe an overhead only if two samples show it | It makes the case rarer, and all relief later |
| cap the overhead in the speed estimator | The overheads add up to nothing, so the cap lowers the even time too, and the worker is still emptied |
| drop the trial's assertion | It is what shows that the run goes round the cut, rather than without one of its ends |

**Tests.** `Balancer.LeavesSomeTilesToAWorkerThatLosesMoreTimeThanAStepTakes` and `Balancer.EmptiesNoWorkerForPreemptionsThatComeAndGo` fail without the fix.
In the second, eight workers were empty 4,331 times in 2,000 ticks, and now never are.

**What is left.** Preemptions still move tiles to and fro in a light run. Compaction, or a requested move, can still empty a worker for a moment.
A worker whose machine is over eight times slower keeps too much until it is named.
