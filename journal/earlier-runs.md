# Earlier runs

Most of these have been superseded by those in [docs/performance.md](../docs/performance.md). Each names its commit.

## One machine at bf123c2f

These ran on virtual machines with 32 AMD EPYC cores, one for the faults and one for the rest. Every tick of the hotspot runs had the golden totals. Figures in bold miss their targets.

    bench/failover.py --forecasters

| five faults with two replicas; nothing rolled back, and no query failed | three runs |
| --- | --- |
| worst gap, ms; the target is 150 | 131, 110, 112 |
| worst gap in the 10 s after any fault, ms | 113, 110, 111 |
| until the killed worker's shard has two replicas again, s | 2.6, 2.5, 2.4 |
| worst input delay before the faults, s; and when the leader is frozen | 1.42, 1.37, 1.41; 3.2, 3.2, 3.3 |
| queries: median, p99 and slowest, ms | 3.1, 2.7, 2.6; 68, 50, 50; 854, 966, 972 |

    bench/rollback.py scenarios/storm-120m.toml --workers 8 --threads 3 --paced-from 630 --kill-from 750 --moment before-save --recovery MODE --fault FAULT

| 67 to 71 ticks after the saved one | rollback | rebuild | target |
| --- | --- | --- | --- |
| killed: gap, s | 3.49, 3.22, 3.55 | **1.14, 1.06, 1.19** | 1 |
| frozen | 6.41, 6.29, 6.94 | **1.60, 1.38, 1.42** | 1.3 |
| all roles' processor time for 120 ticks without a fault, s | 125 to 131, and once 151 | 123 to 128 | 3% more |
| the workers' peak memory, MiB | 2,636 to 2,679 | 3,615 to 3,809 | |

**A frozen worker's rebuild took longer than [at 3674f9f and 50a4c98](rebuild.md#figures)**, where it was 1.22 to 1.29 s. Those commits did not run in turn with this one, and we do not know the cause.
The rebuilding runs step on seven workers, which hides the log's own cost.

    bench/measure.py scenarios/storm-120m.toml --workers 4 --threads 6 --tickgrid PROGRAM

| paced, in turn, only twice; 17 checkpoints each | 897f3e2 | bf123c2f |
| --- | --- | --- |
| all roles, processor seconds; the target is 0.65 of 897f3e2's | 770, 804 | **714, 688** |
| workers | 661, 688 | 619, 601 |
| stores | 69, 73 | 59, 54 |
| etcd | 36, 38 | 32, 30 |
| worst gap, ms | 112, 111 | 112, 110 |
| oldest saved tick, s | 8.9, 8.9 | 7.1, 7.0 |

Unpaced, the same 4 workers of 6 threads took turns with the `peer` on 24 ranks, which was started by `run_peer` of `bench/compare.py` and made as many checkpoints.

| seconds from tick 29 | checkpoints | tickgrid | `peer` | worst gaps of the two, ms |
| --- | --- | --- | --- | --- |
| `storm-120m` | 4 | 25.3, 25.7, 24.2 | 32.4, failed, 33.7 | 58; 877 |
| `valleys-120m` | 2 | 14.7, 14.6 | 16.5, 16.0 | 55; 406 |
| `light-120m` | 2 | 13.4, 12.9 | 13.7, 13.2 | 50; 849 |

The script rejected the `peer`'s second run of `storm-120m`, which took 32.7 s by its own count, and we did not keep the reason.

| `bench/fire_cost.py`, side by side | threads | processor seconds | MiB | cells | burnt |
| --- | --- | --- | --- | --- | --- |
| Santa Ana | 10 | 127, 125, 112 | 435, 435, 429 | 421,026,200 | 9,162,731 |
| `fire-125m` | 8 | 82, 80, 72 | 240, 242, 239 | 119,690,912 | 6,538,511 |
| `ordinary` | 1 | 14.7, 10.7, 9.6 | 344, 37, 37 | 803,704 | 185,736 |
| `ordinary-bare-300s` | 1 | 8.2, 4.3, 4.3 | 343, 36, 36 | 185,690 | 185,690 |

Each fire ended with the same digest in all three runs, and Santa Ana with the golden cells and burnt cells. In the first round the last two also imported the landscape.
897f3e2 did not run beside these, and `fire-2b` did not run.

## The wildfire before bf123c2f

These are the median and the worst of three runs of `fire_cost.py`, in turn with the last release. The large fires ran side by side on 32 virtual AMD EPYC cores.
Times are processor seconds unless they say "wall".

| | 897f3e2 | with memos | worst |
| --- | --- | --- | --- |
| Santa Ana, 3 threads | 582 | 121 | 139 |
| its memory, and its last checkpoint, in MiB | 6,060; 1,206 | 397; 245 | 409; 245 |
| exporting that, wall | 50 | 7.5 | 13.5 |
| `fire-125m`, 3 threads | 516 | 75 | 86 |
| `fire-2b`, 19 threads | 4,071 | 1,130 | 1,260 |
| its dearest tick after the first | 14.0 | 11.8 | 11.9 |
| its memory, in GiB | 26.3 | 2.5 | 2.5 |
| `ordinary`, 1 thread | 40.9 | 9.8 | 10.1 |
| the same through `up` on 4 threads, wall | 13.6 | 3.8 | 4.0 |
| `ordinary-bare-300s`, µs for each burnt cell | 83 | 21 | 21 |

The table is from before a stall in `fire-2b` was mended. In one run since, on 12 threads of another machine, it took 659 s, and its dearest tick 2.3 s.

## Queries and steps

    bench/query_rates.py scenarios/storm-120m.toml mix@1000 point@40000 mix@20000 different@6000 --seconds 4 --from-tick 280
    bench/measure.py scenarios/light-120m.toml --workers 4 --threads 6 --tick-ms 0

The two commits ran in turn, three times, on 32 AMD EPYC cores that 24 stepping threads, one gateway with HTTPS and the client shared. Every tick was right,
and no gap between ticks was over 141 ms. The gateway has since gained threads and a faster cipher, which have not been measured. In the later sections, every query still waited for the next tick.

| | 897f3e2 | afe22a3 | target |
| --- | --- | --- | --- |
| the forecasters' mix at 1,000 a second: median wait, ms | 65, 67, 65 | 3.2, 2.7, 3.1 | 5 |
| and p99 | 125, 128, 123 | 45, 42, 44 | 80 |
| served a second, of 40,000 points | 29,200, 28,500, 29,000 | **38,900**, 39,900, 39,500 | all |
| of 20,000 of the mix | 9,100, 8,600, 8,500 | **16,900, 17,600, 16,800** | all |
| of 6,000 windows that are all different | 3,400, 3,200, 3,600 | **4,800, 5,200, 5,100** | all |
| `light-120m`, unpaced, s | 13.6, 13.5, 14.2 | **14.4, 12.7, 15.0** | 0.9 of the saving `peer`'s 13.6, 11.9, 14.3 |

