# Halving the tick at full size

**The tick is not halved.** On 50 machines of 8 cores it takes about 0.77 of 3dd28d8b's time in `ridges-2b`, and 0.89 in `storm-2b`. The paced runs are late less often, and still miss every target.
The worker's own costs fell as planned. What is left is the wait for the worst machine of the moment.

At 3dd28d8b, a tick of `ridges-2b` took 195 ms on 50 machines of 8 cores, where the limit is 32, and the machines were idle for 60% of it.

## Two faults of the instruments

- **The forecasters were no open loop.** Each waited for its answer, so at 200 ms a tick its queue grew without end, and the p99 was the run's length. A client now opens up to five connections. The slow readers keep one, and are reported apart.
- **The tracer subtracted the clocks of two different threads.** It now gives the mean over all the threads that step.

Each has a test that fails without its mend. The queries' figures below therefore cannot be compared with earlier pages'.

## The rig

`bench/thread_cost.py` holds `ridges-2b` at tick 800, and shrinks it to eight machines in network namespaces, with TLS and the same reach.
Before any change, each sent 7.0 MB a tick and its loop worked for 62 ms, against 7 MB and 66 ms on the real machines. It has no tunnel and no stolen cores.

## The questions, written before the runs

1. What does a real machine spend on a tick beside the worker: the tunnel, the kernel, page faults and wake-ups? The rig has none of those costs, and they decide whether to save bytes, packets or instructions. Eight machines of 8 cores with the rig's fire answer that.
2. What does each change gain by itself on real machines? The same eight answer that for all but the balancer's.
3. Is the tick half of 3dd28d8b's, and does the paced run keep its targets? The slowest of 50 machines decides that, so it needs all 50.
4. What do the changes cost `fire-2b` on those, and `storm-600m` on 150 machines of two cores?

## What was changed

| change | by itself | account |
| --- | --- | --- |
| frames are counted by their headers | on 8 real machines, the loop 25 to 17 ms and the boundary 5 to 1.4 | [payloads](payloads-off-the-loop.md) |
| threads pool their far messages | the workers' processor time 0.85 of before, and 53 frames a tick for 172 | [pooled messages](pooled-messages.md) |
| links have threads | the loop 25 to 13 ms; **no gain in the tick is shown** | [link threads](link-threads.md) |
| Reno in place of BBR | **level on a quiet set** (66 and 69 ms against 65, 72 and 70). On one with bad machines it gained only after a correction for stolen time | the same |
| saves are an even trickle | on 8 machines, 79 ms against 95, and no gap of over a second | [even saves](even-saves.md) |
| threads sleep on their own cores | the median step 29.2 to 27.4 ms, in three runs each | [pooled messages](pooled-messages.md) |
| the balancer follows elapsed time, and tidies less | `storm-2b` 78 and 65 ms against 82 and 84; `ridges-2b` 101 and 92 against 105 and 96. Merges ship 2 GB for 13 | [shared hosts](shared-hosts.md) |

The races on 8 machines are single runs unless a row says otherwise, and differences of 8 ms are noise there.

## The last set

These are all its runs but one to warm up, made in turn with `bench/series.py`, with TLS and the defaults. The new build is 324afa1e, which lacks three later fixes that do not touch a usual tick.
There were three heads and two forecasters' machines of 4 cores. The machines share their hosts, and their tunnels use their cores. The bare lockstep on 36 took 23 ms a tick, and 56 at worst. **Every tick of every run was right.**

### Unpaced

| a tick, ms | 3dd28d8b | the new build | the medians' ratio | target |
| --- | --- | --- | --- | --- |
| `ridges-2b`, ticks 700 to 899 | 173, 245, 181 | 126, **245**, 139 | **0.77** | 0.5 |
| `storm-2b`, ticks 320 to 539 | 125, 95, 98 | 81, 87, 97 | **0.89** | 0.5 |

### Where the time goes

This is each scenario's median run. The limit is the workers' processor time in a tick, less their loops', over all 400 cores.

| ms | `ridges-2b`, 3dd28d8b | `ridges-2b` | `storm-2b`, 3dd28d8b | `storm-2b` |
| --- | --- | --- | --- | --- |
| **a tick; the limit** | **181; 31** | **139; 31** | **98; 26** | **87; 30** |
| the step has begun: half; 90%; the last of the machines | 0; 36; 83 | 0; 11; 76 | 0; 39; 66 | 0; 26; 57 |
| the step has ended | 53; 104; 162 | 42; 68; 134 | 39; 81; 114 | 39; 73; 104 |
| all frames are here | 177; 208; 249 | 139; 150; 208 | 95; 133; 159 | 87; 113; 140 |
| the first 90%: stepping; waiting for a core or a stage; for frames; for the next step | | 26; 13; 102; 2 | | 27; 11; 50; 1 |
| the loop's thread, on the median machine | 62 | **10** | 28 | **7** |
| the median step; its threads' mean processor time | 53 | 42; 28 | 38 | 40; 29 |
| the longest step; its processor time; its wait for a core | 109 | 93; 43; 22 | 66 | 64; 33; 15 |
| the mean machine's cores: in programs; in the kernel; taken by its host; **idle** | 1.7; 0.9; 0.4; **5.0** | 1.7; 1.0; 0.5; **4.9** | 2.3; 0.8; 0.5; **4.4** | 2.7; 1.1; 0.6; **3.6** |
| MiB that it sends in a tick, with saves and moves | 17.1 | 11.9 | 7.9 | 8.3 |
| the share of the time in which its disk had a request | 11% | 9% | 9% | 11% |
| its worker's peak memory, MiB | 1,892 | 2,242 | 1,517 | 1,700 |

