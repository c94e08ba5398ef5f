# Where a rebuild's gap goes, and which recovery to choose

## The problem

At `storm-120m`'s peak, [a rebuild](rebuild.md) took 1.06 to 1.19 s for a killed worker and 1.38 to 1.60 for a frozen one. The targets are 1 and 1.3 s. At full size it took 9.3 s, for a target of 4. [A better crew](rebuild-crew.md) came after the trials on this page.

## Where the time goes

72974898 has each member of the crew log its ticks, and reads the constants below from the environment. It ran on 32 virtual AMD EPYC cores, with 8 workers of 3 threads.
One is the spare, so seven step, and **the crew is six**. These are one run each, in milliseconds, with 66 ticks to replay.
That script compares no tick with the golden file, so its figures explain the gap and prove nothing. Two further runs gave none, since the run ended before the script had seen its moment and 60 more ticks.

| | killed | frozen | the limit |
| --- | --- | --- | --- |
| from the last tick until the rebuild begins | 101 | 261 | the restart; or a period, and two waits of 80 |
| loading | 183 | 168 | three stores each read and encrypt on their own, and chunks that straddle windows go out twice |
| the replay | 607 | 711 | 451 and 495: 66 live steps of 41 and 45, shared by six |
| of which the mean member steps | 474 | 547 | |
| and waits for the slowest of each tick | 90 | 124 | |
| the hand-over | 154 | 128 | about 150 MB through the heir's one network thread |
| the entry in the log | 4 | 4 | |
| the heir's two ticks | 80 | 93 | two live steps |
| **the gap** | **1,129** | **1,365** | 973 and 1,149 with a perfect replay |

So the replay is within 1.35 to 1.45 of its limit, and even a perfect one would barely meet the first target. No constant can close that.
`fire-125m` took 410 ms for a kill: 79, 68, 194, 30, 6 and 33.

**We found no sign that the frozen case had become slower.** It is the killed case and 0.16 s. One build gave 1.28 to 1.54 s, mostly following the cost of the victim's shard, which took the crew 500 to 585 ms.
3674f9f was not run again beside it.

## What was tried

Each is one run, and runs differ by 0.1 s or more with the victim's shard, so only a large gain would have shown. None was kept.

| | killed | frozen | |
| --- | --- | --- | --- |
| as it is: six windows each | 1.13 | 1.37 | |
| two windows each | 1.17 | 1.28 | Loading gains 20 ms, and the wait for the slowest loses 20 to 50. |
| 16 windows each, and 12 chunks fetched at once in place of 3 | 1.35 | 1.54 | Loading takes 70 to 130 ms longer, and the wait is hardly shorter. |
| 12 chunks at once, and a hand-over in pieces of 512 KiB in place of 4 MiB | 1.27 | 1.47 | Neither phase is quicker. |
| no digests before the last replayed tick | | | Not built. We guessed a tenth of the replay, and `perf` says under 5%. |

## What would meet the target

These are estimates. Each changes the messages, or the model in `rebuild.pml`.

| change | gain, ms |
| --- | --- |
| Idle workers join the crew, and are sent the old tables. After a kill there are two, so the crew is eight and not six. | 150, and 20 of the hand-over |
| The crew also steps the recorded tick, and sends its frames, so the heir steps only one | 35 |
| The crew keeps its tiles, and the balancer moves them later | 150 |
| The balancer moves less between two saves, or windows change with the tick | up to 100 |

An operator can have the same today from `--checkpoint-every 3`, by arithmetic: each second less saves 0.09 s.

## The three ways