Figures in bold miss their targets. In the two overloaded rows both commits also refused queries, which are not counted: afe22a3 up to 12% of the mix.
`light-120m` is bound by the machine's memory. On one thread, hotspot takes about three quarters of the processor time that it took, and Life a third; [the journal](step-cost.md) has the method.

## Two replicas

On 128 machines of 5 cores, 1759953 hid a lost machine at 2 billion cells within a gap of 168 ms, and a fault of the network within 240 ms.
[The journal](runs-with-replicas.md) has those runs, and what the second replica costs. They have not been repeated with this source.

### Five faults on one machine

    make build
    bench/failover.py --forecasters

This runs `storm-60m`, paced, on 12 workers of 2 threads with two replicas and two gateways. Each commit ran three times on a virtual machine
of its own, with 32 AMD EPYC cores and 128 GiB. In every run all 900 ticks were right, nothing rolled back, and no query failed, at 980 a second.
The hosts have other tenants. "Stolen" is how long the 32 cores, added up, waited for the host during this run and the two of the next section.

| | 70d4522 | 3080bd0 |
| --- | --- | --- |
| worst gap of the run, ms; the target is 150 | 112, 114, 111 | 125, 113, **161** |
| after a worker is killed | 110, 108, 109 | 107, 110, **161** |
| after another is frozen for 5 s | 108, 110, 109 | 109, 113, 127 |
| after the leader is frozen for good | 110, 109, 111 | 107, 109, 120 |
| after etcd's leader is frozen | 112, 108, 108 | 113, 109, 112 |
| after a gateway is killed | 112, 111, 109 | 125, 109, 109 |
| until the killed worker's shard has two replicas again, s | 2.4, 2.6, 2.5 | 2.5, 2.5, 3.4 |
| worst input delay before the faults, s | 1.35, 1.35, 1.38 | 1.40, 1.39, 1.47 |
| and when the leader is frozen | 3.2, 3.2, 3.3 | 3.3, 3.3, 3.4 |
| query p99, ms | 132, 130, 130 | 176, 131, 190 |
| slowest query, s | 1.0, 1.0, 0.9 | 1.0, 0.9, 4.7 |
| stolen, s | 9, 4, 7 | 94, 147, 472 |

**One run of the six missed the target**, with gaps of 151 ms at tick 329, before any fault, and 161 ms seven ticks after the kill. Each time a
worker began 69 ms or more late, waiting for a neighbour's messages. The likely cause is the host, which withheld a tenth of that round's processor time.

### What the default of one replica costs

    bench/measure.py scenarios/valleys-120m.toml --workers 4 --threads 6 --tick-ms 0
    bench/measure.py scenarios/storm-120m.toml --workers 4 --threads 6 --ticks 250 --input-every 1

Commit 897f3e2, which has no replicas, ran in turn with a later one on the same machine of 32 AMD EPYC cores. That was 6231ba5 for `valleys-120m`, and 3080bd0 for the inputs. Every tick was right.

| | 897f3e2 | later | ratio of the medians |
| --- | --- | --- | --- |
| `valleys-120m`, unpaced, from tick 29 to the last, s | 15.4, 15.8, 15.0, 14.5, 14.6 | 15.5, 15.2, 14.9, 14.8, 14.6 | 0.99 |
| the workers' processor time, s | 420, 423, 403, 393, 398 | 416, 411, 403, 401, 399 | 1.00 |
| the stores' peak memory, MiB | 141, 155, 143, 138, 152 | 222, 318, 217, 192, 168 | 1.52 |
| `storm-120m`, worst delay of 12 inputs, ms; the target is 1,000 | 697, 688, 690 | 906, 830, 881 | 1.28 |

On a much busier host, 3080bd0 took 18.4, 25.8 and 16.4 s, against 17.3, 29.3 and 15.8: a ratio of 1.06.

## What the fixes since b246a04 cost

The figures below this section are from b246a04 or earlier. These runs had 4 workers of 6 threads, on one machine of 32 cores. The two commits
were run in turn, three times, and every tick was right.

| | b246a04 | 12c0fee | ratio of the medians |
| --- | --- | --- | --- |
| **`storm-120m`, paced, with `--repartition-every 30 --forecasters`** | | | |
| gaps over 200 ms | 0, 0, 0 | 0, 0, 0 | |
| worst gap, ms | 127, 122, 121 | 118, 112, 111 | 0.92 |
| query p99, ms | 112, 111, 112 | 120, 122, 121 | 1.08 |
| age of the saved tick at most, s | 8.9, 8.9, 8.9 | 8.9, 8.9, 8.9 | 1.00 |
| the workers' processor time, s | 659, 638, 638 | 675, 706, 683 | 1.07 |
| the stores' processor time, s | 46, 45, 46 | 65, 70, 68 | 1.49 |
| **`valleys-120m`, unpaced** | | | |
| from tick 29 to the last, s | 14.9, 15.4, 14.2 | 15.3, 16.4, 16.5 | 1.10 |
| the stores' processor time, s | 6.6, 7.2, 7.2 | 9.9, 12.9, 13.0 | 1.79 |

We did not find out which fix costs what. The likely ones are TLS on the links of `up`, and the checksum of each message.
At 7b509ed Santa Ana took about three times the processor time that it had, because [thin smoke is no longer dropped](bugs/bug-short-ticks-erase-smoke.md).
At c433745 a wildfire's spread in changing weather took 2 to 10 times as long, because [it now follows each wind](bugs/bug-swinging-wind-shrinks-the-fire.md).
Since 7bc58da a wildfire takes 1.5 to 2.4 times as long again, because [each tile also works out the fire around it](bugs/bug-arrivals-depend-on-the-tick.md).
Since af2b25e an import takes about 1.4 times as long, because [it reads its rasters twice](bugs/bug-failed-read-does-not-burn.md).

## Paced, on 80 large and on 300 small machines

These are the newest figures from many machines. The machines are cloud VMs with TLS and checkpoints, whose traffic goes through tunnels that use their cores. etcd, the
coordinators, the gateways and the clients had machines of their own. Every tick that the golden files have was right in every run, and no run rolled back.
[The journal](stalls.md) has the runs of the designs that we did not keep.

### 80 five-core machines