The new limit includes the links' threads, which do what the loop did. The median step is 1.4 to 1.5 times its threads' processor time, where the aim was 1.2. The tunnel and the links take their cores meanwhile.

## Paced

Each run had the forecasters, an input each second and a forced move every 30 s.

| | worst gap, ms | gaps over 200 ms | worst lag, s | oldest saved, s | queries' p50; p99, s | failed queries | worst input delay, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the target | 200 | 0 | 0.7 | 20 | p99 0.25 | | |
| `ridges-2b` | 296 | 14 | 4.4 | 26 | 0.48; 43 | 184 | 2.0 |
| | 290 | 5 | 2.6 | 23 | 0.12; 4.6 | 0 | 1.3 |
| | 368 | 15 | 4.2 | 25 | 0.18; 12 | 114 | 2.1 |
| the same, by 3dd28d8b | 1,237 | 21 | 8.4 | 43 | 0.18; 10 | 0 | 1.5 |
| `storm-2b` | 280 | 4 | 0.45 | 28 | 0.21; 16 | 0 | 1.7 |
| | 223 | 7 | 1.3 | 36 | 0.11; 3.0 | 0 | 1.3 |
| | 622 | 3 | 1.6 | 30 | 0.18; 5.5 | 0 | 1.2 |
| `fire-2b` | 120 | 0 | 0.02 | 6 | 0.09; 23 | 25 | 1.4 |
| the same, by 3dd28d8b | 130 | 0 | 0.04 | 6 | 0.10; 27 | 7 | 1.1 |

**The queries' figures say more of the heads than of the workers.** In the first two runs, a host took over 2 of one gateway's 4 cores, and it could not send its 90 MB/s of answers. We did not look into the other runs.
`fire-2b` and 3dd28d8b have the same tail. On an earlier set, `ridges-2b` had 51 and 405 ms with the same forecasters. Give the heads 8 cores next time.

## What stands in the way

Over half of a tick is the wait for frames from one to three machines. Which they are changes within 10 to 60 s.

1. **The last machine's frames are late by as much as its step.** The latest marker of a tick took 40 to 105 ms after it was written in most runs, and the median one 2 to 7. In one run of `storm-2b` on an earlier set, one machine sent the latest in 166 of 211 ticks, though its steps were as short as any.
   The balancer sees only steps, so such a machine keeps its share. It should count the time until the frames have arrived.
2. **In `ridges-2b`, the longest step now has more work**: 43 ms of processor time against 28. Pulses of growth outrun the moves, and a machine that ships 3 MB a tick is later still.
   In the run of 245 ms, one worker had three times the median work and 15 MB of messages a tick, and took all 200 ticks to shed that. 3dd28d8b took 245 just before, for a starved machine. **We do not know whether the new balancer made that worse**, as it may by loading steady machines.
3. **Hosts take cores.** On our worst set, the worst machine of each second was 5.6 times slower than a free one. A replay that leaves out the worst 5 to 15 within 2 s, at no cost, still has 3.4 to 3.9.
   There `storm-2b` took 172 ms with the first changes, and 165 by 3dd28d8b.
4. **Saves are nearly half of the bytes**, and a slow machine's part keeps the saved tick old.

On 8 quiet machines with the same cells each, the tick is 41 to 46 ms, which is twice their steps' processor time. So the runtime alone is near the aim, and 50 shared hosts are not.

## What it costs elsewhere

| | 3dd28d8b | the new build |
| --- | --- | --- |
| `storm-600m` on 150 machines of 2 cores, unpaced: a tick, ms | 97 | 66, 68 |
| the same, paced: worst gap, ms; least reserve, ms; a worker's peak memory, MiB | 104; 410; 417 | 104; 364; 410 |
| `fire-2b` on 50: the mean worker's cores; its peak memory, MiB; the highest peak | 0.55; 468; 852 | 0.58; 444; 1,067 |

The bare lockstep on 100 of the 150 took 27 ms. Unpaced workers at full size peak up to 20% higher, since they keep memory that they will use again.

These are on a machine of 32 cores that ran nothing else, in turn, with `bench/measure.py SCENARIO --workers 4 --threads 6 --tick-ms 0`. Each is the median of three, with the worst.

| | seconds, 3dd28d8b | the new build | the workers' peak MiB, 3dd28d8b | the new build |
| --- | --- | --- | --- | --- |
| `storm-120m` | 24.6 (24.9) | 24.9 (24.9) | 4,647 (4,844) | 4,617 (5,053) |
| `light-120m` | 12.0 (12.1) | 11.5 (11.7) | 5,535 (5,616) | 6,222 (6,265) |
| `fire-125m` | 4.15 (4.23) | **4.57 (4.59)** | 886 (900) | 928 (972) |

**The wildfire on one machine is a tenth slower**, and takes a tenth more processor time. A second comparison, with the build just before these changes, was too noisy to say whether they are the cause: 4.45 s against 4.40, and 4.15 against 4.24 with one worker.

## Wrong guesses, and our mistakes

- **"A long memory of stolen time is best."** In the replay, a half-life of 60 s gave 4.7 where 2 s gave 3.6.
- **"Shed fast from a robbed machine."** In the balancer's bench that lost the whole gain, since the shipping is on the critical path.
- **"Eight machines will show it."** They showed each change's processor time, and nothing of the tail.
- We did not draw the switches anew within one run, as [an earlier race](real-runs-ahead.md#racing-the-suspects-inside-one-run) did. Whole runs, corrected for stolen time, could not settle Reno or the links' threads.
- One series ran for six minutes on folders whose runs had already begun, and gave nothing. `bench/series.py` now clears that mark.
- We gave one set back without the timing client's last files. The figures of Reno on the quiet set, and the last pair of the balancer's, come from the workers' traces. We saw that the totals were right for only three of those eight runs.
