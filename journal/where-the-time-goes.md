# Where the time goes on one-core machines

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
