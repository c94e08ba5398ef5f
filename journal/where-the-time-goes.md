# Where the time goes on real machines

**Machines mostly wait, for the one whose host has taken its cores.** One-core machines on shared hosts do not keep the pace. In one run, half as many of two cores did. No run on 1,000 has been made.

## The questions, written before the runs

One machine has no tunnels, no cold links and no hosts that stall. Links go cold only above 256 machines.

1. On 300 one-core machines, which phase of a tick of `storm-600m` has the long tail? What has the cores meanwhile, and why are the last machines last?
2. Why were the worst gaps [twice d4218dbd's](real-runs-ahead.md#on-300-one-core-machines)?
3. What gains most: no lead, no saves, fewer machines, or two replicas?
4. On 1,000, do the start, the links, the saves and the leader hold under `storm-2b`? How far behind does it fall, and where does that time go?

## On 300 machines

There were 296 workers' machines, three heads of 4 cores and a client, with TLS and no queries. They share their hosts with other tenants, and their tunnels use their cores.
These are all the runs, in order, one of each. Every tick that came was right, and nothing rolled back. **This was the worst set that we have had**: on others the bare lockstep took 25 to 49 ms.

| `storm-600m` | reached tick | seconds for ticks 200 to 360 | lag at tick 360; at the end, s | gap p99; worst, ms | oldest saved, s | evicted |
| --- | --- | --- | --- | --- | --- | --- |
| a34c1554 | **370 of 899, and then stood still** until we ended it 30 s later | 27 | 11; **19** | 712; **4,741** | 40 | 11 |
| d4218dbd | 515 of 549 in its 85 s | 33 | 18; **31** | 550; **949** | 25 | 20 |
| a34c1554, without saves or rebuilds | 549 of 549 | 26 | 11; **26** | 435; **644** | | 21 |
| a34c1554, `--lead 0` | 473 of 549 in its 85 s | 37 | 22; **35** | 777; **1,204** | 67 | 20 |
| the bare lockstep on 256, unpaced: 94 ms a tick | | 15 | | 211; 279 | | |

Fewer machines and two replicas were not run, for lack of machine time.

### The table

This is the first run, in ticks 200 to 360, before it broke down. The fire grew from 196 to 510 million cells, on 123 to 284 machines.

**A tick took 166 ms, where 100 are allowed. The limit is about 11 ms**, which is the processor time of the mean step, with free messages and hosts that take nothing.
With today's cost of frames, saves and the tunnel spread evenly, it would be 60 ms. A lockstep that waits for every one of these machines takes 94 with no runtime at all.

| ms | half of the machines | 90% | the last | the tail |
| --- | --- | --- | --- | --- |
| the start, from each `node`'s until its worker can step | 2,167 | 2,169 | 2,188 | 19 |
| a tick: the step has begun | 0 | 17 | 83 | 66 |
| **the step has ended** | 17 | 44 | **149** | **105** |
| the group's frames are forwarded | 65 | 112 | 171 | 59 |
| all frames are here | 162 | 175 | 211 | 36 |
| a save, until two stores have each part: the mean of the first three | 2,741 | 3,715 | 4,771 | 1,056 |

A tick's rows are means over the ticks, from when half of the steps had begun. The fourth save was still under way after 12 s, and neither it nor a later one was finished.

| what had the core, ms | the first 90%, in a whole tick | the last machine, in a whole tick | the last, until its step had ended |
| --- | --- | --- | --- |
| computing: the step's thread, which also packs saves | 12.7 | 34.5, of which it ran for about 11 | 33.0 |
| sending and receiving: the worker's loop | 14.2 | 23.4 | 15.2 |
| the store's loop | 3.1 | 3.7 | 2.2 |
| the tunnel, and the kernel's threads | 28.5 | 49.8 | 38.1 |
| disk | 0.3 | 0.5 | 0.5 |
| our meters, and the rest | 0.7 | 2.1 | 1.8 |
| **nothing** | **111** | **4** | 2.9 |

So the first 90% compute for 7% of the time, send for 27%, write for 0.2%, and wait for 65%. They wait for frames: 151 ms pass from the end of a step until its last frame, and 3 more until the next step. A disk had a request for 1% of the time.
The times are from the kernel's record of every switch of threads ([on-core.c](on-core.c), [on-core.py](on-core.py)), and include what the host took from the thread. `bench/series.py report` gives the phases.

### Why the last were last

**Their hosts took their cores.** The last machine had no more work than the others: its step ran for 11.3 ms against 10.8, and it sent 602 KiB as they did. But it was never idle.
Its host took 0.75 s for each second that it ran, at the median, where the median machine lost 0.10. Everyone else then waited for its frames.

It is no handful of machines. 66 were last in these 160 ticks, and the worst ten in only 42% of them. Of the worst fifth, half were still in it in the next run.

| a tick's longest step, ms, of the best | 100% | 90% | 80% | 70% | 50% |
| --- | --- | --- | --- | --- | --- |
| by their mean steps, in hindsight | 123 | 84 | 68 | 63 | 51 |
| by what their hosts took, in hindsight | 123 | 90 | 79 | 73 | 62 |

**What a host takes from an idle machine foretells that.** An earlier probe for stalls had not. In three runs, 170 to 189 machines had no tiles for the first 19 s, and ran only their heartbeats.
Their stolen time over their busy time in 12 of those seconds correlated by 0.70 to 0.75 with the same under load, half a minute later.

| those machines' longest step in ticks 300 to 360, ms, in each run | 100% | 90% | 80% | 70% | 50% |
| --- | --- | --- | --- | --- | --- |
| the best by that idle figure | 93, 135, 154 | 81, 80, 118 | 75, 68, 106 | 63, 64, 104 | 55, 51, 80 |
| as many, drawn at random | | 90, 130, 150 | 89, 125, 143 | 85, 118, 136 | 76, 100, 120 |

Neither table charges the remaining machines for the work of those left out.

### What saves cost

| a machine of the first 90%, for one of ticks 200 to 500 | no saves | d4218dbd | a34c1554, `--lead 0` |
| --- | --- | --- | --- |
| the step; the loop; the store, ms | 11.5; 11.6; 1.3 | 12.1; 19.6; 5.1 | 12.9; 17.5; 5.1 |
| the tunnel and the kernel; disk, ms | 25; 0.1 | 37; 0.6 | 38; 0.5 |
| packets; MiB, of the mean machine | 88; 0.56 | 151; 1.12 | 152; 1.01 |

Saves, with the rebuilds that they allow, take a third of all processor time, and next to none of it is the disk's. But the run without them fell behind too.

### The long gaps

**False alarms fed themselves.** At tick 367, rebuilds began for workers that were only late. Each had its crew load a shard, and its neighbours send 212 ticks of messages through the hubs.
That made more workers late. In 9 s, 35 rebuilds began, and most were called off within 0.1 s, but what had been handed to the links was still delivered: one member of the crews received 849 MB.
The median machine went from 700 packets a second to 3,200, and from 36% busy to 67%, while its host took another 23%. The leader was deposed, and the gaps were 1.0, 1.6 and 4.7 s.

A rebuild costs more the older the saved tick is, and two of them ended the save that was under way. Saves that yield had let that tick grow 40 s old, against d4218dbd's 25. That is our best answer to question 2, though we have no logs of those earlier runs.

Earlier, machines had been evicted for "a slow link", which was really stolen time. They left by rebuilds too, and those cost 14 s of gaps between 0.2 and 0.7 s.

**Then the run stood still on an idle network.** Some workers lacked a tick's frames, and the leader blamed a sender that had shipped 600 KB of tiles in that tick. It took 25 s to evict it.
The router repeats a lost piece only if it has credit for the copy. All lanes shared one credit, of which an idle machine earns a window's worth in 4 s, and that sender had 418 MB of uploads and replays behind it.
We infer that its tiles took turns with those. The logs cannot prove it, but a test of routers alone shows it. Each lane now has its own credit, and a flow that has not moved for a second needs none.

### Wrong guesses

- **"The step is preempted by the tunnel's bursts."** It is, but only because the machine is out of processor time altogether. That is why [priorities only moved the wait](router.md#the-critical-path).
- **"The lead costs small machines more than it gains."** The run without it was the worst.

## The second set

We asked for 1,000 machines, and no more than 500 were to be had. These questions were written before they were borrowed.

5. Question 4, with twice the intended load on each machine.
6. Does `storm-600m` on 296 of them gain from the mends, and from passing over spares whose hosts take much? What does a destroyed machine cost?
7. If one core cannot keep the pace, can half as many machines of two cores?
8. On 50 machines of 8 cores, where does the time of `storm-2b` go, and what does a destroyed machine cost now that the crew keeps its tiles? This was added before those were borrowed.

### The runs on 500 machines

There were 494 workers' machines, three heads of 8 cores and three clients. These are all the runs, in order. Every tick that came was right, and nothing rolled back.
d706d986 has the router's mend, a wait that doubles with each false alarm, crews that keep what they rebuild, and the choice of spares. It lacks the last change to the relays.
`storm-2b` had the forecasters, an input each second and a forced move every 30 s. `storm-600m` had 296 of the machines.

| | to tick | gap p99; worst, ms | worst lag, s | oldest saved, s | machines with tiles in ticks 300 to 449 | evicted | rebuilds begun; called off |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `storm-2b`, d706d986 | 899 | 611; **1,056** | **70**, and 23.5 at tick 449 | 40 | 477 | 9 | 7; 7 |
| `storm-600m`, d706d986 | 899 | 309; **1,083** | **3.7**, and 0.9 at tick 549 | 25 | 264 | 2 | 5; 5 |
| `storm-600m`, a34c1554 | **492, where it stood still** | 731; **4,511** | **22** | 46 | 262 | 10 | 77; 72 |
| `storm-600m`, d706d986, `--use-all-workers` | 549 | 365; **618** | **7.2** | 21 | 292 | 8 | 3; 3 |
| `storm-600m`, d706d986; one is destroyed at tick 400 | 549 | 341; **2,854** | **7.3**, and 1.1 before the fault | 23 | 262 | 2 | 4; 3 |
| `storm-2b`, d4218dbd | 449 | 574; **1,352** | **25.6** | 24 | 487 | 12 | 19; 14 |
| `storm-2b`, d706d986 | 449 | 515; **775** | **17.5** | 32 | 474 | 3 | 3; 3 |
| the bare lockstep on 484: 88 and 94 ms a tick | | 282; 504 | | | | | |

- **The breakdown came again in a34c1554, and in none of d706d986's five runs.** It again had a storm of false alarms, a deposed leader, and then a worker that did not hear another. We cannot say how much each of the two mends gains by itself.
- **Passing over spares probably gains.** Ticks 300 to 449 took 103 ms each with it, and 120 with `--use-all-workers`. That is one run of each, and the option also turns off the other reasons for spares. Machines whose hosts turn bad later stay in use.
  **The choice also leaks.** In the end 293 of the 296 had tiles, and 487 of the 494 in `storm-2b`. A run that wants every worker takes a spare as soon as its figure dips under the limit, which is the likely cause. A longer memory is what we would try next.
- **The start, the links, the saves and the leader held.** Tick 0 came after 3.2 s, a worker's machine was linked to at most 91 others, nine saves were finished, and the leader never changed.
- **`storm-2b` is hardly faster than in d4218dbd.** Ticks 300 to 449 took 213 and 201 ms, against 207. It was 0.9 s behind at 660 million cells, and 3.2 at a billion.
- **Its queries fell ever further behind**: 7.7 s at the median and 25 s at p99 in the whole run, though none failed. To tick 449 the median was 0.43 s, and d4218dbd's 0.51.
  No phase at the gateways had a p99 over 1 s, so they probably queued in their clients, each of which waits for one answer at a time. Inputs showed after up to 2.9 s.
- **A destroyed machine cost 2.9 s**, against a target of 0.5 and 2.3 on an earlier, better set. Loading took 0.8 s, the replay of 94 ticks 1.3, and the sealed ticks 1.1.
- Two replicas were not run.

### The table for `storm-2b`

These are ticks 300 to 449 of the first run on 494 one-core machines, with 1.4 to 1.8 billion cells. **A tick took 213 ms. The limit is about 13**, the processor time of the mean step, or 81 with today's other costs spread evenly.

| ms | half of the machines | 90% | the last | the tail |
| --- | --- | --- | --- | --- |
| the start | 2,911 | 2,935 | 2,936 | 1 |
| a tick: the step has begun | 0 | 14 | 113 | 99 |
| **the step has ended** | 20 | 47 | **197** | **150** |
| the group's frames are forwarded | 83 | 131 | 241 | 110 |
| all frames are here | 210 | 222 | 291 | 69 |
| a save: the mean of the run's whole ones | 6,398 | 7,490 | 9,203 | 1,713 |

| what had the core in a tick, ms | the first 90% | the last machine |
| --- | --- | --- |
| computing | 14.9, or 7% | 35.5, of which it ran for about 15 |
| sending: the worker's loop; the store's; the tunnel and the kernel | 19.6; 3.8; 40.4, or 29% | 26.2; 3.7; 73.8 |
| disk | 0.9, or 0.4% | 1.4 |
| **nothing**; nearly all of it is the wait for frames | **137, or 63%** | **3.4** |

The last machine's host took 0.43 s for each second that it ran, against 0.06 for the median machine. It also had a little more work: its step ran for 15.1 ms against 13.3, and it shipped 251 KiB of tiles against 137.
54 machines were last in these 150 ticks.

### Two cores

This is a third set, of 148 machines, with d706d986. So `storm-600m` had as many cores as above. **Its hosts were better**: the bare lockstep on 144 took 52 ms a tick, with a p99 of 110.

| | gap p99; worst, ms | worst lag, s | least reserve, ms | oldest saved, s |
| --- | --- | --- | --- | --- |
| all 900 ticks | 102; 105 | 0.01 | 74 | 9.8 |
| to tick 549; one is destroyed at tick 400 | 167; **1,275**, and 111 before the fault | 1.3 | | 19 |

Half of the steps had ended after 13 ms, 90% after 24 and the last after 50. A machine sent 135 packets in a tick, where two one-core machines send 188. It is the smallest machine that we have seen keep the pace, on one set, and without queries.

### Eight cores

This is `storm-2b` on a fourth set, of 50, with the forecasters, inputs and forced moves. One machine was destroyed at tick 520, with 1.8 billion cells. The bare lockstep on 36 took 30 ms a tick.

| | to tick | before the fault: worst gap, ms; lag, s | the fault's gap, s | its ticks replayed | worst lag, s | oldest saved, s | queries' p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d706d986 | 899 | 166; 0.07 | **1.6** | 101 | **2.4**, and 1.6 at the end | **44** | 28; **1,283** |
| d4218dbd | 599 | 225; 1.8 | **4.6** | 191 | **11.4** | **51** | 97; **4,872** |

d4218dbd had nearly twice the ticks to replay, which flatters the new build. In the new one, loading took 1.0 s, the replay 0.9 and the sealed ticks 0.3, and the reserve hid part of that.

The table is of d706d986's ticks 300 to 510. **They kept their 100 ms. The limit is about 22 ms**: the stepping threads' processor time in a tick, over all the cores.

| ms | half of the machines | 90% | the last | the tail |
| --- | --- | --- | --- | --- |
| the start | 1,671 | 1,672 | 1,674 | 2 |
| a tick: the step has begun | 0 | 28 | 52 | 24 |
| the step has ended | 38 | 74 | 104 | 30 |
| all frames are here | 94 | 122 | 143 | 21 |
| a save: the mean of the run's whole ones | 4,498 | 5,948 | 7,400 | 1,452 |

Of the mean machine's 8 cores, 1.8 computed, and 1.0 ran the loop, the store, the tunnel and the kernel. The host took 0.7, and **4.5 were idle**. A disk had a request for 9% of the time. These are the machines' counters, and not a record of switches.
The first 90% waited 58 ms for frames, and 4 for the next tick. 38 machines were last in turn. Five of the six that were last most often lost 1.6 to 3.1 cores to their hosts, where the median machine lost 0.4.

### Eight cores again

This is 4a507770 on a fifth set, of 50, whose bare lockstep took 45 to 51 ms. [The last proofs](last-proofs.md#on-400-cores) have the runs and their faults. These tables are of stretches with no fault.

| | ticks | billions of cells | a tick took, ms | the limit, ms |
| --- | --- | --- | --- | --- |
| `fire-2b` | 300 to 489 | 0.5 to 0.85 | 100, as paced | 5 |
| `storm-2b` | 300 to 850 | 1.4 to 2.1 | **103** | 35 |
| `storm-2b`, with one bad host | 300 to 489 | 1.4 to 1.8 | **145** | 35 |

The limit is the workers' processor time in a tick, less their loops', over all 400 cores. So the storm takes three times its limit.

| ms until half; 90%; the last of the machines | `fire-2b` | `storm-2b` | with one bad host |
| --- | --- | --- | --- |
| the start | 2,256; 2,266; 2,266 | 1,707; 1,729; 1,734 | 1,998; 2,009; 2,011 |
| a tick: the step has begun | 0; 2; 6 | 0; 22; 38 | 0; 56; 97 |
| the step has ended | 5; 15; 26 | 49; 80; 103 | 52; 115; **171** |
| all frames are here | 23; 33; 39 | 98; 119; 133 | 141; 195; 231 |
| a save: the mean of the run's whole ones | 237; 393; 929 | 5,208; 7,275; 8,164 | 6,492; 7,511; 8,706 |

| | `fire-2b` | `storm-2b` | with one bad host |
| --- | --- | --- | --- |
| a tick of the first 90%: in the step; waiting for frames; for the next tick, ms | 6; 18; 77 | 48; 51; 3 | 50; 92; 4 |
| the mean machine's cores: computing | 0.4 | 2.8 | 2.0 |
| sending and storing: the loop, the store, the tunnel and the kernel | 0.3 | 1.1 | 0.9 |
| taken by its host | 0.15 | 0.3 | 0.4 |
| **idle** | **7.2** | **3.8** | **4.7** |
| the share of the time in which its disk had a request | 2% | 9% | 7% |

The cores are from the machines' counters. **The storm's machines wait for half of each tick**, and the tail of its steps is 23 ms.
49 of them were last in turn. The two that were last most often, in 18% of the ticks, lost 1.4 and 1.6 cores to their hosts, where the median machine lost 0.14.
The bad host took 4.4 cores. Its machine was last in a quarter of the ticks, and kept its whole share. The fire's machines mostly wait for the clock.

## What stands in the way

- **A lockstep waits for every machine.** On the two one-core sets, one with no runtime took about 90 ms a tick. Only leaving machines out can get under that, or giving each shard a second machine.
  Passing over spares does so cheaply, but only while there are spares. Nothing cheap yet replaces a machine whose host turns bad.
- **A one-core machine spends four times as long on messages and saves as on its step**, and about 60% of that is in the tunnel and the kernel. A host that takes half of the core then leaves no slack. Saves are a third of the whole.
- On 8 cores the tail is short, and the cores are idle for over half of the time. A tick there is one step and then one exchange, and they hardly overlap.
- **Nothing takes work from a large machine whose host takes half of its cores.** With one such machine, `storm-2b`'s ticks took 145 ms, against 102 in the same ticks of a later run.