`storm-2b` ran with default options, a forced move every 30 s and the forecasters' load. The first three runs used 14ffe71 but for its last two rules
for relays: the savings were a fixed 64 MiB, and only neighbours relayed. Figures in bold miss their targets.

| | gaps over 200 ms | gap p99, ms | worst gap, ms | worst lag, ms | oldest saved tick, s | query p99, ms | longest imbalance, ticks | unforced moves, peak states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target | 0 | 150 | 200 | 500 | 20 | 250 | 9 | 3 |
| first run | 0 | 127 | 161 | 140 | **21.1** | **267** | **13** | 2.74 |
| second run | **1** | 129 | **207** | 195 | 19.8 | **292** | 8 | 2.59 |
| third run | 0 | 128 | 158 | 124 | 17.4 | **289** | 7 | 2.69 |
| 14ffe71 | 0 | 133 | 186 | 255 | 18.6 | **303** | **14** | 2.79 |
| c836766, only to tick 560 of 900 | 0 | 134 | 182 | | 14.3 | 275 | 62 | |
| `peak-2b` on 400 workers of one thread, without queries (14ffe71) | **1** | 141 | **227** | 192 | 15.6 | | 20 | 3.34 |
| the bare probe, on 400 processes | 0 | 126 | 154 | | | | | |

No healthy machine was evicted. In the gap of 207 ms, one worker waited 133 ms for the frames of another that had stepped for 37 ms. In the
gap of 227 ms, all workers had finished 127 ms earlier, and the leader was either not being run or waiting for a report. The imbalance is the longest stretch in which
some worker stepped for over twice the median. **At this size the gaps are no better than those of c836766 on the same machines.**

| one machine is made slow at 1.7 billion cells | worst gap | last late gap | oldest saved tick |
| --- | --- | --- | --- |
| target | 2 s | after 20 s | 40 s |
| capped at 200 Mbit/s, with the build of the first three runs | 1.98 s | 17.7 s | 30 s |
| the same with 16 MiB of savings for relays | **2.5 s** | 12.8 s | 25.5 s |
| half its processor time and 1% packet loss, which began earlier (an earlier build) | 0.24 s | 19 s | 22 s |

Unpaced, on earlier builds, `peak-2b` on 40 machines ran at about **7.5** ticks a second at 2 billion cells, with checkpoints keeping up. The target is 13.
The step alone took 85 ms on these machines, and c836766 was no faster on them: it reached tick 550 in 59.0 s, against about 59.8 s. Weak scaling from 8 machines
to 80 kept 88% of the rate, in one run of each, against a target of 75%.

### 300 one-core machines

`storm-600m` ran to its end. The targets are a p99 within 200 ms and a lag within 2 s.

| | workers | gaps over 200 ms | gap p99, ms | worst gap, ms | worst lag, s |
| --- | --- | --- | --- | --- | --- |
| 038d566 | all | 1 | 186 | 201 | 1.5 |
| again | all | 7 | 199 | 349 | 1.2 |
| again | default | 6 | 189 | 250 | 0.3 |
| on another set of machines: c836766, stopped at tick 140 | all | 68 | **785** | | **34** |
| on that set: an earlier build, which relayed after 60 ms of silence | all | 4 | 173 | 295 | 0.5 |
| the same | default | 1 | 169 | 209 | 0.2 |
| the same, but after 50 ms or more, adapting to the link | all | 4 | 185 | 210 | 1.3 |
| the bare probe on 256 of the machines of 038d566: a first short run, and 300 ticks | | 1, 13 | 182, 940 | 1,080, 1,122 | |

The targets are met, but the p99 has almost no margin, and every run had a late gap. The runs of 038d566 moved 4.0 to 4.3 times the peak state. In each of them, some
worker stepped for over twice the median for 250 to 520 ticks in a row, and we have not looked into why.

### One machine

Commit f9d1dc1 and c836766 ran in turn, three times, on 32 AMD EPYC cores. The host was busy in c836766's first round and in f9d1dc1's third.

| unpaced, seconds from tick 29 | c836766 | f9d1dc1 | ratio of the medians | f9d1dc1's worst memory and its limit, MiB |
| --- | --- | --- | --- | --- |
| valleys-120m, 1 worker of 24 threads | 16.7, 14.3, 12.5 | 14.5, 12.7, 12.8 | 0.90 | 2,288 of 2,445 |
| 4 of 6 | 23.8, 15.1, 13.5 | 14.1, 13.1, 13.7 | 0.90 | 2,574 of 2,589 |
| 24 of 1 | 20.3, 19.5, 19.1 | 20.1, 18.8, 18.7 | 0.96 | 3,179 of 3,549 |
| storm-120m, 1 of 24 | 29.3, 23.4, 23.0 | 24.5, 22.9, 22.4 | 0.98 | 2,440 of 2,559 |
| 4 of 6 | 30.6, 25.2, 23.9 | 24.2, 24.3, 23.6 | 0.96 | 2,671 of 2,703 |

It is no slower. The differences are within c836766's own range, so they show no gain either. On 300 workers, the fullest worker of `storm-2b` had at most
2.23, 2.20 and 2.16 times the median's cells from tick 150 to 250, against a target of 2.5. Paced Santa Ana's worst gap was 114, 116 and 114 ms, with 17 checkpoints in each run.

**`storm-120m` on 24 workers with `--link-mbit 200` misses its targets.** No machine was evicted, but the saved tick stopped advancing once the links were full.
It [now goes on saving](bugs/bug-full-links-starve-the-saving.md), and ticks pay for that with gaps of up to 3 s. The table is from before that.

| late gaps to tick 450, and in all | worst gap, ms | lag at the end, s | saved tick at tick 899 | workers' memory, MiB |
| --- | --- | --- | --- | --- |
| 3, 4 | 270 | 3.2 | 354 | 5,069 |
| 1, 6 | 260 | 1.8 | 369 | 4,988 |
| 5, 7 | 266 | 0.1 | 380 | 5,148 |

## With threads

These runs compare workers that have threads with commit 063af41, at which every core was a process. Every run of the two commits that the tables name is listed, and every
tick that the golden files have was right. The later sections describe 063af41 and the commits before it.

### One machine, 24 cores, unpaced

Commit 6d566e6 and 063af41 ran in turn, three times, on a virtual machine with 32 AMD EPYC cores. Checkpoints were ordered every 5 s, and the saved tick was
never more than 9.4 s old. No model's stepping kernel has changed. Each cell has the seconds from tick 29 to the end, and the ratio of the medians.