They ran in turn at 8d7ff957, on 32 virtual AMD EPYC cores. [The manual](../docs/performance.md#what-does-a-fault-cost) has the command. These are all 18 runs, in order;
in the rows of six, freezes and kills alternate. Every paced tick had the golden totals: 181 to 270 in each run, from tick 600 to 60 after the fault. The script does not read the run-up's ticks.

| | rollback | rebuild | two replicas |
| --- | --- | --- | --- |
| shards | 8 | 7, and a spare | 4 |
| killed: gap, s | 3.09, 3.23, 3.33 | 1.00, **1.12, 1.15** | 0.11, 0.11, 0.11 |
| frozen | 6.11, 6.07, 6.08 | 1.27, 1.26, 1.29 | 0.11, 0.11, 0.11 |
| ticks since the saved one | 66 or 67 | 67 or 68 | 84 to 92 |
| a save took, s | 2.0 to 2.1 | 2.0 to 2.1 | 2.1 to 4.3 |
| worst gap before the fault, ms | 140, 141, 139, 141, 141, 140 | 145, 141, 141, 141, 146, 139 | 168, 153, 164, 155, 156, 159 |
| processor seconds, from the cold start to tick 720 | 116.1, 111.3, 117.4, 113.0, 118.1, 110.8 | 117.9, 113.3, 116.7, 115.5, 117.8, 114.1 | 206.4, 198.4, 209.2, 206.3, 206.0, 205.1 |
| the sum of the workers' peaks by then, MiB | 2670, 2659, 2696, 2630, 2714, 2640 | 3715, 3481, 3549, 3415, 3577, 3580 | 4814, 4860, 4849, 4898, 4881, 4807 |
| sent by the workers by then, MiB | 6899, 7021, 7067, 6886, 7081, 6795 | 7029, 6842, 6894, 6754, 6932, 6891 | 6796, 6836, 6870, 6227, 6717, 6328 |

- **Rebuilding took 1.4% more processor time** by the medians, and from 0.6% less to 3.0% more by pairs. The target is 3%. It steps on seven workers, which hides some of the log's cost.
- **The frozen case is no gain of ours.** Nothing was changed to speed it up since [bf123c2f](earlier-runs.md#one-machine-at-bf123c2f), and the rollbacks were quicker here too. The host differs, and the fault came earlier in the scenario.
- **We had guessed that two replicas fit only with half the cells.** They ran with all of them, and with no gap over 168 ms. But their saves slowed, there were no queries, and the script does not report the lag.
- **The bytes do not tell the ways apart here.** By arithmetic most are checkpoints, and the replicas have half as many shards. The bytes and memory of the recovery itself were not counted.

This favours **rebuilding as `init`'s default for a paced run**. It cuts the gap to a third or a fifth, for a third more memory and a spare. [At full size](full-size-proofs.md#faults-at-full-size) the case is weaker:
in one run, with an older saved tick, it only halved the gap, for much more memory. Only two replicas keep the gap under 200 ms, for 1.8 times the processor time and memory on the same workers. An unpaced run gains little from either.

## The default

`init` chooses `rebuild`. `up` keeps `rollback`: its workers share one machine's cores, a spare would idle an eighth of them, and its users count the workers that have cells.
A cluster file of 897f3e2 names no recovery, and one of 7f33610e names `rollback`, so both go on as they were.

The fault tests' `defaults` now rebuild, except for the trials that provoke a rollback. The other three configurations ask for `rollback`.

**With no idle worker, a machine that stays away still costs a rollback.**

| option | judgement |
| --- | --- |
| A survivor steps the lost shard beside its own | The sealed tables name that shard for ten more ticks. So it needs two tick loops, two reporters and two checkpoint writers in one process, and a roster in which one id has two shards. Not built. |
| Each `node` starts a further worker that only inherits | It costs no core, but two workers' `--worker-memory` would exceed the machine. Not built. |
| A machine that is evicted for its link inherits | 300 MB go in at 200 Mbit/s and then out again, which takes longer than the rollback. Not built. |
| **Keep the spare even in a busy run, if it is at most a 32nd of the workers** | Chosen. Using it gained at most 3%, which is what a rebuild may cost anyway. |

So it remains for runs of up to three workers, busy ones of under 32, those that are over a third full, `--use-all-workers`, and the ten seconds and one drain after a loss.

## What the one rule of blame needs

Four parts still judge who holds the run up: `Suspicion`, `HealthMonitor`, `BlockedWorkers` and `PathWaits`. `Rebuilds::Losses` is already the one place where their verdicts are acted on.

1. `Suspicion` finds only the silent. It must also follow the waits of workers that do answer to the path at their end, and blame the machine that is on the most such paths. A worker that is cut off from its peers would then cost a second or two, not 25.
2. `PathWaits` already adds up waits by path. It should also take the waits that `HealthMonitor` reads from published ticks, and give one figure for each machine: the time that it has cost since the last save.
3. One rule then compares that with the price of each remedy: a smaller share, a rebuild, a drain or a rollback. A rebuild is cheap to begin, so its threshold can be low.
4. The other three can go only if that rule also serves `rollback` and two replicas, where a wrong verdict is dear. `slow_machine_test.cpp`, `blame_test.cpp` and `slow_links_test.cpp` must pass under it in each mode.
