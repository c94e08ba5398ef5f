# Nothing was saved while the links were full

The deadline and the claims below have been replaced: see [saves take what the ticks leave](../saves-that-yield.md).

**How it showed.** Three workers behind links of 100 Mbit/s ran a paced fire whose messages needed a little more than that. The ticks went on, and nothing
was saved for minutes. Often every machine was called slow, and a worker was said to be unable to reach the stores. `storm-120m` on 24 workers behind
200 Mbit/s saved nothing after tick 380 of 900. Found by a run of the benchmark, and again by the review of b246a04.

**Cause.** An upload made way for ticks with no limit in time. Its window shrank to 16 KiB for as long as the frames kept a queue on the link, and a worker
that was behind uploaded nothing while it moved tiles. A store gives up on a chunk of which nothing has come for 4 s, and the worker took that for a failing disk.

**Fix.** An overdue part takes a growing share of the link, whatever the ticks pay.

- It is sent at any time, also during moves. The queue that its window puts up with doubles each second, from 6 ms to 500 ms.
- A tick that is late already leaves the link to it for a while. That grows to eight times as long as the frames took, and to 2 s at most.
- The health monitor counts these bytes, so that frames which wait behind them do not get a machine called slow.
- A store that has only given up on a chunk is not taken for a failing one.

The share grows only while the ticks crowd the links, which they do if the frames take half a period or the run is losing ground. At first it grew for any overdue part.
One that was merely large then made ticks late by a second on links that were otherwise free, and was saved hardly any sooner.

**Tests.** `FullLinks.DoNotStarveTheSaving` and `FullLinks.DoNotStarveTheSavingWhileTilesMove` fail without the fix.
`FreeLinks.KeepTheTicksOnTimeThoughACheckpointIsOverdue` fails with its first version.

`storm-120m` with `--workers 24 --link-mbit 200` now saves to its end. In one run, on six cores of a busy machine and with only 8 to 13 of the workers in use,
it saved 18 checkpoints, at most 41 s apart. The saved tick was up to 65 s old, and there was no rollback.

**Cost.** On full links the run falls far behind, since the checkpoints' bytes are now really sent, one checkpoint after another. That run took 486 s where its pace
allows 87, with gaps of up to 3 s. A longer `--checkpoint-every` leaves more of the links to the ticks. A report is a few bytes longer.

## After the replicas were merged

`FullLinks.DoNotStarveTheSaving` failed again after replicas were merged. It caps the links at 8 s, and wants a tick beyond 90 saved by 68 s. Only one save fits
into that time, so what counts is its tick, which is the last one sealed when it is ordered. Commit 897f3e2 always sealed five ticks ahead. The merged lookahead shrank
to four while ticks were slow, and the checkpoint was of tick 90.

The save took 37 s: 1 s to reach the tick, **7.5 s in which no byte was sent**, and 29 s of uploads. The manifest followed the last part within 15 ms.
Nothing was sent because late ticks leave no time between them, and the parts were not overdue yet.

| option | tick saved | at, in simulated time | verdict |
| --- | --- | --- | --- |
| no change | 90 | 47.4 s | fails; the next save, of tick 129, is at 85.9 s |
| **a lookahead of at least five ticks, as in 897f3e2** | 91 | 47.9 s | chosen, though it passes by only one tick |
| at least seven ticks | 93 | 48.4 s | delays moves and inputs by three slow ticks |
| only the copies that a quorum needs press on the links | 90 | 45.9 s | fails; the next save is at 87.6 s |
| the order waits for those 7.5 s, and has no spread (f470688d) | 114 | 48.1 s | weakens the promise of a checkpoint every interval |

With the last option the order waits while ticks take over one and a half periods. The uploads are no faster, and saves are rarer while ticks are slow: the next one above is of tick 135, at 93.5 s. Orders are then at least 12.5 s apart
by default. If the ticks recover during the wait, the order has its usual spread, so that save is up to 7.5 s later.

## Some margin

Two saves cannot fit into that minute: one worker has 19 MB for a link of 1 MB/s. So the margin has to come from the tick. We took the last option again, with what it lacked.
While ticks take over one and a half periods, the order waits for up to seven eighths of its own spread, and then has only the rest. The next order is due when it would have been.
So no save is owed later, and the uploads, which had no time before they were overdue, begin sooner.

| seeds 1, 2 and 3 | before | after |
| --- | --- | --- |
| the tick saved, where the test needs 91 | 91, 94, 93 | 98, 109, 109 |
| seconds after the cap, of the 60 allowed | 39.7, 37.8, 43.3 | 36.8, 34.8, 41.9 |
| with moves: the tick of the first save | 90 or less, 93, 92 | 109, 108, 107 |

To order the checkpoint again once it had been idle for a while would have gained as much, but packs the grid twice in a run that is already late. It was not built.
A run that stays far behind now saves as often as it was told to, if it can, where the idle wait had made that about half as often.
`FullLinks.MakeAnOrderWaitForANewerTickButNotBeyondItsSpread` tests it. `TICKGRID_SEED` gives any scenario another seed.
