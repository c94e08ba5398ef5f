# Seeds that failed after many changes to the protocol met (three causes are open)

Changes to eviction, saving, routing and rebuilding were merged at 7181c157, which gave every seed a new story. Two seeds of the usual sweeps then failed.
After mending those we ran [fresh seeds](#the-sweep). Every failure was of `progress`. None gave a wrong tick, lost an input or crashed.
Times are simulated seconds from the start of the run.

## Mended

| seed | cause | change | test that fails without it |
| --- | --- | --- | --- |
| 34 `--branches` | After a fifth loss, the leader could write no entry for 15 s. Only then did it begin the halt of 30 s, and a worker that could not load needed 25 s more. | The halt counts from when this leader saw the generation end. The seed ends at 74 s. | transcript 271 |
| 30038 `--branches --rollbacks --only-replicas 1` | No store answered one loading worker. Its neighbours took 22 s to load, and their first frames counted as progress of its load. It was evicted after 47 s, not 25. | Frames do not count during a load. | transcript 270 |
| the same | That was not enough. The others' next load was so slow that the eviction ended meanwhile, and the worker blocked another generation. | It stays evicted while a load is getting on. The seed's ticks resume under 2 s before the limit. | transcript 272 |
| none | A new leader did not inherit a wait in which nothing at all had arrived. The frames above had hidden that. | A new wait is never compared with the empty one. | `Blame.AWorkerThatCannotLoadIsEvictedThoughLeadersChange` |
| 5018816 `--routed` | **A lasting hang.** The only living worker was new, and most machines that it should link to were gone. Such a worker keeps silent until no link has come up for 10 s. But the gateways' probes for a dead worker passed through it, and each put a link in doubt, which then came up again. | A link by seat counts only the first time. The run goes on at 33 s. | `Routers.SettleThoughTheirFewLinksKeepComingUpAgain` |

For 30038 we first blamed [loads that are sent several times](bug-slow-links-outlast-the-simulator.md). Asking for less after a silence cured neither seed, and was left out.
We also thought of keeping a worker evicted for as long as the saving is in arrears. But if that worker had recovered and the only other one could not load, the run would stand for good.

## The sweep

**50,000 seeds ran, and six failed.** The first 32,400, of which five failed, are blocks of 100 between 5,000,001 and 5,033,500. Those up to 5,021,300 ran at bc2b7978, and the rest at ca34211f, which only adds the fix for 5018816.

| theme | seeds |
| --- | --- |
| none | 13,100 |
| `--rebuilds`, `--routed` | 3,900 each |
| `--indirect`, `--branches`, `--log-loss` | 2,600 each |
| `--spot-stores` | 1,300 |
| `--large-inputs`, `--many-stores` | 1,200 each |

We replayed each failure in a build that waits 900 s rather than 60 s for a new tick. All but 5018816 then pass.
Those four are only slow, and are expected failures in `tests/known_issues/test_simulated.py`, one seed for each cause.
The older seeds in that file pass today, but only because their stories have changed, so they stay.

The other 17,600 are those from 6,000,001, with no theme, at a1e99fae. Only 6014022 failed, and it showed **a second lasting hang**, which b1195d90 mends.
A worker was barred from the others, on a machine so short of processor time that suspicions kept coming and lapsing. Each abandoned rebuild had its crew fetch chunks.
Those counted as progress of the crew's own tick, so the 25 s before an eviction began again, over 70 times. A chunk now counts only while the worker itself is loading.
The seed ends at 44 s, and is the test `simulation_6014022`. The sweep was not repeated after that fix.

### The run rests for a slow save

5011869 `--branches` has two replicas. One worker cannot reach the stores, and the other has a slow link. The first is dropped and evicted.
When its eviction ends, only a new generation can pair the two, so the run rests until its tick is saved. That takes 26 to 82 s.
The first worker cannot load, is dropped after 3 s, and it all repeats, with a few ticks each time. The run ends at 526 s.
A fix would keep ticking while saves are slow, and would not pair with a worker that has failed to load until it has passed a probe of the stores.

### A stuck writer passes for a slow one

In 5008192 and 5027461 `--many-stores`, a worker's chunks never reach the stores, and its machine is also named for a slow link.
`Checkpoints::stuck_writers` blames no such writer, since one part may take longer than a probe waits. So the checkpoint is given up only at its timeout.
That is 40 s, doubled by an earlier attempt that had lost its quorum. The next attempt, in which that worker has nothing to write, ends the runs at 140 and 92 s.
A fix would give the checkpoint up as soon as a stuck writer has handed over all its tiles.

### A thawed aggregator misleads a new leader

In 5002384 `--spot-stores`, five rollbacks halt the run. Worker 3 and the leader both restart while store 0, an aggregator, is frozen.
At 46 s the store thaws and passes on heartbeats of the dead process. [The earlier fix](bug-five-seeds-of-fifty-thousand.md#a-thawed-aggregator-brings-back-a-dead-worker)
rejects those only if the leader has heard that process before. This one takes it for the newer of the two, and starts a generation with it.
That sixth rollback halts the run for 60 s, and it ends at 118 s. A fix would have an aggregator discard what it reads just after it has been frozen.
