# The audit of slow ticks and branches

A model that wrote none of the code repeated [the last audit](audit-after-the-fixes.md) on build be46a3b9ca3d40f1, which has this release's first fixes and not its last.
It recorded what clients sent and got while machines, links and disks failed, and held the record against each promise.
**No trial showed a wrong tick or window, a lost input or saved tick, a crash or a lasting hang.**

There were 31 trials, 13 of them storms, with 604 episodes. They ran one at a time on four cores, at a load of 40 to 410 on 32, with seeds from 91001 on.
They compared 137,318 tick records with `reference`, and had 10,489 replayed records and 55,980 windows. The periods ran from 20 ms to 8 s.
The checks caught 84 of 88 kinds of forged record. No case that was run has the makings of the other four.

## What broke: a wildfire's spare is put to work too soon

In one of two trials of rebuilding a wildfire, two losses of six cost a rollback, and `rebuild_failed` said "no worker can inherit what was lost".
The replayed ticks were right. Each time, the only spare had been given a shard within a second or so before the loss.

[The manual](../docs/operating/sizing.md#rebuilding) gives the spare up when the others are 60% busy, which for five workers is 300 ms of work in a tick.

| trial | load | work in each of the 18 ticks before the spare joined |
| --- | --- | --- |
| the first, tick 518 | about 260 | 18 to 86 ms |
| the first, tick 632 | about 260 | 94 to 249 ms |
| the second, tick 666, which no loss followed | about 50 | 21 to 58 ms |

So the host's load is not the whole cause. By reading, `workers_beside_heirs` is given `expected_load`, which is a forecast. One high forecast takes the spare in,
and it takes 10 s of low ones to get it back. Live winds, ignitions and firebreaks came about three times a second, and each makes one costly tick.
That the forecast was high is an inference, since it is not logged. That code is as in d4218dbd.

**A wrong guess.** We expected plain live winds to do it with no fault. In a minute of them, neither this build nor d4218dbd failed that check.
A remedy, untried, is to give up the last spare for time only on measured work.

No other limit of time was missed.

## New promises

| promise | things looked at |
| --- | --- |
| An event's id is `TICK@RUN`. It and a bare tick resume a stream, and another run answers 412. d4218dbd fails this check. | 73,228 |
| Only a finished run's stream says that it has ended, and a request for more gets 204. | 10,591 |
| The status and `/v1/weather` have the logged wind. Its share is within a twelfth of a straight fade, and exact before and after. | 11,581 |
| A refused input, such as an ignition that cannot burn, is not in the log. | 982 |
| After `stop`, or SIGTERM to every `node`, `final` has the last published tick, also when a process is killed just then. | 36 |
| At 8 s a tick, a save and a pause take the tick that the run has, and an input shows within two periods and about a second. | 47 |
| At that period, a drain, or a loss after a save, replays nothing. | 2 |
| A branch starts though its machines are late, and three lose power before its first tick. | 3 |
| A branch acknowledges no input beside the old `final`, and gives its origin's keys their old ticks. | 12 |
| A repartition whose `after` is outrun gets 409. | 1 |

A place's arrival is the first within 500 m, a large request gets its 401, and `/readyz` agreed with the windows in every trial.

**Not checked:** upgrades and `upgrade --replay`, `begun-` beside the snapshots, weather that runs out, `within`, the refusal to erase, `reduce=min`, proxies, the importers and the map.
Most of the older cases with single faults were not run. Two machines of three, and a `node` that misses the end, are known issues and were left out.

## Checks that were replaced

No second reader has checked these. The first three were changed after a trial had failed on them, and its record was judged again.

| check | before | now | why |
| --- | --- | --- | --- |
| a sound input gets 200 or 503 | always | An ignition may get 400 with "starts no fire", and must then not be in the log. | The manual says so. Our first version forgot ignitions on a firebreak. |
| a query's wait | 5 s | 5 s and the period beyond 100 ms | The manual gives "5 s and one period". Two waited 5.9 s for a tick of 6 s. |
| a stream from 0 | begins with tick 0 | or with a branch's first tick | A branch has no earlier records. |
| refounding | goes on by itself | must halt as `log_unconfirmed`, and go on after `trust-log` | The manual says so. Our first version looked only at statuses that list workers, and failed though the record has that halt. The mended case held with a new seed. |
| a standstill is explained | from the last tick | from when the next is due | guarantee 21 |
| observations and places | | have `erase` and `radius_m = 0`, and four more places have the default | They keep their old meaning so. |

## Again, after the testers' fixes

Six cases ran with fresh seeds, 247571 to 247576: three storms, a branch, rough endings with slow ticks, and a calm run. All held, in 125 episodes.
That build lacked only the rule that keeps idle spares from outvoting full links.
