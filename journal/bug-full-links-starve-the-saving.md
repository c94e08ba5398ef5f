# Nothing was saved while the links were full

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
