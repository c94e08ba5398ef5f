# Late ticks: which have a mistake behind them (open)

**Found by** the runs at full size. The question here was whether a move or a checkpoint holds up a tick behind links of 200 Mbit/s that are not full.

## Measurements

Simulated machines, each with a worker and a store, over 380 ticks of 100 ms, with a checkpoint every 5 s. One run each.

| machines | tiles each | ember rate | replicas | forced moves | epochs | worst gap in ms |
| --- | --- | --- | --- | --- | --- | --- |
| 24 | 200 | 50 | 1 | none | 102 | 101 |
| 24 | 200 | 50 | 1 | every 8 s | 104 | 108 |
| 24 | 100 | 2,000 | 1 | every 8 s | 145 | 108 |
| 24 | 200 | 50 | 2 | every 8 s | 66 | 102 |
| 12 | 600 | 50 | 1 | every 8 s | 145 | 108 |
| 60 | 60 | 50 | 1 | every 8 s | 186 | 110 |

Twelve real nodes in network namespaces, capped at 200 Mbit/s both ways, held 3.8 million cells on four cores. Over three repartitions and six checkpoints, a client that polled
the status saw gaps of up to 0.12 s, and 0.11 s without the caps. That grid is small, and `storm-120m` was not run again.

So a steady fire showed no mistake. A fire that grows fast does make a gap of 232 ms on six machines behind 40 Mbit/s, though only 101 ms behind 200. We first blamed the checkpoint.
But the trace shows a move: one worker shipped 0.9 MB in that tick, which takes 180 ms. It had been sealed eight ticks earlier as 0.3 MB.
Slices are cut by forecast bytes, and nothing bounds what a range at the front holds by then. That has not been mended.

## The rest

These verdicts come from the code, the earlier runs and the scenarios named, all of which are `KnownIssue.*`.

| bug | behind it | scenario |
| --- | --- | --- |
| K47, K48 | In part a mistake, the slice above. The rest is speed: on a full link an overdue checkpoint [takes time from the ticks](bug-full-links-starve-the-saving.md), or nothing would be saved. | `AFireThatGrowsFast...` |
| K49, K77, K87 | Speed, or more machines. Why up to 8% of queries failed is not known. | none: they need that scale or that load |
| K50 | Speed, as far as is known. That etcd's elections stay long is a mistake. | none |
| K51 | Speed: the survivor's tiles leave through one link. Its gaps are not explained. | `ALargeShardBehindThinLinksIsProtected...` |
| K61 | Speed: the shard leaves through the link that has slowed. | `ALargeShardLeavesASlowedLink...` |
| K65 | Speed, now that [loads](bug-load-floods-its-own-link.md) send each byte once and a repair leaves a slow source. | `TheLastTickIsSaved...` |
| K70 | Mistakes. [The frozen helper](bug-frozen-helper-holds-up-a-rebuild.md) is mended. A cut path in the crew is still found only when its link breaks. | `ACutPathWithinTheCrewIsSoonFound` |
| K71 | Speed: the load and the hand-over. | `ALargeShardIsRebuilt...` |
| K72, K73 | A mistake: a machine is judged only against the others. | `ManyLinksThat...`, `AStarvedWorker...` |
| K75 | A mistake: the last checkpoint waits for a periodic one. | `TheLastTickIsSaved...` |
| K76 | Limits with little margin. | seeds in `tests/known_issues/test_simulated.py` |
| K84 | A mistake: a standby has the log, but builds its model only once it leads. | `LosingTheLeaderOfARunWithManyInputs...` |
| K85 | A choice: relays between pairs wait 2 s, so that a stall costs no further copies. | `BothPathsBetweenTwoPairs...` |
| K86 | A mistake: the gateway's pause leaves out the sending. Behind 200 Mbit/s one reader makes the run 2.6 times slower. | `AReaderOfLargeWindows...` |
