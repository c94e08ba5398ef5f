# The last proofs on real machines

## The questions, written before the runs

One machine of 32 cores holds neither 2 billion cells at this pace, nor an hour of them, nor 150 machines that fail apart.
The project had 175 core-hours of machines left, so each question gets one set and few runs.

1. On the brief's 400 cores, with defaults, what do `fire-2b` and `storm-2b` lose to a destroyed machine, a frozen one, a capped link and the leader's loss in mid-move? Is every tick right? This needs 50 machines of 8 cores.
2. Do memory, disks, etcd and the saved tick's age stay bounded through the brief's hour, as a wildfire grows from 50 million cells to 2 billion? This gets the fewest machines that hold it.
3. Do the guarantees hold, as clients see them, on 150 one-core machines that are destroyed, frozen, cut off and lose power under load?

## On 400 cores

**`fire-2b` keeps its schedule through all four faults. `storm-2b` has no slack on such machines, and never makes up what a fault costs.**

These are all the runs, in order, one of each, made with `bench/series.py`. The build is 4a507770 with its defaults, under the forecasters, an input each second and a forced move every 30 s.
Beside the 50 machines were three heads of 8 cores and three clients. Some or all lacked AVX-512. The bare lockstep on 36 took 45 and 51 ms a tick, with a p99 of 135, where [the last such set](where-the-time-goes.md#eight-cores) took 30.

**Every tick was right, and nothing rolled back.** `storm-2b`'s totals were compared with the golden file, and `fire-2b`'s totals and digests with `reference`.
Each cell has the worst gap in ms from that fault until the next, and the worst lag in seconds. The gap's target is 200.

| from tick | `fire-2b` | `storm-2b` | `storm-2b`, d4218dbd, to tick 584 | `storm-2b` with no fault at all |
| --- | --- | --- | --- | --- |
| 30: no fault | 134; 0.04 | **323; 9.8** | **295**; 1.0 | **227**; 1.2 |
| 490: the fullest machine is destroyed | 120; 0.02 | **4,497; 17** | **6,858; 8.8** | **212**; 1.0 |
| 590: the fullest is frozen for 5 s | **290**; 0.2 | **2,224; 22** | | **239**; 0.9 |
| 680: the fullest's link is capped at 200 Mbit/s for 10 s | **530**; 1.2 | **2,377; 31** | | **263**; 1.5 |
| 790: the leader's is destroyed during a move | **247**; 0.15 | **322; 33** | | **226**; 2.0 |
| billions of cells during the faults | 0.86 to 1.9 | 1.5 to 2.1 | 1.6 to 1.9 | |
| gap p99, ms; gaps over 200 ms | 197; 8 | 783; 60 | 198; 5 | 198; 8 |
| lag at the end, s | 0.02 | **33** | **8.8** | **2.0** |
| oldest saved tick, s (target 20) | 12.6 | **61** | **47** | **39** |
| a worker's peak memory, mean; highest, MiB | 459; 637 | 2,772; 3,705 | 2,742; 3,632 | 3,698; 4,719 |
| input delay before the faults, p50; worst, s | 0.89; 1.0 | 0.91; 1.8 | 0.89; 1.1 | 0.88; 1.2 |
| the worst after them, s | 2.7 | 8.8 | | |
| queries' p50; p99, ms (target 250) | 48; **2,916** | 274; **6,381** | 77; **6,466** | 65; **358** |
| failed queries, all with 503 | 0 | 12 | 197 | 0 |

"Destroyed" means that its processes were stopped and its packets dropped both ways. No query's tick went back.

- **The second run was 9.8 s behind before its first fault.** One machine's host took 4.4 of its 8 cores, and the hosts of the next two that were last most often took 1.7 and 2.2.
  That machine was named at tick 139, for a slow link, and at 615 for its processor. It never lost any of its share. The same build on the same machines was 1.2 s behind in the fourth run.
- **Without a fault, the new build is no faster than d4218dbd here.** It takes a third more memory while it is ahead.
- **A rebuild costs what there is to replay, and a late run has an old saved tick.** The table below has each. The reserve hid the fire's first, and the storm had none left.
- **A capped link is judged slowly.** The fire's was evicted after 8.7 s, and the storm's after 23.7, which is 14 s after the cap had ended.
  That rebuild was called off after 3.3 s because a later tick was saved, and began again.
- The new leader led within 0.75 s both times. The fire's next gap of 247 ms is against guarantee 25, since the reserve did not quite cover that.
- We did not find out why the fire's queries had so long a tail. No phase at the gateways had a p99 over 300 ms, so they probably queued in their clients, behind those that waited for a lost shard.

| rebuild, by a crew of 16 | ticks replayed | loading; replay; sealed ticks, ms |
| --- | --- | --- |
| `fire-2b`: destroyed | 40 | 94; 191; 93 |
| frozen | 97 | 94; 485; 259 |
| capped | 49 | 130; 375; 145 |
| `storm-2b`: destroyed | 166 | 1,571; 2,576; 859 |
| frozen | 91 | 715; 1,192; 645 |
| capped, the second attempt | 89 | 706; 889; 40 |

[Where the time goes](where-the-time-goes.md#eight-cores-again) has the phases of these runs.

## The hour

This run is under way.

## The promises

This is still to be run, on the last fixes.