| | 063af41, 24 workers | 1 worker of 24 threads | 4 of 6 | 24 of 1 |
| --- | --- | --- | --- | --- |
| valleys-120m | 17.1, 14.0, 12.8 | 13.0, 11.9, 12.5: **0.89** | 13.5, 13.3, 14.1: **0.96** | 19.1, 19.5, 19.2: **1.37** |
| storm-120m | 28.9, 24.5, 23.8 | 23.5, 22.2, 23.5: **0.96** | 25.2, 23.4, 24.4: **1.00** | 32.7, 32.3, 31.7: **1.32** |
| light-120m | 13.5, 12.9, 12.3 | 11.5, 10.1, 10.8: 0.84 | 12.6, 10.7, 11.2: 0.86 | 15.3, 14.4, 14.4: **1.12** |
| Santa Ana | 8.7, 7.8, 8.2 | 7.2, 6.8, 7.1: **0.87** | 7.3, 6.7, 7.0: 0.86 | 9.4, 8.8, 9.1: **1.12** |
| target | | 0.85 | 0.90 | 1.10 |

Ratios in bold miss their targets. **Many single-threaded workers on one machine are now slower than they were.**
[The journal](threads.md#single-threaded-workers-are-slower) has an earlier batch, and what we know of the cause.

| the workers' peak memory in the worst run, MiB | 063af41 | 1 of 24 | 4 of 6 | 24 of 1 |
| --- | --- | --- | --- | --- |
| valleys-120m, with 915 MiB of cells | 3,217 | 2,274 | **2,605** | 3,479 |
| storm-120m, with 967 | 3,375 | 2,437 | 2,675 | 3,595 |
| light-120m, with 911 | 3,044 | 2,238 | 2,418 | 3,518 |
| Santa Ana, with 2,330 | 6,072 | 3,252 | 3,489 | 4,315 |

The target is 2.2 times the cells, plus 48 MiB for each worker and 16 for each thread. The one figure in bold is over it, by 16 MiB.
### Five-core cloud machines with TLS, unpaced

Commit dfc8a67 with one worker of five threads on each machine, against 063af41 with five workers. Three more machines held etcd, the
coordinators and the gateway, and the timing client had its own. Checkpoints were ordered every 10 s. The machines' traffic goes through
tunnels that use their cores, and their speeds differ. Half of the 80 machines were replaced between the old program's runs and the new
one's. Two earlier runs of storm-2b, made in turn with the old program on the same 80 machines, took 40.2 and 40.0 s (commit dda92f1, which
has [another upload throttle](threads.md#checkpoints-fell-behind)).

| | machines | 063af41 | dfc8a67 | gain | target |
| --- | --- | --- | --- | --- | --- |
| storm-2b, seconds | 80 | 82.9, 86.1 | 41.8, 40.7 | 2.05x | 1.5x |
| peak-2b at 2 billion cells, ticks a second | 40 | 10.0, 10.2 | 13.2, 13.8 | 1.34x | 13, but see below |
| 5 million cells a core, ticks a second | 8 | 29.3, 26.3 | 39.3, 37.8 | 1.39x | |
| | 80 | 20.2, 19.9 | 26.5, 25.3 | 1.29x | |
| the rate on 80 over that on 8 | | 72% | **67%** | | 75%, **missed** |

**Checkpoints did not keep up in the peak-2b runs of dfc8a67.** It completed 3 in each, and its saved tick grew 27 and 32 s old, where 063af41
completed 6 and stayed within 18.4 s. That flatters its rate. Commit fde2bda removes the cause, and the full size has not been run on it. On
storm-2b the saved tick was at most 18 to 21 s old for both programs. The runs at 5 million cells a core lasted 9 to 19 s and held at most one
checkpoint, and the new program's runs on 8 machines held almost none of one.

| for the mean machine | storm-2b: 063af41 | dfc8a67 | peak-2b: 063af41 | dfc8a67 |
| --- | --- | --- | --- | --- |
| neighbours of a worker | 103, 108 | 21, 21 | 29, 28 | 12, 12 |
| machines that it exchanges frames with | 75, 75 | 18, 18 | 28, 31 | 11, 12 |
| packets sent in a tick | 1,393, 1,407 | 229, 227 | 963, 957 | 432, 397 |
| MiB sent in a tick, with checkpoints and moves | 7.7, 7.7 | 4.9, 4.9 | 16.3, 16.2 | 10.1, 9.5 |
| the mean worker's step, ms | 17, 18 | 20, 20 | 43, 43 | 49, 49 |
| the busiest worker's step, ms | 66, 66 | 36, 35 | 82, 82 | 69, 67 |
| the worst gap at the client, ms | 719, 966 | 128, 125 | 224, 228 | 145, 138 |

`bench/series.py` makes such a series: see [README.md](../bench/README.md#on-separate-machines).

## On one machine

Virtual machines with 32 AMD EPYC cores (AVX2) that ran nothing else, a fresh one for each batch. 24 workers; etcd, coordinators,
stores, the gateway and the client share the same 32 cores. Checkpoints are on, every 5 s. Every run in the tables had the golden
totals in every tick. The hosts have other tenants: "stolen" is how many seconds the 32 cores, added up, waited for the host.

### Paced at 100 ms

Commit 5f3d5e3. **Each row is one run**, and none is left out. Times are in ms. "Late" counts gaps over 200 ms, and "moved" is in peak states.
The `peer` ran in turn with us, and the stolen time of our run includes that of the `peer`'s run after it.

| | options | gap p99 | worst gap | late | worst lag | balance p95 | moved | saved tick's age, s | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| valleys-120m | `--repartition-every 30 --forecasters --input-every 5` | 119 | 137 | 0 | 93 | 1.77 | 1.85 | 9.3 | 139 |
| | again | 107 | 111 | 0 | 62 | 1.43 | 1.68 | 9.3 | 10 |
| | again | 109 | **228** | **1** | 177 | 1.43 | 1.68 | 9.2 | 7 |
| | `--repartition-every 3 --worker-memory 160MiB` | **133** | 169 | 0 | **497** | 1.83 | 3.76 | 13.9 | 296 |
| | the same on another host, at 24cedcb | 113 | 126 | 0 | 76 | 1.51 | 3.16 | 9.3 | 18 |
| | `--kill coordinator@780 --kill worker@905` | 114 | 3,848 | 1 | 3,871 | 1.59 | 1.92 | 14.4 | 128 |
| flash-100m | `--repartition-every 30` | **125** | **217** | **1** | 184 | 1.58 | 2.39 | 9.2 | 38 |
| | again | 115 | 130 | 0 | 82 | 1.62 | 2.08 | 9.2 | 46 |
| | again | 111 | 117 | 0 | 55 | 1.51 | 2.08 | 9.2 | 2 |
| light-120m | none | 110 | 112 | 0 | 41 | 1.47 | 3.20 | 9.3 | 1 |
| | again | 109 | 111 | 0 | 44 | 1.46 | 3.03 | 9.4 | 1 |
| | again | 108 | 115 | 0 | 44 | 1.43 | 2.86 | 9.3 | 1 |

    make build
    bench/measure.py scenarios/valleys-120m.toml --workers 24 OPTIONS

| worst gap of each run, ms | valleys-120m | flash-100m | light-120m |
| --- | --- | --- | --- |
| tickgrid, as above | 137, 111, 228 | 217, 130, 117 | 112, 111, 115 |
| `peer`, saving every 5 s; each run had 11 to 13 late gaps | 1,290, 1,223 | 1,111, 1,027 | 881, 824 |
| `peer`, never saving | not run | 112 | 110 |

These runs, the controls among them, are older and were not repeated:

| | options | gap p99 | worst gap | late | worst lag | balance p95 | moved | saved tick's age, s | commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| valleys-120m | `--repartition-every 3` | 110 | **230** | **1** | 175 | 1.38 | 2.86 | 9.3 | 58d1d5a |
| | `--worker-memory 160MiB` | 108 | 112 | 0 | 66 | 1.40 | 1.71 | 9.2 | 58d1d5a |
| | `--workers 12 --scale 24@700 --scale 12@950` | 114 | 181 | 0 | **201** | 1.44 | 2.21 | 9.2 | 0672314 |
| | control: `--cutover pause` | 110 | 116 | 0 | 71 | 1.43 | 0.89 | 7.5 | 0672314 |
| | control: `--balance off` | 318 | 394 | 182 | 36,896 | 7.2 overall | 0 | 9.9 | 0672314 |
| flash-100m | `--repartition-every 3` | 110 | 120 | 0 | 61 | 1.47 | 3.63 | 9.3 | 58d1d5a |
| | control: `--cutover pause` | 116 | 148 | 0 | 92 | 1.67 | 1.32 | 7.4 | 0672314 |
| | control: `--balance off` | 369 | 412 | 202 | 38,352 | 6.95 | 0 | 11.2 | 0672314 |

![Gaps, the busiest worker's time and balance over three of the older runs of valleys-120m](../docs/images/valleys-120m.png)

Balancing is what keeps the pace. On one machine's free links, stopping to move costs little, and `pause` does about as well as
the default; they part on slow links, in [journal/cutover.md](cutover.md).

| target | figure, at 5f3d5e3 unless it says otherwise | |
| --- | --- | --- |
| with forced moves, no gap over 200 ms | two in eight runs, each during a move and a checkpoint. For 217 ms, one worker took 163 ms over its cells, where the median was 59. For 228 ms, on a quiet host, one waited 138 ms for messages from a neighbour that had worked for only 46; we do not know why | **missed** |
| with forced moves, gap p99 within 120 ms and lag within 200 ms | p99 in six of the eight, and lag in seven. The worst run, 133 and 497 ms, had the busiest host; on a quieter one the same options gave 113 and 76 | **missed** |
| a smaller worst gap than the `peer`'s | 228, 217 and 115 ms against its best of 1,223, 1,027 and 824, when both save. If it never saves, it is the steadier | met |
| the busiest worker within 1.15x of the mean in 95% of loaded ticks | in 2% of valleys-120m's at best; 95% are within 1.43x to 1.83x. These cores' speeds jump from tick to tick, and a steady, even load misses it too ([journal](balancer-noise.md)) | **missed** |
| valleys-120m's unforced moves within 3x the peak state | 1.92x, in the run with two deaths | met |
| no worker passes `--worker-memory 160MiB` | the largest peak resident size was 137 MiB | met |
| the saved tick at most 15 s old | 9.4 s; 13.9 s under the memory limit, and 14.4 s across a rollback | met |
| 12 to 24 workers and back with no gap over 200 ms | at 0672314: 118 ms on the way up, which took 8 ticks; 181 ms after the way down, which took 19. Twelve workers barely carry the peak (the busiest took up to 104 ms), and lag reached 201 ms | met for gaps, **missed** for lag |
| a worker killed at the peak: a new tick within 8 s | 3.8 s | met |
| the leading coordinator killed: within 2 s | a gap of 186 ms, and no rollback. That was not a takeover: `up` started the same coordinator again at once, and it led again. A standby takes over from a frozen leader in 542 to 620 ms with one replica, measured later ([journal](takeover.md#measurements)) | met |
| under the forecasters: the same gaps, query p99 within 250 ms, an input within 1 s | the gap of 228 ms above; 111 to 121 ms (worst 284) at 979 a second with no errors; 714 ms at worst of 54 | **missed** by that one gap |
| workers' memory within 2.5x the state plus 48 MiB each | up to 3,184 MiB of 3,440 allowed on valleys-120m, 2,817 of 3,040 on flash-100m, and 3,163 of 3,432 on light-120m | met |
| a paused cluster uses next to no CPU | at 0672314, once, on a busy Xeon: 0.22 of a core over 10 s, of which etcd has 0.18 and all 24 workers 0.02 | met, but for etcd |

A paced valleys-120m under the forecasters costs about 5.2 cores on average: in CPU seconds over its 102 s, workers 422, the gateway 48
(1 with no queries), stores 34, etcd 23 and coordinators 6.

### As fast as possible

Commit 937b59a. Time to finish in seconds, **every run**, with the median in bold. The programs ran in turn on one machine, in three rounds.
Its host was busier in the first round of valleys-120m and of flash-100m (38 and 24 s stolen, against 1 s or less in the rest).

| | valleys-120m | flash-100m | light-120m |
| --- | --- | --- | --- |
| tickgrid | 18.9, 14.1, **15.4** | 18.3, **14.3**, 13.3 | 12.9, **12.2**, 11.3 |
| [the baseline](baseline.md), 3d33922 | 23.1, **23.3**, 23.4 | 22.5, **22.7**, 22.8 | 18.0, 18.7, **18.2** |
| `ceiling`, which is the limit here | 14.8, **14.0**, 12.6 | 14.4, **13.3**, 12.2 | **9.5**, 9.6, 9.4 |
| `peer`, never saving | 16.4, **14.1**, 12.5 | 16.4, **16.1**, 13.5 | 10.3, **10.7**, 10.7 |
| `peer`, saving twice | 18.5, **14.2**, 12.8 | 19.1, **17.8**, 15.0 | 11.6, 12.4, **11.9** |
| checkpoints that we completed, at one every 5 s | 2, 1, 2 | 2, 2, 1 | 1, 1, 1 |
| worst gap of any run, ms: tickgrid, and the saving `peer` | 117 and 425 | 89 and 867 | 57 and 728 |

    bench/compare.py scenarios/valleys-120m.toml --workers 24 --tick-ms 0 --yardsticks FOLDER --peer-saves-every 351 \
        --variant 'baseline=--tickgrid ../baseline/build/bin/tickgrid'       # 201 for flash-100m and light-120m

| target | by medians | round by round | |
| --- | --- | --- | --- |
| within 1.2x of the limit on valleys-120m | 1.10x | 1.27, 1.01, 1.24 | met by medians, but in only one round of three |
| within 1.2x on flash-100m | 1.07x | 1.28, 1.07, 1.09 | met by medians, and in two rounds |
| within 1.5x on light-120m | 1.29x | 1.37, 1.27, 1.20 | met |
| finish valleys-120m before a `peer` that saves as often | 1.08x its time | 1.02, 0.99, 1.20 | **missed**: in the round that we won, we saved once to its twice |
| the same on flash-100m | 0.81x | 0.96, 0.81, 0.88 | met; in the third round we saved once to its twice |

The three ratios to the limit were 1.56, 1.49 and 1.84 at 58d1d5a and 0672314; [journal/one-machine.md](one-machine.md) tells what changed.
Read the new ones with this in mind:

- **Part of the gain is the model's, not the runtime's.** On one thread, `reference` takes 6.15 and 6.12 s over valleys-8m, and `ceiling` 7.13
  and 7.10. That 1.16x is more than our margin on valleys-120m and flash-100m, and [the same changes](hotspot-kernel.md)
  could speed up the yardsticks. light-120m shows the runtime's own cost best.
- Unpaced workers spin while they wait, as the yardsticks do, so both keep 24 cores busy. Our other roles add one or two more.

The wildfire model's figures are in [wildfire.md](../docs/wildfire.md#the-benchmark).

## On many machines

Cloud VMs (AMD EPYC) with TLS on, on a tunnelled network whose tunnel takes about half as much processor time as the workers. 400 workers
and 80 stores ran on 80 five-core machines, because 100 four-core ones were not to be had. Four more, of four cores, had etcd, the
coordinators and three gateways: **416 cores in all**. The client that timed the ticks shared the leader's machine, and each gateway's
machine made a third of the forecasters' load, so answers did not cross the network. Every tick of every run had the golden totals.
Checkpoints were taken every 10 s, and a tenth of the cells was moved every 30 s in the paced runs.

    tickgrid init scenarios/valleys-2b.toml --dir cluster --machines 'head[0-3],w[0-79]' --etcd 'head[0-2]' \
        --coordinators head0,head3 --gateways 'head[1-3]' --no-workers 'head[0-3]' --no-store 'head[0-3]' \
        --workers-per-machine 5 --repartition-every 30 --checkpoint-every 10
    tickgrid node cluster                                                     # on every machine
    bench/measure.py scenarios/valleys-2b.toml --attach https://head1:8700 --input-every 3 \
        --ca cluster/credentials/authority.pem --token-file cluster/credentials/operator.token
    bench/measure.py ... --forecasters --share 0/3                            # and 1/3, 2/3, at the other gateways

| paced | target | valleys-2b, whole (cec834e) | the same again | peak-2b (03ccb32) | the bare probe |
| --- | --- | --- | --- | --- | --- |
| ticks right | all | 4,200 | 4,200 | 900 | |
| cells, and cross-worker messages a tick, at the peak | | 2.01 billion, 48 million | 2.01 billion, 49 million | 2.01 billion, 48 million | |
| gap p99, ms | 150 | 131 | 127 | 123 | 141 |
| worst gap, and how many over 200 ms | none | 181, none of 4,170 | **235, 1 of 4,170, missed** | 166, none of 870 | 390, 2 of 590 |
| gap p99 and worst, in ticks with a move | | 132, 181 | 127, 235 | all of them | |
| in ticks with neither a move nor a checkpoint | | 111, 135 | 109, 113 | | |
| drift behind the schedule; worst lag, ms | none | none; 145 | none; 207 | none; 111 | |
| age of the saved tick, s | 25 | 18.7 | 18.5 | 18.7 | |
| query p99 at the three gateways, ms | | 129 to 133 | 126 to 128 | 122 to 210 | |
| input delay, worst, ms | | 807 | 751 | 747 | |

![Cells, gaps, tick time and balance over valleys-2b](../docs/images/valleys-2b.png)

The bare probe does 20 ms of arithmetic and sends like bytes, on the same machines, with no runtime at all: these networks stall by
themselves, and [relays](stalls.md) hide most of that. In the one long gap, tick 3,788, the frames of all five workers of one
machine came late to dozens of others, and to the last by 187 ms, though its sender had worked for only 18. So all of that machine's way out was slow, and no relay
avoids that. peak-2b also had two gaps over 200 ms among its first 30 ticks, which are start-up. valleys-2b starts on 64 workers, and [calls up the
rest](reserve.md) as it grows. The busiest worker takes about twice the mean, since machines differ and share their hosts.

**Other machines did worse.**

| valleys-2b, whole, one run each | gap p99 | worst | over 200 ms | worst lag | age of the saved tick |
| --- | --- | --- | --- | --- | --- |
| 100 four-core machines, before the reserve (f6e8614 with baa0b8f) | 188 | 460 | 34 | 2.2 s | 22 s |
| 50 eight-core machines, [one of them overloaded](overload.md) (06de37a) | 431 | 1,517 | 102 | 34 s | 192 s |

We have mended three things that the second showed, but have not repeated it. The balancer still does not see a link that is too slow for its machine.

| faults at the peak of peak-2b, in one run (cec834e) | target | |
| --- | --- | --- |
| the leading coordinator killed while ranges were moving | no rollback | none; a gap of 828 ms (it was started again at once, and led again) |
| 8 s later, a machine destroyed for good | a new tick within 25 s | 20.5 s, replaying 273 ticks |
| age of the saved tick | 25 s | **missed under these faults**: the checkpoint under way died with the leader, so it was 27 s old when the machine went, and 46 s at worst |

| unpaced, peak-2b scaled to 5 million cells a worker (`bench/scale_scenario.py`) | 40 workers | 100 | 400 | share at 400; the target is 70% |
| --- | --- | --- | --- | --- |
| ticks a second, over the whole run (03ccb32) | 27.9 | 25.1 | 18.3 | **66%, missed** |
| again (cec834e) | 27.0 | 24.0 | 17.3 | **64%, missed** |
| on 50 eight-core machines (06de37a) | 18.8 | | 10.9 | 58% |
| earlier, on four-core machines and from 36 workers (5722a03; 8f32efb for 400) | 24.6 | 21.8 | 15.8 | 64% |

The smallest size is 40, not 36, to fill whole machines. The mean worker is busy 18 or 19 ms at every size, and the busiest 30 ms of 40 workers and
40 of 400. [Fewer packets](fewer-packets.md) made every size faster, and left the share where it was. The bare probe kept 74% on the
four-core machines.

### The control plane with 2,000 processes

The same 80 machines, with 25 workers each. The scenario is peak-2b scaled to a quarter, with `ember_reach = 128` so that frames do not
[drown all else](overload.md), unpaced for 200 ticks; the table changed in 192 of them. Each cell has a run that saved only its last
tick (03ccb32), and then one that saved every 2 s (cec834e).

| | 400 workers | 2,000 |
| --- | --- | --- |
| from starting the machines to the first ticks, s | 1.0, 1.6 | 3.4, 4.4 |
| ticks a second | 63, 59 | 24, 14 |
| the leader's children in the tree | 45 | 48 |
| etcd over the run: transactions | 225, 215 | 268, 333 |
| and MB written | 0.6, 0.8 | 3.1, 9.6 |
| a worker's neighbours, mean | 15, 16 | 25, 25 |
| its open links, mean (of 2,000, a third were asked) | 98, 98 | 189, 278 |
| and most | 219, 213 | 590, 653 |

With 2,000 workers the leader took 17,000 messages a second and 0.56 of a core. Those messages and its 4,200 links grow with the workers, because
beats and profiles do not use the tree. That keeps up with 100 ms ticks, so we have left it. 1,000 machines would add 920 stores' beats,
which we have not run. A worker's links grow faster than its neighbours; a link stays open for a minute after its last use.

### A smaller cluster, and what TLS costs

Commit 0af52e2. valleys-120m ran paced on 13 machines, 6 of them with workers, with TLS and forced moves. A machine joined at tick 481
and another was drained by SIGTERM at ticks 855 to 865. All 1,050 ticks were right, with no rollback, and the worst gap was 130 ms.

With 36 workers on 9 machines, unpaced, in turn: 40.4 and 39.1 s with TLS, 35.5 and 34.4 s with `--insecure`. So TLS costs about 14%.

## An hour's soak

f6e8614 with baa0b8f, on a busy machine: 36,000 ticks on 4 workers, 1,431 epochs and no rollback. Each figure is for all processes of the role.

    tickgrid up bench/soak.toml --workers 4 --dir run --repartition-every 30 --stay &
    bench/soak.py run

| minute | 5 | 15 | 30 | 45 | 59 |
| --- | --- | --- | --- | --- | --- |
| resident MiB: workers | 104 | 106 | 105 | 103 | 103 |
| stores | 70 | 73 | 65 | 73 | 67 |
| coordinators and gateway | 32 | 35 | 35 | 36 | 36 |
| etcd | 168 | 176 | 175 | 176 | 179 |
| descriptors, all roles | 397 | 397 | 395 | 389 | 395 |
| disk MiB: stores | 42 | 60 | 45 | 48 | 48 |
| etcd | 366 | 366 | 366 | 366 | 366 |

The stores' archive of tick records does grow, but too slowly to show beside the checkpoints.

## Targets that those runs missed

This list is as it was written then. Several have been met since, and [the manual](../docs/performance.md) has the present figures.

| target | figure | what we would do next |
| --- | --- | --- |
| unpaced, within 1.2x of the limit on valleys-120m and flash-100m | met by medians (1.10x, 1.07x), with a faster kernel than the limit's; but three rounds of six took 1.24x to 1.28x | share tiles within a tick: [the last worker steps 1.3 times as long as the mean](one-machine.md#what-is-left) |
| finish valleys-120m before the MPI peer when both save | 1.08x its time | the same |
| the busiest worker within 1.15x of the mean in 95% of ticks | 1.43x on a quiet host, 1.83x on a busy one | The cores' own speeds jump by more than that; only sharing work within a tick could hide it |
| no gap over 200 ms with forced moves | two in eight runs, of 217 and 228 ms | find what held up one worker's messages in the second, on a quiet host |
| with forced moves, gap p99 within 120 ms and lag within 200 ms | 125 ms in one run of eight; 133 ms and a lag of 497 in another, both on busy hosts | share tiles within a tick, to ride out a core that the host takes away |
| lag within 200 ms while scaling from 24 workers to 12 | 201 ms | nothing: twelve barely carry the peak |
| the saved tick at most 15 s old, on flash-100m behind 500 Mbit/s links | 16.6 s | send two copies first, and let the stores make the third |
| valleys-2b: no gap over 200 ms | none in one run, and one of 235 ms in the next; 102 with [an overloaded machine](overload.md) | measure again, now that [slow machines are seen](slow-machines.md) |
| unpaced at 400 workers, 70% of the rate at 36 | 64% and 66% of that at 40 | let the workers of a machine share tiles within a tick |
| wildfire at 100 million cells, no gap over 200 ms | five in one run of four, on a busy host, the worst 238 ms; on a quiet one, 120 ms at worst | set a checkpoint aside without holding up the next tick |
| with threads, unpaced on one machine: 0.85x of 063af41 as 1 worker of 24, and 0.9x as 4 of 6 | 0.84x to 0.96x, and 0.86x to 1.00x | cut the cost of each message, and the wait for the last thread: [threads.md](threads.md#what-was-serial) |
| the same as 24 workers of 1 thread: at most 1.1x | 1.12x to 1.37x | [find the cause](threads.md#single-threaded-workers-are-slower), starting with the deleted shared-memory rings |
| storm-120m behind 200 Mbit/s links: no gap over 200 ms, no growing lag, and a saved tick that keeps advancing | it [saves to its end](bugs/bug-full-links-starve-the-saving.md), but falls far behind, with gaps of up to 3 s | send fewer bytes for each checkpoint |
| storm-2b on 80 machines: no gap over 200 ms | one gap of 207 ms in four runs, and one of 227 ms with 400 workers | [replicas](stalls.md#what-is-left) |
| the same: query p99 within 250 ms, and the saved tick at most 20 s old | 267 to 303 ms; 17.4 to 21.1 s | trace the slowest queries, which we have not done |
| the same: no worker above twice the median for 10 ticks | 7 to 14 ticks | see [relief.md](relief.md) |
| storm-600m on 300 one-core machines: no gap over 200 ms | 1 to 7 in a run, the worst 349 ms | find out why one worker stays above twice the median for hundreds of ticks |
| peak-2b unpaced on 40 machines: 13 ticks a second | 7.5, on machines whose step alone took 85 ms | measure on faster machines, before sizing a cluster for replicas |
| a worker's connections within three times its neighbours | 610 for 80 neighbours | nothing: [dialling on demand is worse](warm-links.md) |
| fewer lines of code for links and load than at c836766 | [2,188 against 1,764](bulk-bytes.md#how-much-code-there-is) | |
| two replicas: no gap over 200 ms under any fault | 204 ms once in 21 faults on 200 cores; 218 and 240 ms after two of seven on 640; up to 2 s on very busy hosts | [pair a lost zone's survivors, and drop a slow replica at once](replicas.md#what-the-full-size-found) |
| two replicas without faults: gap p99 within 115 ms, and none over 150 | 150 and 191 ms | quieter hosts, or more cores |
| one replica: a destroyed machine costs at most 12 s at full size, and 2 s on one machine | 25 s; 2.0 to 2.9 s | [replay only the lost ranges](recovery.md#where-a-rollbacks-time-goes) |
| one replica, one link capped: on time again within 20 s | 25 s, and the lag did not shrink, on busy hosts | measure again beside an older build |
| 300 one-core machines keep the schedule | 5.8 s behind with one replica, and 21 s with two | [the slowest step is three times the median](forwarding.md#what-we-measured) |
| peak-2b on schedule on 40 machines | 4.2 s behind | find the number that suffices |

## Once on the performance page

### Balancing

Balancing is what keeps the pace. These are three runs of `valleys-120m` on one machine, at 0672314 or 58d1d5a:

![Without balancing the gap between ticks grows to 400 ms; with it, it stays at 100](../docs/images/valleys-120m.png)

### The three ways to recover

On one machine, one of eight workers was struck just before a save, near the peak of `storm-120m`. [The rebuild's gaps](the-crew-keeps-it.md#figures) are of c8343fbc.
They had only 16 to 19 ticks to replay, a saved tick 6 s old, and an input delay of 0.9 s.
The rest are of 8d7ff957, where [the three ways took turns](rebuild-gap.md#the-three-ways). The last four rows cover the 120 ticks before the fault.

    bench/rollback.py scenarios/storm-120m.toml --workers 8 --threads 3 --paced-from 600 --kill-from 720 --moment before-save --fault FAULT OPTION

| | `--recovery rollback` | `--recovery rebuild` | `--replicas 2` |
| --- | --- | --- | --- |
| gap after `kill`, s | 3.23 (3.33); target 8 | 0.15 (0.16); target 0.2 | 0.11 (0.11) |
| gap after `freeze`, s | 6.08 (6.11) | 0.14 (0.15); target 0.3 | 0.11 (0.11) |
| worst gap with no fault, from a cold start, ms | 141 (141) | 141 (146) | 158 (168) |
| processor seconds of all roles | 115 (118) | 116 (118) | 206 (209) |
| the workers' peak memory, MiB | 2,665 (2,714) | 3,563 (3,715) | 4,855 (4,898) |
| sent by the workers, checkpoints included, MiB | 6,960 (7,081) | 6,893 (7,029) | 6,757 (6,870) |

### Queries against 897f3e2

4fdc69b8 [took turns](one-machine-record.md#in-turn-with-897f3e2) with the last release, 897f3e2, on one machine, which 24 stepping threads, a gateway with HTTPS and the client shared.
No gap was over 145 ms.

    bench/query_rates.py scenarios/storm-120m.toml mix@1000 point@44000 mix@21000 different@7000 --seconds 4 --from-tick 280

| offered each second | 897f3e2 | 4fdc69b8 | target |
| --- | --- | --- | --- |
| 1,000 of [the forecasters' mix](../bench/README.md#on-one-machine): median wait, ms | 67 (70) | 2.2 (2.7) | 5 |
| their p99, ms | 130 (153) | 40 (43) | 80 |
| 44,000 points: served | 23,900 (18,600) | 43,400 (**37,200**) | 40,000 |
| 21,000 of the mix | 9,100 (7,900); up to 16% failed | **19,990** (**18,600**); up to 8% failed | 20,000 |
| 7,000 windows that are all different | 3,300 (2,800); up to 4% failed | 6,800 (6,700); up to 3% failed | 6,000 |

### Wildfires against 897f3e2

These are processor seconds on one machine. [897f3e2's runs](wildfire-stalls.md#the-runs) were on another such machine than [a1e99fae's](one-machine-record.md#wildfires).

    bench/fire_cost.py bench/fires/fire-125m.toml --threads 12

| | threads | 897f3e2 | a1e99fae | target |
| --- | --- | --- | --- | --- |
| Santa Ana: 421 million cells, 9.2 million burnt | 12 | 654 | 103 (109) | a sixth |
| its memory, in MiB | 12 | 6,167 | 427 (432) | an eighth |
| its last checkpoint, in MiB | 28 | 1,206 | 263 (263), at fdb42e38 | a quarter |
| `fire-125m`: 120 million, 6.5 million burnt | 12 | 539 | 71 (74) | a sixth |
| `fire-2b`'s dearest tick after the first: 1.9 billion, 105 million burnt | 32 | 14.6 | 1.68 (1.88), at 823a1120 | 2 |
| `ordinary`: 804,000, 186,000 burnt | 1 | 44.1 | 9.2 (9.3) | a quarter |
| the same through `up`, in seconds on the clock | 4 | 13.2 | 3.7 (3.7), at fdb42e38 | 5 |
| `ordinary-bare-300s`, in µs for each of 186,000 burnt cells | 1 | 93 | **17.2** (**17.4**) | 17 |

With crown fire and the default embers, two fires grew four and eight times as large, and a burnt cell cost 0.8 to 1.0 times as much (fdb42e38; target 1.5).

### Checkpoints, and the first whole version

Without AVX-512, [sending and storing a checkpoint](links-within-a-machine.md#what-it-gained) took **4.1 to 4.8** processor seconds for each GB (target 3).
That is with all three stores on the workers' machine. Each copy on another machine adds about 1.5, besides the network's own cost.

The first whole version, 3d33922, [took turns with a1e99fae](one-machine-record.md#in-turn-with-3d33922) on `flash-100m`, three times. Unpaced, the later one took
0.62 of the time, and so saved half as often. Paced, it took 0.79 of the processor time, and its worst gap was 114 ms against 146.
