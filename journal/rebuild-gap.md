# Where a rebuild's gap goes, and which recovery to choose

## The problem

At `storm-120m`'s peak, [a rebuild](rebuild.md) took 1.06 to 1.19 s for a killed worker and 1.38 to 1.60 for a frozen one. The targets are 1 and 1.3 s. **Both are still missed.**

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

**They have still not run side by side.** [Rolling back and rebuilding have](earlier-runs.md#one-machine-at-bf123c2f), on `storm-120m`. Two replicas fit only with half its cells, and were struck by another script.
Nobody has compared the bytes. This would do it, in about ten minutes for three rounds, with `--recovery rollback`, `--recovery rebuild` and `--replicas 2` in turn:

    bench/rollback.py scenarios/storm-60m.toml --workers 8 --threads 3 --paced-from 600 --kill-from 720 --moment before-save --fault FAULT MODE

What we have favours **rebuilding as `init`'s default for a paced run**. It cuts the gap to a third or a quarter, for no processor time that we could measure, two fifths more memory and a spare.
Only two replicas keep the gap under 200 ms, and they double the cores. An unpaced run gains little from either.

## What the default needs

We leave it at `rollback` for now, since a change would alter most tests that lose a worker.

1. **Tests of a rollback must ask for it.** Those in `tests/cluster` and `tests/faults` that wait for a new generation, or for replayed ticks, need `--recovery rollback`. So do `bench/rollback.py`'s users,
   and the transcripts and scenarios if `CoordinatorOptions`' own default changes. The fault tests then need a configuration that rebuilds, in which `WITH_ONE_REPLICA` excuses no rollback.
2. **The spare changes what users see.** From four workers on, one has no cells. `test_scaling_up_and_down` waits in vain for five, as would any user of `await_all_loaded()` with four or more.
   Either they pass `--use-all-workers`, or `up` keeps no spare and only `init` changes its default. We prefer the second: under `up` a killed worker restarts, and is its own heir.
3. **Old cluster files must keep rolling back**, or the changelog must say that they lose a machine to the spare.
4. **A second fault can make it slower than a rollback**, since [a cut path or a frozen helper](rebuild.md#not-done) is waited for.

## What the one rule of blame needs

Four parts still judge who holds the run up: `Suspicion`, `HealthMonitor`, `BlockedWorkers` and `PathWaits`. `Rebuilds::Losses` is already the one place where their verdicts are acted on.

1. `Suspicion` finds only the silent. It must also follow the waits of workers that do answer to the path at their end, and blame the machine that is on the most such paths. A worker that is cut off from its peers would then cost a second or two, not 25.
2. `PathWaits` already adds up waits by path. It should also take the waits that `HealthMonitor` reads from published ticks, and give one figure for each machine: the time that it has cost since the last save.
3. One rule then compares that with the price of each remedy: a smaller share, a rebuild, a drain or a rollback. A rebuild is cheap to begin, so its threshold can be low.
4. The other three can go only if that rule also serves `rollback` and two replicas, where a wrong verdict is dear. `slow_machine_test.cpp`, `blame_test.cpp` and `slow_links_test.cpp` must pass under it in each mode.
